SET TIME ZONE 'Europe/Berlin';
SELECT '(1,5]'::int4range, ' [3,3) '::int8range, numrange(1.50, NULL, '(]'), daterange('2027-03-01', 'infinity', '[]'), 'EMPTY'::tsrange;
SELECT '["2027-05-01 10:00+02",2027-05-01\ 12:00)'::tstzrange, '(1,2)'::int4range, '[,]'::numrange, '[1,NaN]'::numrange;
SELECT '[2,1]'::int4range;
SELECT '[1,2'::int4range;
SELECT '[1,2,3]'::int4range;
SELECT '[1,2] x'::int4range;
SELECT '["",2]'::int4range;
SELECT int4range(1, 2147483647, '[]');
SELECT int4range(1, 2, 'x');
SELECT int4range(1, 2, NULL);
SELECT int4range(1, 2) + int4range(3, 4);
SELECT int4range(1, 9) - int4range(3, 4);
SELECT int4range(1, 9) @> 3::bigint;
SELECT int4range(1, 9) && int8range(1, 9);
SELECT int4range(1, 9) @> '[2,3)', 4 <@ int4range(1, 5), lower('AB'), ARRAY[1] <@ '{1}';
SELECT int4range(1, 9) && $1 /* bind: [2,3) */;
SELECT ARRAY[int4range(1, 3), 'empty'], '{"[1,2]"}'::numrange[], to_jsonb(int4range(1, 3)), ROW(int4range(1, 3)), int4range(1, 3)::text;
SELECT lower(r), upper(r) FROM tsrange('2027-01-01', '2027-01-05') r;
CREATE TABLE span (r numrange UNIQUE);
INSERT INTO span SELECT numrange(a, b, f) FROM unnest('{NULL,1,2.0,3}'::numeric[]) a, unnest('{NULL,1,2.0,3}'::numeric[]) b,
  unnest('{[],[),(],()}'::text[]) f WHERE (a > b) IS NOT TRUE ON CONFLICT DO NOTHING;
SELECT r, lower(r), upper(r), isempty(r), lower_inc(r), upper_inc(r), lower_inf(r), upper_inf(r), r @> 2.0 FROM span ORDER BY r;
SELECT a.r, b.r, a.r && b.r, a.r @> b.r, a.r <@ b.r, a.r << b.r, a.r >> b.r, a.r &< b.r, a.r &> b.r, a.r -|- b.r, a.r < b.r, a.r * b.r,
  range_merge(a.r, b.r), CASE WHEN a.r && b.r OR a.r -|- b.r THEN a.r + b.r END, CASE WHEN a.r &< b.r OR a.r &> b.r THEN a.r - b.r END
  FROM span a, span b;
SELECT * FROM span WHERE r = '[1.00,2)';
CREATE INDEX ON span USING gist (r);
CREATE FUNCTION get_width(r anyrange) RETURNS anyelement LANGUAGE sql AS 'SELECT upper(r) - lower(r)';
SELECT get_width(int4range(1, 4)), get_width(numrange(1, 2.5));
SELECT typname, typtype, typcategory, rngsubtype FROM pg_type JOIN pg_range ON rngtypid = oid;
