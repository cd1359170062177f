-- Volatile calls of a correlated subquery run for each outer row, also if its values repeat.
CREATE SEQUENCE number;
CREATE TABLE purchase (id int PRIMARY KEY, quantity int);
INSERT INTO purchase VALUES (1, 2), (2, 2), (3, 2);
CREATE FUNCTION issue(quantity int) RETURNS SETOF bigint LANGUAGE plpgsql AS $$ BEGIN
  RETURN QUERY SELECT nextval('number') FROM generate_series(1, quantity); END $$;
SELECT count(*), count(DISTINCT n) FROM purchase p, LATERAL (
  SELECT * FROM (SELECT nextval('number') AS n FROM generate_series(1, p.quantity)) issued) t;
SELECT count(*), count(DISTINCT n) FROM purchase p, LATERAL (
  SELECT gen_random_uuid() AS n WHERE p.quantity > 0 UNION ALL SELECT gen_random_uuid() WHERE p.quantity > 1 LIMIT 5) t;
SELECT count(*), count(DISTINCT n) FROM purchase p, LATERAL (SELECT * FROM issue(p.quantity) n LIMIT 5) t;
SELECT count(DISTINCT (SELECT max(n) FROM (SELECT nextval('number') AS n FROM generate_series(1, p.quantity)) s)) FROM purchase p;
SELECT count(DISTINCT (SELECT n + p.quantity FROM (SELECT nextval('number') AS n) s)) FROM purchase p;
SELECT count(DISTINCT (SELECT max(n) + p.quantity FROM issue(2) n)) FROM purchase p;
SELECT count(DISTINCT (WITH once AS (SELECT nextval('number') AS n) SELECT n + p.quantity FROM once)) FROM purchase p;
SELECT count(DISTINCT (SELECT max(n) FROM generate_series(1, 50) g JOIN (
  SELECT h, nextval('number') AS n FROM generate_series(1, 10 * p.quantity) h) s ON g = h)) FROM purchase p;
-- Within one outer row, every reader of a CTE sees the same rows.
SELECT count(DISTINCT n), bool_and(n = m AND n = k) FROM purchase p, LATERAL (
  WITH issued AS (SELECT nextval('number') AS n FROM generate_series(1, p.quantity - 1))
  SELECT a.n, b.n AS m, (SELECT n FROM issued WHERE g > 0) AS k FROM issued a, issued b, generate_series(1, 3) g) t;
SELECT count(DISTINCT (WITH issued AS (SELECT nextval('number') + p.quantity AS n) SELECT (SELECT n FROM issued))) FROM purchase p;
SELECT setval('number', 1);
SELECT count(*) FROM purchase p WHERE p.id - 5 IN (SELECT n FROM (SELECT nextval('number') AS n FROM generate_series(1, p.quantity)) s);
SELECT currval('number');
SELECT count(*), count(DISTINCT n) FROM purchase p, LATERAL (
  SELECT n FROM (SELECT nextval('number') AS n FROM generate_series(1, p.quantity - 1)) s, generate_series(1, 3) g) t;
-- Two volatile select items are two calls. ORDER BY refers to the first.
SELECT setval('number', 1);
SELECT count(*) FROM (SELECT issue(2) AS a, issue(2) AS b) s WHERE a = b;
SELECT issue(2) ORDER BY issue(2) DESC;
SELECT unnest(ARRAY[nextval('number')]), unnest(ARRAY[nextval('number')]);

-- Each iteration of a recursive term runs a subquery of its FROM, but no function or uncorrelated expression.
CREATE SEQUENCE step;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, x.v FROM r, (SELECT nextval('step') AS v) x WHERE n < 4) SELECT * FROM r;
ALTER SEQUENCE step RESTART;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, x.v FROM (VALUES (nextval('step'))) x(v) JOIN r ON n < 4) SELECT * FROM r;
ALTER SEQUENCE step RESTART;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, x.v FROM r, (SELECT nextval('step') AS v) x WHERE n < 4 AND x.v >= n) SELECT * FROM r;
ALTER SEQUENCE step RESTART;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, v + x FROM r, nextval('step') x WHERE n < 4) SELECT * FROM r;
ALTER SEQUENCE step RESTART;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, (SELECT v FROM (SELECT nextval('step') AS v) x) FROM r WHERE n < 4) SELECT * FROM r;

-- Every row of a join's other side meets the same rows of a VALUES list.
CREATE TABLE buyer AS SELECT generate_series(1, 5) AS id;
SELECT count(DISTINCT v) FROM buyer, (VALUES (nextval('step')), (nextval('step'))) x(v);
SELECT count(DISTINCT v) FROM buyer LEFT JOIN (VALUES (nextval('step')), (nextval('step'))) x(v) ON id > 0;
SELECT count(DISTINCT v) FROM buyer LEFT JOIN (VALUES (nextval('step'))) x(v) ON true;
SELECT count(DISTINCT v) FROM buyer, LATERAL (VALUES (nextval('step') + 0 * id), (nextval('step'))) x(v);
SELECT count(DISTINCT v) FROM (VALUES (1), (1)) o(id), LATERAL (VALUES (nextval('step') + id), (nextval('step') + id)) x(v);
SELECT count(DISTINCT (SELECT max(v) FROM (VALUES (nextval('step')), (nextval('step'))) x(v) WHERE v > -id)) FROM buyer;
WITH RECURSIVE r(n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, x.v FROM r, (VALUES (nextval('step')), (nextval('step'))) x(v) WHERE n < 4)
SELECT n, count(*), count(DISTINCT v) FROM r GROUP BY n ORDER BY n;

-- The same holds for a subquery with a volatile lateral item or join condition.
CREATE TABLE section AS SELECT generate_series(1, 3) AS id;
CREATE TABLE visitor AS SELECT generate_series(1, 1000) AS id;
ANALYZE section, visitor;
SELECT count(DISTINCT v) FROM visitor, (SELECT v FROM section, LATERAL unnest(ARRAY[nextval('step') + 0 * id]) v) x;
