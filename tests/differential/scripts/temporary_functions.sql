-- A temporary function is found when it is created again or renamed.
CREATE FUNCTION get_value() RETURNS int RETURN 0;
CREATE OR REPLACE FUNCTION pg_temp.get_value() RETURNS int RETURN 1;
CREATE OR REPLACE FUNCTION pg_temp.get_value() RETURNS int RETURN 2;
SELECT pg_temp.get_value(), get_value();
CREATE FUNCTION pg_temp.get_value() RETURNS int RETURN 3;
CREATE FUNCTION pg_temp.get_other() RETURNS int RETURN 4;
ALTER FUNCTION pg_temp.get_other RENAME TO get_value;
SELECT pg_temp.get_value();
DISCARD TEMP;
-- A permanent object that became temporary would take its dependents with it at the session's end.
CREATE FUNCTION permanent_double(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 2 * n';
CREATE TYPE permanent_mood AS ENUM ('calm');
CREATE TYPE pg_temp.temporary_mood AS ENUM ('calm');
ALTER FUNCTION permanent_double SET SCHEMA pg_temp;
ALTER TYPE permanent_mood SET SCHEMA pg_temp;
ALTER TYPE pg_temp.temporary_mood SET SCHEMA public;
