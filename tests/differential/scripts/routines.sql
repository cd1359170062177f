-- Definitions and calls of functions and procedures, and SQL bodies.
CREATE TABLE seats (id int PRIMARY KEY, label varchar(8), price numeric(8,2));
INSERT INTO seats SELECT n, 'A' || n, n * 1.5 FROM generate_series(1, 5) n;
CREATE TYPE state AS ENUM ('free', 'sold');

CREATE FUNCTION add(a int, b int DEFAULT 10) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + $2';
SELECT add(1), add(1, 2), add(b => 5, a => 1), add(1, b := 7), add('3'), add(NULL);
SELECT add($1, $2) /* bind: 4 | 5 */;
SELECT add(b => 1);
SELECT add(a => 1, 2);
SELECT add(1, a => 2);
SELECT add(1, 2, 3);
SELECT add(1.5);
SELECT add(DISTINCT 1);
SELECT script_routines.add(1);
SELECT public.add(1);
SELECT add(id), count(*) FROM seats GROUP BY add(id);
SELECT * FROM add(1);
SELECT * FROM add(1) AS total;
CREATE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 1) RETURNS text LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(x int, b int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(a int, b int DEFAULT 100) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT add.a + b';
SELECT add(1);

-- Overloads, also of built-in functions.
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$SELECT 'int'$$;
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'numeric'$$;
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$SELECT 'text'$$;
CREATE FUNCTION kind(state) RETURNS state LANGUAGE sql AS $$SELECT $1$$;
SELECT kind(1), kind(1::int8), kind('x'), kind(1.5), kind('sold'::state);
SELECT kind(1::int2);
CREATE FUNCTION kind(int, int DEFAULT 0) RETURNS text LANGUAGE sql AS $$SELECT 'two'$$;
SELECT kind(1);
DROP FUNCTION kind;
DROP FUNCTION kind(int, int), kind(numeric);
DROP FUNCTION kind(bool);
DROP FUNCTION IF EXISTS kind(bool);
DROP PROCEDURE kind(int);
CREATE FUNCTION length(int) RETURNS int LANGUAGE sql AS 'SELECT -1';
CREATE FUNCTION lower(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE FUNCTION sum(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
SELECT length(5), length('abc'), lower('AB'), script_routines.lower('AB'), sum(2), sum('a'::text);
CREATE FUNCTION nine(int, int, int, int, int, int, int, int, text) RETURNS text LANGUAGE sql AS 'SELECT $1 + $8 || $9';
SELECT nine(1, 2, 3, 4, 5, 6, 7, 8, 'x');

-- VARIADIC, polymorphic and STRICT.
CREATE FUNCTION total(label text, VARIADIC amounts numeric[]) RETURNS text LANGUAGE sql
  AS 'SELECT label || sum(a) FROM unnest(amounts) a';
SELECT total('=', 1, 2.5), total('=', VARIADIC ARRAY[1.0, 2]);
SELECT total('=');
CREATE FUNCTION pair(anyelement, anyelement) RETURNS anyarray LANGUAGE sql AS 'SELECT ARRAY[$1, $2]';
SELECT pair(1, 2), pair('a'::text, 'b'), pair(date '2027-01-01', NULL);
SELECT pair(1, 'a'::text);
SELECT pair('a', 'b');
CREATE FUNCTION ends(list anyarray, OUT head anyelement, OUT size int) LANGUAGE sql AS 'SELECT list[1], cardinality(list)';
SELECT * FROM ends(ARRAY['x', 'y']);
CREATE FUNCTION never_null(int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce($1, 0)';
SELECT never_null(NULL), never_null(2);
SELECT * FROM never_null(NULL);
ALTER FUNCTION never_null CALLED ON NULL INPUT;
SELECT never_null(NULL);

-- Rows and sets.
CREATE FUNCTION cheap(top numeric) RETURNS SETOF seats LANGUAGE sql STABLE AS 'SELECT * FROM seats WHERE price <= top';
SELECT * FROM cheap(3);
SELECT cheap(3)::text;
SELECT (cheap(3)).label;
SELECT s.id, c.n, c.ordinality FROM seats s, cheap(s.price - 4) WITH ORDINALITY c(n);
CREATE FUNCTION seat(id int) RETURNS seats LANGUAGE sql STABLE AS 'SELECT s FROM seats s WHERE id = seat.id';
SELECT seat(1)::text, (seat(2)).price, seat(9)::text, seat(9) IS NULL, to_json(seat(1));
SELECT (seat(2)).*;
SELECT * FROM seat(9);
CREATE FUNCTION describe(s seats, suffix seats.label%TYPE) RETURNS text LANGUAGE sql AS $$SELECT s.label || $1.price || suffix$$;
SELECT describe(seats, '!'), describe(seats.*, '') FROM seats;
CREATE FUNCTION squares(top int) RETURNS TABLE (n int, square bigint) LANGUAGE sql
  AS 'SELECT g, g * g FROM generate_series(1, top) g';
SELECT * FROM squares(3);
SELECT squares(3), generate_series(1, 2);
CREATE FUNCTION numbers() RETURNS TABLE (n int) LANGUAGE sql AS 'VALUES (1), (2)';
SELECT * FROM numbers() x;
SELECT numbers();
CREATE FUNCTION divide(int, int, OUT int, OUT rest int) LANGUAGE sql AS 'SELECT $1 / $2, $1 % $2';
SELECT *, divide(7, 2) FROM divide(9, 4);
CREATE FUNCTION anything() RETURNS SETOF record LANGUAGE sql AS $$SELECT 1, 'a'::text$$;
SELECT * FROM anything() AS (n int, t text);
SELECT anything();
SELECT * FROM anything();
SELECT 1 WHERE numbers() = 1;

-- Bodies that write, and the forms of the SQL standard.
CREATE FUNCTION raise_price(seat_id int) RETURNS numeric LANGUAGE sql AS $$
  UPDATE seats SET price = price + 1 WHERE id = seat_id;
  UPDATE seats SET price = price * 2 WHERE id >= seat_id AND id < seat_id + 1 RETURNING price;
$$;
SELECT raise_price(1), (SELECT price FROM seats WHERE id = 1), (seat(1)).price;
CREATE FUNCTION remove_seat(int) RETURNS void LANGUAGE sql AS 'DELETE FROM seats WHERE id = $1';
SELECT remove_seat(5);
BEGIN READ ONLY;
SELECT remove_seat(4);
ROLLBACK;
ALTER FUNCTION remove_seat(int) STABLE;
SELECT remove_seat(4);
CREATE FUNCTION count_seats() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM seats';
BEGIN;
INSERT INTO seats SELECT n, '', count_seats() FROM generate_series(101, 800) n;
SELECT sum(price) FROM seats;
ROLLBACK;
UPDATE seats SET label = raise_price(id) WHERE id = 2;
CREATE FUNCTION twice(x int) RETURNS int RETURN x * 2;
CREATE FUNCTION thrice(x int) RETURNS int BEGIN ATOMIC SELECT 1; SELECT CASE WHEN true THEN x * 3 END; END;
SELECT twice(2), thrice(2);
CREATE FUNCTION zone() RETURNS text LANGUAGE sql SET lock_timeout = '3s' SET app.tenant = 7
  AS $$SELECT current_setting('lock_timeout') || current_setting('app.tenant')$$;
SELECT zone(), current_setting('lock_timeout');
CREATE FUNCTION endless(n int) RETURNS int LANGUAGE sql AS 'SELECT 1; SELECT endless(n + 1)';
SELECT endless(1);

-- Invalid definitions.
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'DELETE FROM seats';
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELECT id FROM missing';
CREATE FUNCTION bad() RETURNS int LANGUAGE sql AS 'SELEKT';
CREATE FUNCTION bad(int) RETURNS int LANGUAGE sql AS 'SELECT $2';
CREATE FUNCTION bad() RETURNS int AS 'SELECT 1';
CREATE FUNCTION bad() LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad(a int, a int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad(a int DEFAULT 1, b int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad(VARIADIC a int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad(OUT a int) RETURNS text LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad(int) RETURNS anyelement LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad() RETURNS trigger LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION bad() RETURNS int LANGUAGE sql STABLE VOLATILE AS 'SELECT 1';
SET check_function_bodies = off;
CREATE FUNCTION early() RETURNS int LANGUAGE sql AS 'SELECT id FROM later';
RESET check_function_bodies;
SELECT early();
CREATE TABLE later AS SELECT 7 AS id;
SELECT early();

-- Procedures.
CREATE PROCEDURE add_seat(seat_id int, INOUT label text DEFAULT 'new') LANGUAGE sql
  AS 'INSERT INTO seats VALUES (seat_id, label) RETURNING upper(label)';
CALL add_seat(10);
CALL add_seat($1, $2) /* bind: 11 | b */;
CALL add_seat(10, 'again');
CALL add_seat();
CALL twice(1);
SELECT add_seat(12);
CREATE PROCEDURE clear_seats() LANGUAGE sql AS 'DELETE FROM seats WHERE id > 9';
CALL clear_seats();
SELECT * FROM seats;

-- Objects that call a function.
CREATE FUNCTION fold(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
CREATE TABLE names (name text DEFAULT fold('x') CHECK (fold(name) <> 'BAD'), folded text GENERATED ALWAYS AS (fold(name)) STORED);
CREATE UNIQUE INDEX names_folded ON names (fold(name));
CREATE VIEW folded_names AS SELECT fold(name), s.* FROM names, squares(1) s;
INSERT INTO names VALUES ('a'), (DEFAULT);
INSERT INTO names VALUES ('A');
INSERT INTO names VALUES ('A') ON CONFLICT (fold(name)) DO NOTHING;
INSERT INTO names VALUES ('bad');
CREATE INDEX ON names (endless(length(name)));
SELECT * FROM names WHERE fold(name) = 'A';
ALTER FUNCTION fold(text) RENAME TO capitalize;
ALTER FUNCTION squares RENAME TO powers;
INSERT INTO names VALUES ('b');
SELECT * FROM folded_names;
DROP FUNCTION capitalize;
DROP FUNCTION powers;
BEGIN;
DROP FUNCTION capitalize CASCADE;
INSERT INTO names VALUES ('bad'), ('A'), (DEFAULT) RETURNING *;
SELECT * FROM folded_names;
ROLLBACK;
DROP TYPE state;
DROP TABLE seats;
ALTER TABLE seats ADD COLUMN note text DEFAULT 'n';
SELECT * FROM cheap(3);

-- The catalog.
COMMENT ON FUNCTION add(int, int) IS 'Adds.';
SELECT obj_description('add(integer, int4)'::regprocedure, 'pg_proc'), 'add'::regproc, 'cheap'::regproc::oid::regprocedure;
SELECT proname, prokind, provolatile, proisstrict, proretset, pronargs, pronargdefaults, proargnames, proargmodes,
  proconfig, prorows, pg_get_function_identity_arguments(oid), pg_get_function_result(oid)
  FROM pg_proc WHERE pronamespace = 'script_routines'::regnamespace;
SELECT pg_get_functiondef(oid) FROM pg_proc WHERE proname IN ('add', 'zone', 'add_seat', 'powers');
SELECT routine_name::text, routine_type::text, data_type::text FROM information_schema.routines WHERE routine_schema = 'script_routines';
DROP TABLE seats CASCADE;
SELECT cheap(1);
CREATE FUNCTION two_pairs(OUT a int, OUT b int) RETURNS SETOF record LANGUAGE sql AS 'VALUES (1, 2), (NULL, NULL)';
SELECT two_pairs(), (two_pairs()).b, json_each('{"a": 1}')::text, generate_series(1, 3);
SELECT two_pairs()::text, count(*) GROUP BY 1;
