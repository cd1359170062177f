-- The contents of format_1.tar.xz. This file must not change: the test compares the stored data with what
-- PostgreSQL makes of it.

CREATE TYPE mood AS ENUM ('low', 'high');
ALTER TYPE mood ADD VALUE 'medium' BEFORE 'high';
CREATE SCHEMA sales;

-- Each type as a column, and as an index key in both directions.
CREATE TABLE all_types (
  id integer PRIMARY KEY, a smallint, b bigint, c real, d double precision, e numeric(20, 5), f text,
  g varchar(20), h char(5), i bytea, j date, k time, l timetz, m timestamp, n timestamptz, o interval,
  p boolean, q uuid, r inet, s json, t jsonb, u mood, v integer[], w text[]);
INSERT INTO all_types
SELECT x, x - 100, (x - 100) * 10000000000, (x - 100) / 4.0, (x - 100) / 8.0, (x - 100) * 1234.56789,
       'é' || x, 'v' || x, 'c' || x % 7, decode(md5(x::text), 'hex'), date '1999-12-01' + x,
       time '00:00' + x * interval '7 minutes', timetz '00:00+02' + x * interval '7 minutes',
       timestamp '1999-12-31' + x * interval '1 hour', timestamptz '1999-12-31 00:00Z' + x * interval '1 day',
       (x - 100) * interval '1 month 1 day 1 second', x % 2 = 0, md5(x::text)::uuid, ('10.0.0.' || x)::inet,
       ('{"k":  ' || x || '}')::json, ('{"k": [' || x || ', null, "s"], "n": 1.50}')::jsonb,
       (ARRAY['low', 'medium', 'high'])[1 + x % 3]::mood, ARRAY[x, NULL, -x], ARRAY[['a' || x], ['b']]
FROM generate_series(1, 200) AS x;
INSERT INTO all_types (id) VALUES (0);
CREATE INDEX ON all_types (a); CREATE INDEX ON all_types (b DESC); CREATE INDEX ON all_types (c);
CREATE INDEX ON all_types (d DESC); CREATE INDEX ON all_types (e); CREATE INDEX ON all_types (f);
CREATE INDEX ON all_types (g DESC NULLS LAST); CREATE INDEX ON all_types (h); CREATE INDEX ON all_types (i);
CREATE INDEX ON all_types (j); CREATE INDEX ON all_types (k); CREATE INDEX ON all_types (l);
CREATE INDEX ON all_types (m); CREATE INDEX ON all_types (n); CREATE INDEX ON all_types (o);
CREATE INDEX ON all_types (p); CREATE INDEX ON all_types (q); CREATE INDEX ON all_types (r);
CREATE INDEX ON all_types (t); CREATE INDEX ON all_types (u); CREATE INDEX ON all_types (v);
CREATE INDEX ON all_types (w);

-- Trees of several levels, with constraints, updated and deleted rows, and rows of three schema versions.
CREATE TABLE sales.customers (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text NOT NULL, obsolete text);
CREATE UNIQUE INDEX customers_email ON sales.customers (lower(email));
CREATE TABLE sales.orders (
  id serial PRIMARY KEY, customer_id bigint NOT NULL REFERENCES sales.customers ON DELETE CASCADE,
  total numeric NOT NULL DEFAULT 1 CHECK (total > 0), padding text);
CREATE INDEX large_orders ON sales.orders (customer_id) WHERE total > 90;
INSERT INTO sales.customers (email, obsolete) SELECT 'User' || x, 'x' FROM generate_series(1, 500) AS x;
ALTER TABLE sales.customers DROP COLUMN obsolete;
INSERT INTO sales.customers (email) VALUES ('Second');
ALTER TABLE sales.customers ADD COLUMN region text NOT NULL DEFAULT 'north';
INSERT INTO sales.customers (email, region) VALUES ('Third', 'south');
INSERT INTO sales.orders (customer_id, total, padding)
SELECT 1 + x % 500, 1 + x % 100, repeat('p', 1000) FROM generate_series(1, 6000) AS x;
UPDATE sales.orders SET total = total + 0.5 WHERE id % 3 = 0;
DELETE FROM sales.customers WHERE id % 10 = 0;
CREATE VIEW sales.totals AS SELECT customer_id, sum(total) AS total FROM sales.orders GROUP BY customer_id;
ANALYZE;

-- Overflow pages, a hidden row id, and free pages.
CREATE TABLE documents (body text);
INSERT INTO documents SELECT repeat(md5(x::text), x * 3000) FROM generate_series(1, 4) AS x;
CREATE TABLE dropped AS SELECT x, repeat('d', 500) AS padding FROM generate_series(1, 500) AS x;
DROP TABLE dropped;
