-- A row's index entry is removed with it, although the function no longer gives its key.
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
SET TIME ZONE 'UTC';
CREATE TABLE sale (id int PRIMARY KEY, sold_at timestamptz, padding text);
INSERT INTO sale SELECT g, '2027-01-01 20:00+00', repeat('x', 100) FROM generate_series(1, 3000) g;
CREATE INDEX by_day ON sale (get_day(sold_at));
CREATE INDEX early ON sale (sold_at) WHERE get_day(sold_at) = '2027-01-01';
CREATE TABLE daily_total (id int PRIMARY KEY, sold_at timestamptz, total int);
CREATE UNIQUE INDEX ON daily_total (get_day(sold_at));
INSERT INTO daily_total VALUES (1, '2027-01-01 20:00+00', 1), (2, '2027-01-02 01:00+00', 1);
SET TIME ZONE 'Asia/Tokyo';
DELETE FROM sale WHERE id <= 1000;
UPDATE sale SET id = -id WHERE id <= 2000;
UPDATE sale SET sold_at = '2027-03-01 01:00+00' WHERE id % 2 = 0;
INSERT INTO daily_total VALUES (3, '2027-01-01 03:00+00', 1) ON CONFLICT (get_day(sold_at)) DO UPDATE SET total = daily_total.total + 1 RETURNING id, total;
-- The key that this row computes now is that of the other row.
DELETE FROM daily_total WHERE id = 1;
INSERT INTO daily_total VALUES (4, '2027-01-02 01:00+00', 1);
INSERT INTO daily_total VALUES (5, '2027-01-01 01:00+00', 1);
DELETE FROM sale WHERE id % 2 <> 0;
SET TIME ZONE 'UTC';
SELECT count(*) FROM sale WHERE get_day(sold_at) = '2027-01-01';
SELECT count(*) FROM sale WHERE get_day(sold_at) > '2027-01-01';
SELECT count(*) FROM sale WHERE get_day(sold_at) = '2027-01-01' AND sold_at = '2027-01-01 20:00+00';
-- The same if only the predicate has changed. A key need not be computable outside the predicate.
CREATE FUNCTION is_open(id int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id < 2; END';
CREATE FUNCTION parse_code(code text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN ASSERT length(code) < 5; RETURN code::int; END';
CREATE TABLE seat (id int PRIMARY KEY, code text);
CREATE UNIQUE INDEX ON seat (parse_code(code)) WHERE is_open(id);
CREATE INDEX ON seat (code) WHERE is_open(id);
INSERT INTO seat VALUES (1, '1'), (2, 'x'), (3, repeat('x', 5000)), (4, '1');
DELETE FROM seat WHERE id > 1;
INSERT INTO seat VALUES (0, '1');
CREATE OR REPLACE FUNCTION is_open(id int) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id < 1; END';
DELETE FROM seat;
INSERT INTO seat VALUES (0, '1');

-- The key of a row outside a partial index may fail with any error.
CREATE FUNCTION is_ranked(k text) RETURNS bool IMMUTABLE LANGUAGE sql AS $$SELECT k IN ('a', 'b')$$;
CREATE FUNCTION get_rank(k text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$
BEGIN
  CASE k WHEN 'a' THEN RETURN 1; WHEN 'x' THEN NULL; WHEN 'y' THEN RAISE SQLSTATE 'AB123'; END CASE;
END $$;
CREATE TABLE ranked (id int PRIMARY KEY, k text);
CREATE INDEX ON ranked (get_rank(k)) WHERE is_ranked(k);
INSERT INTO ranked VALUES (1, 'a'), (2, 'x'), (3, 'y'), (4, 'z'), (5, 'z');
UPDATE ranked SET k = 'a' WHERE id = 5;
DELETE FROM ranked WHERE k <> 'a';
SELECT * FROM ranked ORDER BY id;

-- Both the key and the predicate change, for an index that was built in each way.
CREATE FUNCTION get_tier(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN id * current_setting('app.factor')::int; END$$;
SET app.factor = 1;
CREATE TABLE tiered (id int PRIMARY KEY, code int, note varchar(5));
INSERT INTO tiered SELECT g, g FROM generate_series(-5, 600) g;
CREATE UNIQUE INDEX unique_tier ON tiered (get_tier(code)) WHERE get_tier(code) > 0;
CREATE INDEX CONCURRENTLY any_tier ON tiered (get_tier(code), id) WHERE get_tier(code) > 1;
SET app.factor = 0;
DELETE FROM tiered WHERE id <= 100;
UPDATE tiered SET id = -id WHERE id <= 200;
UPDATE tiered SET code = -code WHERE id BETWEEN 201 AND 300;
BEGIN;
DELETE FROM tiered;
ROLLBACK;
SET app.factor = 1;
SET enable_seqscan = off;
SELECT count(*) FROM tiered WHERE get_tier(code) > 0 AND get_tier(code) BETWEEN 201 AND 310;
SELECT count(*) FROM tiered WHERE get_tier(code) > 1 AND get_tier(code) <= 100;
INSERT INTO tiered VALUES (1, 1), (1001, 250), (1002, 400) ON CONFLICT DO NOTHING RETURNING id;
DELETE FROM tiered WHERE id < 0;
REINDEX INDEX unique_tier;
ALTER TABLE tiered ALTER id TYPE bigint;
SET app.factor = -1;
DELETE FROM tiered WHERE id > 500;
SET app.factor = 1;
INSERT INTO tiered VALUES (501, 501), (1002, 400) ON CONFLICT DO NOTHING RETURNING id;
DROP INDEX CONCURRENTLY any_tier;
TRUNCATE tiered;
INSERT INTO tiered VALUES (1, 1);
SET app.factor = 0;
DELETE FROM tiered;
SET app.factor = 1;
INSERT INTO tiered VALUES (2, 1);
CREATE TEMP TABLE tiered_draft (code int) ON COMMIT DELETE ROWS;
CREATE UNIQUE INDEX ON tiered_draft (get_tier(code)) WHERE get_tier(code) > 0;
INSERT INTO tiered_draft VALUES (1);
INSERT INTO tiered_draft VALUES (1);
DROP TABLE tiered_draft;
