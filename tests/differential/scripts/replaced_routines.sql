-- The definitions of a table follow CREATE OR REPLACE FUNCTION, whether or not the table has been written before.
CREATE FUNCTION get_limit(maximum int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT maximum';
CREATE FUNCTION is_within_limit(quantity int, maximum int DEFAULT get_limit()) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT quantity <= maximum';
CREATE FUNCTION negate_quantity() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.quantity := -NEW.quantity; RETURN NEW; END';
CREATE TABLE purchase (quantity int CHECK (is_within_limit(quantity)), maximum int GENERATED ALWAYS AS (get_limit()) STORED);
CREATE TABLE request (quantity int);
CREATE TRIGGER negate_quantity BEFORE INSERT ON request FOR EACH ROW WHEN (NOT is_within_limit(NEW.quantity)) EXECUTE FUNCTION negate_quantity();
INSERT INTO purchase VALUES (8) RETURNING *;
INSERT INTO request VALUES (8) RETURNING *;
BEGIN;
CREATE OR REPLACE FUNCTION get_limit(maximum int DEFAULT 6) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT maximum';
INSERT INTO purchase VALUES (5) RETURNING *;
ROLLBACK;
INSERT INTO purchase VALUES (8) RETURNING *;
CREATE OR REPLACE FUNCTION get_limit(maximum int DEFAULT 4) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT maximum';
INSERT INTO purchase VALUES (8);
INSERT INTO purchase VALUES (3) RETURNING *;
INSERT INTO request VALUES (8) RETURNING *;

-- Only the creation of an index or a generated column requires IMMUTABLE.
CREATE FUNCTION normalize_email(email text) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN lower(email); END';
CREATE TABLE customer (id int PRIMARY KEY, email text, login text GENERATED ALWAYS AS (normalize_email(email)) STORED);
CREATE INDEX ON customer (normalize_email(email));
INSERT INTO customer VALUES (1, 'A@example.com');
ALTER FUNCTION normalize_email STABLE;
SELECT * FROM customer WHERE id = 1;
CREATE OR REPLACE FUNCTION normalize_email(email text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN lower(email); END';
INSERT INTO customer VALUES (2, 'B@example.com') RETURNING *;
SELECT id FROM customer WHERE normalize_email(email) = 'b@example.com';
CREATE INDEX ON customer (normalize_email(email));

-- An index whose key or predicate calls a routine is matched.
CREATE FUNCTION is_active(state text) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN state IN ('held', 'sold'); END $$;
CREATE TABLE ticket (seat_id int, state text);
CREATE UNIQUE INDEX ON ticket (seat_id) WHERE is_active(state);
INSERT INTO ticket VALUES (1, 'held');
INSERT INTO ticket VALUES (1, 'sold') ON CONFLICT (seat_id) WHERE is_active(state) DO UPDATE SET state = excluded.state RETURNING *;
CREATE FUNCTION get_bucket(id int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN id / 2; END';
CREATE TABLE seat AS SELECT generate_series(1, 20000) AS id;
CREATE INDEX ON seat (get_bucket(id));
ANALYZE seat;
CREATE FUNCTION uses_index(query text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE line text; BEGIN FOR line IN EXECUTE 'EXPLAIN ' || query LOOP IF line LIKE '%Index Cond%' THEN RETURN true; END IF; END LOOP; RETURN false; END $$;
SELECT uses_index('SELECT * FROM seat WHERE get_bucket(id) = 7');
SELECT * FROM seat WHERE get_bucket(id) = 7;
