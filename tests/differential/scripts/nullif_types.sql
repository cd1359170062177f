-- NULLIF has the type of its first argument if an equality operator takes both arguments as they are.
CREATE TABLE event (id int, day date, starts timestamp(0), ends timestamptz);
INSERT INTO event VALUES (1, '2027-03-01', '2027-03-01', '2027-03-01 00:00Z'), (2, '2027-03-01', '2027-03-02', '2027-03-03 00:00Z'),
  (3, NULL, '2027-03-02', NULL), (4, '400000-01-01', NULL, '2027-03-03 00:00Z');
SELECT nullif(day, starts), nullif(day, ends), nullif(starts, ends), nullif(starts, day), nullif(ends, day), nullif(ends, starts) FROM event;
SELECT pg_typeof(nullif(day, starts)), pg_typeof(nullif(starts, ends)), pg_typeof(nullif('2027-03-01', starts)) FROM event;
SELECT pg_typeof(nullif(1::int2, 2)), pg_typeof(nullif(1, 2::int8)), pg_typeof(nullif(1, 2.5)), pg_typeof(nullif(1, 2::float4));
SELECT nullif(0.1::float4, 2::float8), nullif(0.1::float4, 0.1), nullif(0.1::float4, 0), pg_typeof(nullif(0.1::float4, 0));
SELECT pg_typeof(nullif('a'::name, 'b'::text)), pg_typeof(nullif('a'::text, 'b'::name)), pg_typeof(nullif('a'::varchar, 'b'::text));
SELECT pg_typeof(nullif(time '10:00', timetz '11:00Z')), pg_typeof(nullif(time '10:00', interval '1 hour'));
CREATE SEQUENCE call_count;
SELECT nullif(date '2027-03-01' + nextval('call_count')::int, timestamp '2027-03-01'), currval('call_count');
CREATE VIEW other_day AS SELECT id, nullif(day, starts) AS day, nullif(starts, ends) AS starts FROM event;
CREATE UNIQUE INDEX ON event (nullif(day, starts));
ALTER TABLE event RENAME day TO first_day;
SELECT day, pg_typeof(day), starts FROM other_day;
SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'other_day'::regclass;
INSERT INTO event VALUES (5, '2027-03-01', '2027-03-09');
SELECT id FROM event WHERE nullif(first_day, starts) = '2027-03-01';
SELECT nullif(first_day, starts), count(*) FROM event GROUP BY nullif(first_day, starts);
