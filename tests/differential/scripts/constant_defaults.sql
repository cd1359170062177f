-- A constant default is printed in the output form of its value, with the reader's settings.
CREATE TABLE plan (
  hold_time interval DEFAULT 'PT15M', steps interval minute DEFAULT '15', waits interval[] DEFAULT '{1 hour}',
  rate float8 DEFAULT 1.0e-05, half numeric DEFAULT .5, thousand numeric DEFAULT 1e3, price numeric(5, 2) DEFAULT 1.50,
  scopes text[] DEFAULT '{read, write}', token uuid DEFAULT 'A0EEBC999C0B4EF8BB6D6BB9BD380A11', options jsonb DEFAULT '{"b":1,"a":2}',
  raw json DEFAULT '{"b":1}', note text DEFAULT ' it''s ', bytes bytea DEFAULT 'ab', opens timestamptz DEFAULT '2027-03-01 10:00');
PREPARE list_defaults AS SELECT adnum, pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'plan'::regclass AND adnum <> 2;
EXECUTE list_defaults;
SET intervalstyle = iso_8601;
SET TIME ZONE 'Asia/Tokyo';
EXECUTE list_defaults;
SELECT column_default FROM information_schema.columns WHERE table_name = 'plan' AND column_name <> 'steps';
INSERT INTO plan DEFAULT VALUES RETURNING *;
-- A number that is negative or too large for integer is quoted.
CREATE TABLE ledger (
  a bigint DEFAULT 9007199254740993, b bigint DEFAULT 5, c int DEFAULT -1, d bigint DEFAULT -9007199254740993,
  e numeric DEFAULT 99999999999999999999, f numeric DEFAULT -1.5, g int DEFAULT -2147483648, h float8 DEFAULT 2147483648);
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'ledger';
-- A quoted number or Boolean is printed like an unquoted one.
CREATE TABLE price_level (
  a int DEFAULT '0', b int DEFAULT ' +7', c int DEFAULT '-1', d numeric DEFAULT '1.50', e numeric DEFAULT '2', f numeric(5, 2) DEFAULT '1.5',
  g numeric DEFAULT '-1.5', h numeric DEFAULT 'NaN', i bigint DEFAULT '0', j smallint DEFAULT '0', k float8 DEFAULT '1.5',
  l bool DEFAULT 'yes'::bool, m bigint DEFAULT '3'::int, n numeric DEFAULT '1.5'::numeric(5, 2), o numeric DEFAULT '1e-2');
SELECT column_name, column_default FROM information_schema.columns WHERE table_name = 'price_level';
CREATE FUNCTION get_price(a int DEFAULT '0', b numeric DEFAULT '1.50', c bigint DEFAULT '0', d int DEFAULT -1) RETURNS int RETURN a;
SELECT pg_get_function_arguments('get_price'::regproc);
