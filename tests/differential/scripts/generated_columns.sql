-- A rewrite keeps the stored values of a generated column whose function has changed.
CREATE FUNCTION get_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price / 10';
CREATE TABLE sale (id int, price int, fee int GENERATED ALWAYS AS (get_fee(price)) STORED CHECK (fee < 15));
INSERT INTO sale VALUES (1, 100);
CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT price / 5';
ALTER TABLE sale ALTER id TYPE text;
ALTER TABLE sale ADD number serial;
ALTER TABLE sale ADD new_fee int GENERATED ALWAYS AS (get_fee(price)) STORED;
ALTER TABLE sale ALTER fee TYPE numeric(5, 1);
TABLE sale;
-- The condition of a BEFORE trigger cannot read one from NEW.
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
CREATE TRIGGER a BEFORE UPDATE ON sale FOR EACH ROW WHEN (NEW.fee > 1) EXECUTE FUNCTION keep_row();
CREATE TRIGGER b BEFORE UPDATE ON sale FOR EACH ROW WHEN (NEW IS NOT NULL) EXECUTE FUNCTION keep_row();
CREATE TRIGGER c BEFORE UPDATE ON sale FOR EACH ROW WHEN (OLD.fee > NEW.price) EXECUTE FUNCTION keep_row();
CREATE TRIGGER d AFTER UPDATE ON sale FOR EACH ROW WHEN (NEW.fee > 1) EXECUTE FUNCTION keep_row();
-- LIKE copies the options of an identity column, and not its position.
CREATE TABLE ticket (id smallint GENERATED ALWAYS AS IDENTITY (START 1000 INCREMENT -10 MINVALUE 985 MAXVALUE 1005 CYCLE CACHE 1), note text);
INSERT INTO ticket DEFAULT VALUES;
CREATE TABLE ticket_copy (LIKE ticket INCLUDING ALL);
INSERT INTO ticket_copy (note) VALUES ('a'), ('b'), ('c') RETURNING id;
SELECT start_value, min_value, max_value, increment_by, cycle FROM pg_sequences WHERE sequencename = 'ticket_copy_id_seq' AND schemaname = current_schema;
-- UPDATE OF a generated column fires when one of its inputs is assigned, or a BEFORE trigger could assign one.
CREATE TABLE line (quantity int, note text, total int GENERATED ALWAYS AS (quantity * 25) STORED);
CREATE TABLE fired (name text);
CREATE FUNCTION record_call() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO fired VALUES (TG_NAME); RETURN NEW; END';
CREATE TRIGGER after_row AFTER UPDATE OF total ON line FOR EACH ROW EXECUTE FUNCTION record_call();
CREATE TRIGGER before_statement BEFORE UPDATE OF total ON line EXECUTE FUNCTION record_call();
CREATE TRIGGER after_statement AFTER UPDATE OF total ON line EXECUTE FUNCTION record_call();
INSERT INTO line VALUES (1);
UPDATE line SET note = 'a';
DELETE FROM fired RETURNING name;
UPDATE line SET quantity = 4;
DELETE FROM fired RETURNING name;
CREATE TRIGGER before_row BEFORE UPDATE OF total ON line FOR EACH ROW EXECUTE FUNCTION record_call();
UPDATE line SET note = 'b';
DELETE FROM fired RETURNING name;
CREATE TABLE account (id int PRIMARY KEY, email text, pending_email text, email_key text GENERATED ALWAYS AS (lower(email)) STORED);
INSERT INTO account VALUES (1, 'Old@Example.com');
INSERT INTO account VALUES (1, 'New.Address@Example.org') ON CONFLICT (id) DO UPDATE SET pending_email = excluded.email_key RETURNING *;
TABLE account;
-- A retyped column keeps its converted values until an update assigns it or one of its inputs.
CREATE TABLE product (id int PRIMARY KEY, price numeric, note text, gross numeric(5, 1) NOT NULL UNIQUE GENERATED ALWAYS AS (price * 1.5) STORED);
INSERT INTO product SELECT id, id + 0.11 FROM generate_series(1, 6) id;
ALTER TABLE product ALTER gross TYPE numeric(8, 3);
UPDATE product SET note = 'a' RETURNING *;
INSERT INTO product VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET note = 'b', price = product.price RETURNING *;
UPDATE product SET price = price WHERE id = 2 RETURNING *;
UPDATE product SET gross = DEFAULT WHERE id = 2 RETURNING *;
INSERT INTO product VALUES (3, 9) ON CONFLICT (id) DO UPDATE SET gross = DEFAULT RETURNING *;
UPDATE product SET gross = DEFAULT, gross = DEFAULT;
CREATE TRIGGER after_row AFTER UPDATE OF gross ON product FOR EACH ROW EXECUTE FUNCTION record_call();
UPDATE product SET id = id + 10 RETURNING *;
DELETE FROM fired RETURNING name;
UPDATE product SET (note, gross) = ('c', DEFAULT) WHERE id = 12 RETURNING *;
DELETE FROM fired RETURNING name;
-- A BEFORE trigger could assign an input.
CREATE TRIGGER before_row BEFORE UPDATE ON product FOR EACH ROW EXECUTE FUNCTION keep_row();
UPDATE product SET note = 'd' WHERE id = 15 RETURNING *;
SELECT id FROM product WHERE gross IN (3.165, 6.2, 7.665);
