"""Definitions that only an earlier release accepted keep working, and their dumps restore."""

import subprocess

import psycopg
import pytest

# As ce991b7 stores and dumps them.
DUMP = """SET check_function_bodies = false;
CREATE TABLE lease (term interval DEFAULT 'P+1D'::interval CHECK (term <= 'P+30D'::interval),
  start_time time CHECK (start_time >= '08:00 America/New_York'::time without time zone),
  price int, doubled int GENERATED ALWAYS AS (2 * price) STORED, is_changed bool);
CREATE INDEX ON lease (price) WHERE term = ANY ('{PT+24H}'::interval[]);
CREATE INDEX ON lease ((ARRAY[ROW(price, term)]::text));
ALTER TABLE lease ADD label text GENERATED ALWAYS AS (ARRAY[ROW(price, term)]::text) STORED;
CREATE VIEW short_lease AS SELECT price, is_changed FROM lease WHERE term < 'P+2D'::interval;
CREATE FUNCTION get_term() RETURNS interval LANGUAGE plpgsql
  AS $$DECLARE term interval := 'P+1D'; BEGIN RETURN term + interval 'PT+1H'; END$$;
CREATE FUNCTION get_start() RETURNS time LANGUAGE sql AS $$SELECT time '08:00 America/New_York'$$;
CREATE FUNCTION mark_changed() RETURNS trigger LANGUAGE plpgsql
  AS 'BEGIN NEW.is_changed := true; RETURN NEW; END';
CREATE TRIGGER mark BEFORE UPDATE ON lease FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*)
  EXECUTE FUNCTION mark_changed();
"""


def restore_dump(url, dump):
    subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", url], input=dump, text=True, check=True)


def test_earlier_definitions_work_and_restore(cluster, connection, database_url):
    restore_dump(database_url, DUMP)
    connection.execute("INSERT INTO lease (start_time, price) VALUES ('09:00', 1)")
    connection.execute("ALTER TABLE lease RENAME term TO duration")
    copy_url = cluster.create_database("earlier_definitions")
    restore_dump(copy_url, subprocess.check_output(["pg_dump", database_url], text=True))
    with psycopg.connect(copy_url, autocommit=True) as copy:
        copy.execute("UPDATE lease SET price = 2")
        assert copy.execute("TABLE short_lease").fetchall() == [(2, True)]
        assert copy.execute("SELECT label FROM lease").fetchall() == [('{"(2,\\"1 day\\")"}',)]
        for assignment in ["duration = '31 days'", "start_time = '07:00'"]:
            with pytest.raises(psycopg.errors.CheckViolation):
                copy.execute(f"UPDATE lease SET {assignment}")
        with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
            copy.execute("UPDATE lease SET duration = 'P+1D'")
        assert copy.execute("SELECT (get_start() + get_term())::text").fetchall() == [("09:00:00",)]
        copy.execute("CREATE FUNCTION parse_term(text) RETURNS interval RETURN $1::interval")
        with pytest.raises(psycopg.errors.InvalidDatetimeFormat):
            copy.execute("SELECT parse_term('P+1D')")
