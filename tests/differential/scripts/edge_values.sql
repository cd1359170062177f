-- A condition stays outside EXCEPT.
CREATE TABLE offered (span interval, code text);
CREATE TABLE withdrawn (span interval, code text);
INSERT INTO offered VALUES ('1 day', '1'), ('2 days', 'x');
INSERT INTO withdrawn VALUES ('24 hours', 'x');
SELECT span FROM (SELECT span FROM offered EXCEPT SELECT span FROM withdrawn) s WHERE extract(day FROM span) > 0;
SELECT span FROM (SELECT span FROM offered EXCEPT ALL SELECT span FROM withdrawn) s WHERE span::text LIKE '%day%';
SELECT code FROM (SELECT code FROM offered EXCEPT SELECT code FROM withdrawn) s WHERE code::int > 0;
SELECT code FROM ((SELECT code FROM offered EXCEPT SELECT code FROM withdrawn) UNION ALL SELECT '2') s WHERE code::int > 0;
-- A cached plan does not keep the text of a float.
SET extra_float_digits = -10;
SELECT (1 / 3::float8)::text, ARRAY[1 / 3::float8]::text, ARRAY[1 / 3::float4]::text[], (1 / 3::float8)::varchar(30);
RESET extra_float_digits;
SELECT (1 / 3::float8)::text, ARRAY[1 / 3::float8]::text, ARRAY[1 / 3::float4]::text[], (1 / 3::float8)::varchar(30);
SELECT array_position('{}'::int[], 1, NULL), array_position(NULL::int[], 1, NULL), array_position('{1}'::int[], NULL, NULL);
SELECT array_position('{1,NULL}'::int[], NULL, NULL);
SELECT 'a' ~ '$()|^\1', '' ~ '$()|^\1', 'ab' ~ '$()|^\1', 'aa' ~ '(a)\1$';
SELECT interval '1 day -9223372036854775808 microseconds' < interval '0', interval '-9223372036854775808 us';
SELECT interval '9223372036854775808 microseconds';
SELECT interval 'PT9223372036854.775S', interval 'PT2562047788H54.775807S', interval 'P1e2D', interval 'P-1.5Y.5M';
SELECT interval 'P+1D';
SELECT interval 'PT1e16S';
SELECT timezone(interval '24 hours', timetz '10:00+00')::text, timezone(interval '-100 hours', timetz '10:00+00')::text;
SELECT '09:30:00 Europe/Berlin'::timetz;
SELECT '09:30:00 Europe/Berlin'::time;
SELECT '2027-01-01 09:30:00 Europe/Berlin'::timetz, '09:30 Etc/GMT+3'::timetz, '09:30 MSK'::timetz, '09:30 UTC+3'::timetz;
SELECT '09:30 SGT'::timetz;
SELECT year, (year || '-07-01 12:00 MSK')::timestamptz, (year || '-01-01 12:00 MSK')::timestamptz,
  make_timestamptz(year, 7, 1, 12, 0, 0, 'MSK'), (year || '-07-01 12:00+00')::timestamptz AT TIME ZONE 'MSK',
  (year || '-07-01 12:00')::timestamp AT TIME ZONE 'MSK' FROM generate_series(1870, 2030) year;
SELECT set_config('timezone', zone, true) IS NULL, to_char(stamp, 'TZ tz OF') FROM (VALUES ('UTC+3', now())) v (zone, stamp);
SET TIME ZONE 'UTC+3';
SELECT to_char(now(), 'TZ tz OF');
SET TIME ZONE 3;
SELECT to_char(now(), 'TZ tz OF');
SET TIME ZONE 0;
SELECT to_char(now(), 'TZ tz OF');
SET TIME ZONE '+03:30';
SELECT to_char(now(), 'TZ tz OF');
SET TIME ZONE INTERVAL '-02:30' HOUR TO MINUTE;
SELECT to_char(now(), 'TZ tz OF');
RESET TIME ZONE;
CREATE TYPE access_level AS ENUM ('admin');
SELECT to_regtype('_access_level')::text, to_regtype('_missing')::text;
