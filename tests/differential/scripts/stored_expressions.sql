-- Defaults, checks, trigger conditions and parameter defaults keep the objects and the values that they were created with.
CREATE FUNCTION compute_fee(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT $1 / 4';
CREATE FUNCTION get_total(price numeric, fee numeric DEFAULT compute_fee(10)) RETURNS numeric LANGUAGE sql AS 'SELECT round(price + fee, 2)';
CREATE FUNCTION describe_value(anyelement) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'any'$$;
CREATE FUNCTION count_values(VARIADIC int[]) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT cardinality($1)';
CREATE TABLE invoice (id int, fee numeric DEFAULT compute_fee(10), kind text GENERATED ALWAYS AS (describe_value(id)) STORED, total int DEFAULT count_values(5, 6));
CREATE FUNCTION compute_fee(int) RETURNS numeric LANGUAGE sql AS 'SELECT $1 / 4';
CREATE FUNCTION describe_value(int) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'int'$$;
CREATE FUNCTION count_values(int, int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0';
SELECT get_total(100), count_values(5, 6), count_values(VARIADIC ARRAY[5, 6]);
INSERT INTO invoice (id) VALUES (1) RETURNING *;
ALTER FUNCTION compute_fee(numeric) RENAME TO compute_old_fee;
ALTER FUNCTION count_values(int, int) RENAME TO count_pair;
SELECT get_total(100);
INSERT INTO invoice (id) VALUES (2) RETURNING *;
DROP FUNCTION compute_fee(int), describe_value(int);
ALTER TABLE invoice ALTER fee DROP DEFAULT;
DROP FUNCTION compute_old_fee;
DROP FUNCTION compute_old_fee, get_total;

CREATE FUNCTION is_valid(quantity int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT quantity > 0';
CREATE FUNCTION is_valid(quantity int, maximum int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT quantity <= maximum';
CREATE TABLE purchase (quantity int CHECK (is_valid(quantity)));
CREATE OR REPLACE FUNCTION is_valid(quantity int, maximum int DEFAULT 8) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT quantity <= maximum';
INSERT INTO purchase VALUES (9) RETURNING quantity;

-- Literals that name objects.
CREATE TYPE state AS ENUM ('free', 'sold');
CREATE TABLE sale (id int);
CREATE INDEX sale_index ON sale (id);
CREATE SEQUENCE code;
CREATE FUNCTION make_code(n bigint DEFAULT nextval('code')) RETURNS bigint LANGUAGE sql AS 'SELECT n';
CREATE TABLE audit (id int, source text DEFAULT 'sale'::regclass::text, kind text DEFAULT 'state'::regtype::text, index text DEFAULT 'sale_index'::regclass::text, routine text DEFAULT 'make_code(bigint)'::regprocedure::text);
ALTER TABLE sale RENAME TO ticket;
ALTER INDEX sale_index RENAME TO ticket_index;
ALTER TYPE state RENAME TO ticket_state;
ALTER FUNCTION make_code RENAME TO issue_code;
INSERT INTO audit (id) VALUES (1) RETURNING *;
DROP SEQUENCE code;
DROP INDEX ticket_index;
DROP TYPE ticket_state;
DROP TABLE ticket;
DROP TABLE ticket CASCADE;
DROP SEQUENCE code CASCADE;
INSERT INTO audit (id) VALUES (2) RETURNING *;

CREATE TABLE hold (id int, short interval minute DEFAULT '15', long interval day DEFAULT '30', lap interval minute to second DEFAULT '2:03');
INSERT INTO hold (id) VALUES (1) RETURNING *;

-- Fields of OLD and NEW.
CREATE TABLE payment (amount int, note text);
CREATE FUNCTION mark_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note := 'marked'; RETURN NEW; END$$;
CREATE TRIGGER mark_row BEFORE INSERT ON payment FOR EACH ROW WHEN ((NEW).amount > 0 AND NEW.amount < 9 AND ROW(NEW.*) IS NOT NULL) EXECUTE FUNCTION mark_row();
ALTER TABLE payment RENAME amount TO total;
ALTER TABLE payment ADD amount int;
INSERT INTO payment VALUES (1, ''), (-1, '') RETURNING *;
ALTER TABLE payment DROP total;
ALTER TABLE payment ALTER total TYPE bigint;

-- A change of a column's type keeps the types of the other operands.
CREATE TABLE discount (rate real CHECK (rate <= '0.1'), code text CHECK (code < '9'), label varchar(5) CHECK (label < '9'));
INSERT INTO discount VALUES ('0.1', '10', '10');
ALTER TABLE discount ALTER rate TYPE double precision;
ALTER TABLE discount ALTER code TYPE int USING code::int;
ALTER TABLE discount ALTER label TYPE int USING label::int;
INSERT INTO discount VALUES ('0.1', '11', '11') RETURNING *;
INSERT INTO discount VALUES ('0.1', '11', '9');

-- One literal that is compared as several types.
CREATE TABLE season (first_day date, closes_at timestamp, CHECK ('2027-03-01 10:00' BETWEEN first_day AND closes_at));
INSERT INTO season VALUES ('2027-03-01', '2027-03-01 09:00');
INSERT INTO season VALUES ('2027-03-01', '2027-03-01 10:00');
CREATE VIEW season_state AS SELECT '2027-03-01 11:00' BETWEEN first_day AND closes_at AS a, '2027-03-01 11:00' NOT BETWEEN SYMMETRIC closes_at AND first_day AS b, '2027-03-01 10:00' IN (first_day + 1, closes_at) AS c, ('2027-03-01 10:00', 1) NOT IN ((first_day + 1, 1), (closes_at, 1)) FROM season;
SELECT * FROM season_state;
