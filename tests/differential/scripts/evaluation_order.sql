CREATE TABLE hall (id int PRIMARY KEY, width int, name varchar(9));
INSERT INTO hall VALUES (1, 0, 'b'), (2, 70000, 'a'), (3, 5, 'b');
-- Every inner item is lateral to an outer join.
SELECT * FROM (SELECT 1) a LEFT JOIN (SELECT 3 AS n) b ON true, generate_series(2, b.n) g;
SELECT c.* FROM hall h RIGHT JOIN (SELECT 3 AS id) k USING (id), LATERAL (SELECT sum(id) FROM hall WHERE width < h.width) c;
SELECT * FROM hall a LEFT JOIN LATERAL (SELECT b.id, a.width + b.width AS total FROM hall b) s ON s.id = a.id + 1;
-- A correlated CTE is computed only as far as it is read.
SELECT id FROM hall WHERE EXISTS (WITH RECURSIVE r(n) AS (SELECT id UNION ALL SELECT n + 1 FROM r) SELECT FROM r WHERE n = 9);
SELECT (WITH c AS MATERIALIZED (SELECT id / (2 - g) FROM generate_series(1, 2) g) SELECT * FROM c LIMIT 1) FROM hall;
SELECT (WITH c AS MATERIALIZED (SELECT unnest(ARRAY[s, s, s])) SELECT * FROM c OFFSET n LIMIT 1)
  FROM (SELECT repeat('x', 40 + n / 9) AS s, n FROM generate_series(0, 2) n OFFSET 0) v;
SELECT (WITH b AS MATERIALIZED (SELECT x * g AS v FROM generate_series(1, 3) g), a AS MATERIALIZED (SELECT v FROM b)
  SELECT CASE WHEN n = 1 THEN (SELECT max(v) FROM b) ELSE (SELECT v FROM a OFFSET n LIMIT 1) END)
  FROM (VALUES (10, 0), (20, 1), (10, 2)) v(x, n);
-- Set-returning functions run after DISTINCT ON if it has an ORDER BY that does not use them.
SELECT DISTINCT ON (name) name, generate_series(3, id + 1) FROM hall ORDER BY name, id DESC;
SELECT DISTINCT ON (name) name, generate_series(3, id + 1) g FROM hall ORDER BY name, g DESC;
SELECT DISTINCT ON (id) id, generate_series(7, 7), generate_series(1, 0) FROM hall;
SELECT id, generate_series(2, id) FROM hall ORDER BY width LIMIT 2;
-- What cannot affect the result is not evaluated.
SELECT id FROM hall WHERE width * width = NULL;
SELECT 1 FROM hall WHERE 1 / width = 1 HAVING 1 < 2;
-- Frames with offsets that are not finite.
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' FOLLOWING),
  count(*) OVER (ORDER BY x DESC RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING)
  FROM unnest('{-infinity,1,infinity,NaN,NULL}'::numeric[]) x;
SELECT x, count(*) OVER (ORDER BY x RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING),
  count(*) OVER (ORDER BY x RANGE 'infinity' PRECEDING) FROM unnest('{-infinity,1,infinity,NaN}'::float8[]) x;
SELECT sum(1) OVER (ORDER BY id::numeric RANGE 'NaN' PRECEDING) FROM hall;
SELECT sum(1) OVER (ORDER BY id::float4 RANGE 'NaN' PRECEDING) FROM hall;
-- Arguments.
SELECT string_agg(DISTINCT name, ',' ORDER BY name DESC) FROM hall;
SELECT cardinality(ARRAY['1 2'::oidvector, '3'::oidvector]), cardinality(ARRAY['1 2'::int2vector]);
SELECT concat(1, VARIADIC ARRAY[2, 3]);
SELECT length(VARIADIC ARRAY['a']);
SELECT concat(VARIADIC ARRAY[2, 3]), concat_ws('-', VARIADIC ARRAY[2, 3]), format('%s%s', VARIADIC ARRAY[2, 3]),
  jsonb_build_object(VARIADIC ARRAY['a', 'b']), jsonb_extract_path('{"a": 1}', VARIADIC ARRAY['a']);
-- A bound on a row number stops the window early.
SELECT * FROM (SELECT id, row_number() OVER w AS n, count(*) OVER w, lead(id) OVER w FROM hall WINDOW w AS (ORDER BY name, id)) s WHERE n <= 2;
SELECT * FROM (SELECT row_number() OVER (ORDER BY id) AS n FROM hall OFFSET 1) s WHERE n = 3;
SELECT * FROM (SELECT row_number() OVER (ORDER BY id) AS n FROM hall) s WHERE n < -1;
