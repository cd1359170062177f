-- Name resolution.
CREATE TABLE t (id int PRIMARY KEY, v text);
INSERT INTO t VALUES (1, 'permanent');
SELECT pg_my_temp_schema();
SELECT * FROM pg_temp.t;
PREPARE read_t AS SELECT * FROM t;
EXECUTE read_t;
CREATE TEMP TABLE t (id serial PRIMARY KEY, v text UNIQUE CHECK (v <> ''));
INSERT INTO t (v) VALUES ('a'), ('b') RETURNING *;
INSERT INTO t (v) VALUES ('a');
EXECUTE read_t;
SELECT pg_temp.t.v FROM pg_temp.t;
SELECT relname, relpersistence FROM pg_class WHERE relnamespace = pg_my_temp_schema();
SELECT table_type FROM information_schema.tables WHERE table_name = 't';
SELECT pg_is_other_temp_schema(pg_my_temp_schema()), current_schema LIKE 'pg\_%', 't'::regclass::text;
CREATE TABLE permanent (id int PRIMARY KEY);
SELECT relpersistence FROM pg_class WHERE oid = 'permanent'::regclass;
CREATE INDEX ON t (lower(v));
ALTER TABLE t ADD COLUMN w int DEFAULT 7;
ANALYZE t;
TABLE t;
TRUNCATE t;
DROP TABLE t;
EXECUTE read_t;
-- What cannot be mixed.
CREATE TEMP TABLE public.wrong (id int);
CREATE TABLE wrong (id int) ON COMMIT DROP;
CREATE TEMP TABLE wrong (id int REFERENCES permanent);
CREATE TABLE pg_temp.parent (id int PRIMARY KEY);
CREATE TABLE wrong (id int REFERENCES parent);
CREATE TEMP TABLE child (id int REFERENCES parent ON DELETE CASCADE);
INSERT INTO child VALUES (1);
ALTER TABLE parent SET SCHEMA public;
ALTER TABLE permanent SET SCHEMA pg_temp;
CREATE VIEW over_parent AS SELECT * FROM parent;
CREATE VIEW public.wrong AS SELECT * FROM parent;
CREATE TEMP VIEW over_t AS SELECT v FROM t;
CREATE TEMP SEQUENCE numbers;
SELECT nextval('numbers'), * FROM over_t;
SELECT relname, relpersistence FROM pg_class WHERE relname IN ('over_parent', 'over_t', 'numbers');
SELECT * INTO TEMP copied FROM t;
CREATE TEMP TABLE IF NOT EXISTS copied (other int);
CREATE TEMP TABLE similar_table (LIKE t INCLUDING ALL);
INSERT INTO similar_table TABLE copied RETURNING *;
DISCARD TEMP;
TABLE copied;
TABLE over_t;
-- Transactions.
BEGIN;
CREATE TEMP TABLE rolled_back (id int);
ROLLBACK;
TABLE rolled_back;
BEGIN;
SAVEPOINT s;
CREATE TEMP TABLE rolled_back (id int);
ROLLBACK TO s;
CREATE TEMP TABLE dropped ON COMMIT DROP AS SELECT 1 AS id;
CREATE TEMP TABLE dropped_serial (id serial PRIMARY KEY) ON COMMIT DROP;
CREATE TEMP TABLE dropped_child (id int REFERENCES dropped_serial) ON COMMIT DROP;
CREATE TEMP TABLE emptied (id int PRIMARY KEY, v int UNIQUE) ON COMMIT DELETE ROWS;
INSERT INTO emptied SELECT n, n FROM generate_series(1, 3000) n;
SELECT count(*) FROM emptied, dropped;
COMMIT;
TABLE dropped;
SELECT relname FROM pg_class WHERE relnamespace = pg_my_temp_schema();
TABLE emptied;
INSERT INTO emptied VALUES (1, 1) RETURNING *;
SELECT * FROM emptied WHERE v = 1;
CREATE TEMP TABLE dropped (id int) ON COMMIT DROP;
TABLE dropped;
RESET ALL;
TABLE emptied;
-- Routines.
CREATE FUNCTION pg_temp.count_rows(row_count int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
  CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT generate_series(1, row_count) AS n;
  DELETE FROM scratch WHERE n = 1;
  RETURN (SELECT count(*) FROM scratch);
END $$;
SELECT pg_temp.count_rows(5);
SELECT pg_temp.count_rows(7);
SELECT count_rows(7);
DISCARD ALL;
DO $$
BEGIN
  CREATE TEMP TABLE first_in_block (id int);
  INSERT INTO first_in_block VALUES (1);
END $$;
TABLE first_in_block;
-- What Sequelize's findOrCreate sends.
CREATE TABLE events (id int PRIMARY KEY, name text);
CREATE OR REPLACE FUNCTION pg_temp.testfunc(OUT response "events", OUT e text) RETURNS RECORD AS $$
BEGIN
  INSERT INTO events VALUES (1, 'a') RETURNING * INTO response;
EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS e = PG_EXCEPTION_DETAIL;
END $$ LANGUAGE plpgsql;
SELECT (testfunc.response)."id", (testfunc.response)."name", testfunc.e FROM pg_temp.testfunc();
SELECT (testfunc.response).*, testfunc.e FROM pg_temp.testfunc();
DROP FUNCTION IF EXISTS pg_temp.testfunc();
-- LISTEN follows the transaction.
LISTEN a;
BEGIN;
LISTEN b;
SAVEPOINT s;
UNLISTEN *;
ROLLBACK TO s;
SELECT pg_listening_channels();
COMMIT;
SELECT pg_listening_channels();
UNLISTEN a;
NOTIFY a, 'payload';
SELECT pg_notify('a', NULL);
SELECT pg_notify('', 'x');
SELECT pg_notify('a', repeat('x', 8000));
DISCARD ALL;
SELECT pg_listening_channels();
