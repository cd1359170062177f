-- The text of a constant array of records follows the settings of each execution.
SET TimeZone = 'UTC';
PREPARE formatted AS SELECT ARRAY[ROW(to_timestamp(0))]::text, ARRAY[ROW(interval '1 day')]::varchar, ARRAY[ROW(ROW(0.1::float8 + 0.2))]::name, ARRAY[ROW(to_timestamp(0))]::text[];
EXECUTE formatted;
SET TimeZone = 'Asia/Tokyo';
SET IntervalStyle = iso_8601;
SET extra_float_digits = 0;
EXECUTE formatted;
DEALLOCATE formatted;
RESET TimeZone;
RESET IntervalStyle;
RESET extra_float_digits;
-- So it is not immutable.
CREATE TABLE event (start_time timestamptz);
CREATE INDEX ON event ((ARRAY[ROW(start_time)]::text));
CREATE INDEX ON event (start_time) WHERE ARRAY[ROW(start_time)]::text > '';
ALTER TABLE event ADD label text GENERATED ALWAYS AS (ARRAY[ROW(start_time)]::text) STORED;
