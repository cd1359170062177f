-- Which routine a call means.
CREATE SCHEMA resolution_mock;
CREATE FUNCTION resolution_mock.now() RETURNS timestamptz LANGUAGE sql AS $$ SELECT timestamptz '2001-01-01 00:00+00' $$;
SET search_path = resolution_mock, pg_catalog, script_routine_resolution;
SELECT now() < '2002-01-01', pg_catalog.now() < '2002-01-01', current_timestamp < '2002-01-01';
CREATE VIEW script_routine_resolution.clock AS SELECT now() < '2002-01-01' AS is_mocked;
SET search_path = script_routine_resolution, resolution_mock;
SELECT now() < '2002-01-01', * FROM clock;
DROP SCHEMA resolution_mock CASCADE;

CREATE FUNCTION date(epoch_seconds bigint) RETURNS date LANGUAGE sql IMMUTABLE AS $$ SELECT date '1970-01-01' + (epoch_seconds / 86400)::int $$;
CREATE FUNCTION unnest(text) RETURNS SETOF text LANGUAGE sql AS 'SELECT $1';
CREATE FUNCTION make_interval(text) RETURNS interval LANGUAGE sql AS 'SELECT $1::interval';
CREATE FUNCTION percentile_cont(text) RETURNS text LANGUAGE sql AS 'SELECT $1';
SELECT date(timestamp '2027-01-01 10:00'), date(86400), date(86400::bigint), make_interval(1), make_interval(days => 2), make_interval('3 hours'::text);
SELECT * FROM unnest(ARRAY[1, 2], ARRAY['a']), unnest('b'::text) single;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM generate_series(1, 4) n;

CREATE FUNCTION total(VARIADIC numeric[]) RETURNS text LANGUAGE sql AS $$SELECT 'variadic'$$;
CREATE FUNCTION total(numeric) RETURNS text LANGUAGE sql AS $$SELECT 'plain'$$;
SELECT total(3), total(3, 4), total(VARIADIC ARRAY[3.0]);

CREATE TABLE customer (name text);
CREATE TABLE venue (city text);
INSERT INTO customer VALUES ('Ann');
INSERT INTO venue VALUES ('Oslo');
CREATE FUNCTION describe(customer) RETURNS text LANGUAGE sql AS 'SELECT $1.name';
SELECT describe(venue) FROM venue;
CREATE FUNCTION describe(venue) RETURNS text LANGUAGE sql AS 'SELECT $1.city';
CREATE FUNCTION get_venue() RETURNS venue LANGUAGE sql AS 'TABLE venue';
CREATE FUNCTION list_venues() RETURNS SETOF venue LANGUAGE sql AS 'TABLE venue';
CREATE FUNCTION describe_customer() RETURNS text LANGUAGE plpgsql AS $$ DECLARE item customer; BEGIN SELECT * INTO item FROM customer; RETURN describe(item); END $$;
SELECT describe(customer), describe(venue.*), describe(get_venue()), describe_customer() FROM customer LEFT JOIN venue ON true;
SELECT describe(v), describe(list_venues()) FROM (SELECT venue AS v FROM venue) s;
SELECT describe(v), describe(w) FROM list_venues() v, get_venue() w;

CREATE FUNCTION get_bucket(width int) RETURNS int LANGUAGE plpgsql AS $$BEGIN RETURN (SELECT n / $1 FROM generate_series(10, 11) n GROUP BY n / width); END$$;
SELECT get_bucket(5);

-- Rails asks whether lower() accepts a column's type.
SELECT type::text, EXISTS (SELECT FROM pg_proc WHERE proname = 'lower' AND proargtypes = ARRAY[type]::oidvector) OR EXISTS (SELECT FROM pg_proc JOIN pg_cast ON ARRAY[casttarget]::oidvector = proargtypes WHERE proname = 'lower' AND castsource = type) FROM unnest('{text,varchar,bpchar,int,uuid}'::regtype[]) type;
