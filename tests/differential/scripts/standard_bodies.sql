-- RETURN and BEGIN ATOMIC bind their names and literals when the routine is created.
CREATE TYPE state AS ENUM ('free', 'sold');
CREATE TABLE seat (id int PRIMARY KEY, status state, price int, tags text[]);
CREATE TABLE log (seat_id int, price int);
CREATE FUNCTION get_fee() RETURNS int RETURN 5;
CREATE FUNCTION get_total(seat_id int) RETURNS int SECURITY DEFINER BEGIN ATOMIC SELECT price + get_fee() FROM seat WHERE id = seat_id AND status = 'sold'; END;
CREATE FUNCTION get_field(item seat) RETURNS text RETURN item.price || ' ' || (item).id || ' ' || get_field.item.status;
CREATE PROCEDURE sell(number int, amount int) BEGIN ATOMIC
  INSERT INTO seat (id, status, price) VALUES (number, 'sold', amount) ON CONFLICT (id) DO UPDATE SET price = excluded.price + seat.price WHERE seat.price < 1000; /**/
  UPDATE seat SET tags[1] = 'paid', (status, price) = (SELECT status, price + 1) WHERE id = sell.number; /**/
  WITH removed AS (DELETE FROM log USING seat WHERE seat_id = id AND id = number RETURNING log.*) INSERT INTO log SELECT number, amount + (SELECT count(*) FROM removed); /**/
  INSERT INTO seat (id) VALUES (number) ON CONFLICT ON CONSTRAINT seat_pkey DO NOTHING; END;
CALL sell(1, 10);
SELECT get_total(1), get_field(seat), * FROM seat;

CREATE TEMP TABLE seat (id int, status text, price int);
INSERT INTO seat VALUES (1, 'sold', 0);
SELECT get_total(1);
DROP TABLE pg_temp.seat;
SET search_path = '';
SELECT script_standard_bodies.get_total(1);
SET search_path = script_standard_bodies;

ALTER TABLE seat RENAME TO place;
CREATE TABLE seat (id int);
ALTER TABLE place RENAME price TO cost;
ALTER TABLE place RENAME id TO price;
ALTER TABLE place ADD number int, ADD amount int, ADD seat_id int;
ALTER TABLE log ADD id int;
ALTER TABLE place RENAME CONSTRAINT seat_pkey TO place_pkey;
ALTER TYPE state RENAME VALUE 'sold' TO 'taken';
ALTER TYPE state RENAME VALUE 'free' TO 'sold';
ALTER FUNCTION get_fee RENAME TO get_old_fee;
ALTER FUNCTION get_field RENAME TO format_place;
ALTER PROCEDURE sell RENAME TO take;
CALL take(1, 20);
CALL take(2, 30);
SELECT get_total(price), format_place(place), * FROM place;
SELECT * FROM log;

DROP TABLE log;
DROP FUNCTION get_old_fee;
ALTER TABLE place DROP cost;
ALTER TABLE place ALTER cost TYPE bigint;
ALTER TABLE place DROP CONSTRAINT place_pkey;
DROP TABLE log CASCADE;
CALL take(1, 20);
CREATE OR REPLACE FUNCTION get_total(seat_id int) RETURNS int LANGUAGE sql AS 'SELECT 0';
DROP FUNCTION get_old_fee;

SET TIME ZONE 'UTC';
CREATE FUNCTION is_early(sold_at timestamptz) RETURNS bool IMMUTABLE RETURN sold_at < '2027-01-01 00:00';
SET TIME ZONE 'Asia/Tokyo';
SELECT is_early('2026-12-31 20:00+00');
RESET TIME ZONE;
CREATE FUNCTION add_one(n int) RETURNS int RETURN n + 1;
SELECT pg_get_functiondef('add_one'::regproc), prosrc FROM pg_proc WHERE oid = 'add_one'::regproc;
CREATE PROCEDURE do_nothing() BEGIN ATOMIC END;
CALL do_nothing();
CREATE FUNCTION get_any(anyelement) RETURNS int RETURN 1;
CREATE PROCEDURE create_table() BEGIN ATOMIC CREATE TABLE other (id int); END;
CREATE FUNCTION get_missing() RETURNS int RETURN (SELECT id FROM missing);
