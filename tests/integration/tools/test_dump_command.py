"""A `db dump` that succeeds restores to an equal database, and exposes no password."""

import contextlib
import os
import shlex
import shutil
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from control_plane_support import query_value

from support.clients import run_psql
from support.cluster import wait_until


@pytest.fixture
def restore_dump(cluster, database_name, tmp_path):
    """Dumps the test's database, and returns the URL of a new one that has run the script."""
    name = cluster.make_database_name()
    url = cluster.create_database(name)

    def dump_and_restore(*flags):
        cluster.run("db", "dump", database_name, tmp_path / "dump.sql", *flags)
        run_psql(url, "", "-f", tmp_path / "dump.sql")
        return url

    yield dump_and_restore
    cluster.drop_database(name)


@pytest.mark.parametrize("setting, expression, value", [
    ("TimeZone = 'America/New_York'", "at::date::text", "2027-03-01"),
    ("IntervalStyle = 'iso_8601'", "(at - at + interval '-1 day +2 hours')::text", "P-1DT2H"),
    ("app.region = 'it''s \\ west'", "current_setting('app.region')", "it's \\ west"),
    ("search_path = sales", "get_label()", "sale"),
])
def test_constraints_and_indexes_are_restored_under_the_defaults(
    database_name, database_url, restore_dump, reference_url, tmp_path, setting, expression, value
):
    run_psql(database_url, f"ALTER DATABASE {database_name} SET {setting}")
    run_psql(database_url, f"""
        CREATE SCHEMA sales;
        CREATE FUNCTION sales.get_label() RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT 'sale'$$;
        CREATE FUNCTION sales.get_key(at timestamptz) RETURNS text LANGUAGE plpgsql IMMUTABLE
          AS $$BEGIN RETURN {expression}; END$$;
        CREATE TABLE sales.show (at timestamptz, key text CHECK (key = sales.get_key(at)), duration interval);
        CREATE UNIQUE INDEX ON sales.show (sales.get_key(at));
        INSERT INTO sales.show VALUES ('2027-03-02 01:00+00', $${value}$$, '-1 day +2 hours')""")
    restored_url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    query = f"SET enable_seqscan = off; SELECT * FROM sales.show WHERE sales.get_key(at) = $${value}$$"
    assert run_psql(database_url, query, "-At").count("\n") == 1
    for url in restored_url, reference_url:
        assert run_psql(url, query, "-At") == run_psql(database_url, query, "-At")


def test_a_dump_restores_rows_that_were_written_before_the_default_time_zone_changed(
    database_name, database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, f"""
        CREATE TABLE show (at timestamptz CHECK (extract(hour FROM at) = 22));
        INSERT INTO show VALUES ('2027-01-01 22:00');
        ALTER DATABASE {database_name} SET TimeZone = 'America/New_York'""")
    restored_url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    for url in restored_url, reference_url:
        assert run_psql(url, "TABLE show", "-At") == "2027-01-01 17:00:00-05\n"


@pytest.mark.parametrize("definition", [
    "ALTER TABLE show ADD CONSTRAINT by_day CHECK (at::date = '2027-01-01')",
    "CREATE INDEX by_day ON show (get_day(at))",
    "CREATE INDEX by_day ON show (at) WHERE get_day(at) = '2027-01-02'",
    "ALTER TABLE show ADD CONSTRAINT by_day EXCLUDE (get_day(at) WITH =)",
    "ALTER TABLE show ADD by_day date GENERATED ALWAYS AS (get_day(at)) STORED",
])
def test_a_dump_names_an_object_of_another_time_zone(
    cluster, database_name, database_url, restore_dump, tmp_path, definition
):
    prefix = "SET TimeZone = 'America/New_York';"
    run_psql(database_url, f"""{prefix}
        CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
        CREATE TABLE show (at timestamptz); INSERT INTO show VALUES ('2027-01-01 22:00'); {definition};
        ALTER TABLE show ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
    result = cluster.run("db", "dump", database_name, tmp_path / "dump.sql", check=False)
    assert result.returncode == 1 and "table show" in result.stderr and "by_day" in result.stderr
    assert list(tmp_path.iterdir()) == []
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql", "--skip-verification")
    url = restore_dump("--time-zone", "America/New_York")
    assert run_psql(url, f"{prefix} SELECT * FROM tusker_check('show')", "-At") == ""
    assert query_value(url, "SHOW TimeZone") == "UTC"


def test_a_constraint_is_verified_as_the_restore_evaluates_it(database_url, restore_dump):
    run_psql(database_url, """
        CREATE TABLE blocked (id int, created_by text DEFAULT current_user CHECK (created_by = current_user));
        INSERT INTO blocked VALUES (2);
        ALTER TABLE blocked ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY everyone ON blocked USING (true);
        CREATE FUNCTION is_allowed(int) RETURNS bool LANGUAGE sql STABLE SECURITY DEFINER
          AS 'SELECT NOT EXISTS (SELECT FROM public.blocked WHERE id = $1)';
        CREATE TABLE sale (id int CHECK (is_allowed(id)), seller text CHECK (seller = current_user));
        INSERT INTO sale VALUES (1, current_user)""")
    assert query_value(restore_dump(), "SELECT count(*) FROM sale, blocked") == 1


PROTECTED_TABLE = """
    CREATE TABLE zone (id int, name text); INSERT INTO zone VALUES (1, 'stalls');
    CREATE FUNCTION get_zone(int) RETURNS text LANGUAGE plpgsql IMMUTABLE
      AS 'BEGIN RETURN (SELECT name FROM public.zone WHERE id = $1); END';
    CREATE POLICY everyone ON zone USING (true);
    ALTER TABLE zone ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;"""
CONSTRAINTS_QUERY = """
    SELECT conname, pg_get_constraintdef(oid), obj_description(oid, 'pg_constraint') FROM pg_constraint
    WHERE connamespace = 'public'::regnamespace ORDER BY 1"""


def test_constraints_that_call_routines_are_restored_without_running_them(
    database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, PROTECTED_TABLE + """
        CREATE TABLE audit (id serial PRIMARY KEY, seat_id int);
        CREATE TABLE "Seat's $$" (id int, at timestamptz);
        CREATE FUNCTION log_seat(int) RETURNS bool LANGUAGE sql
          AS 'INSERT INTO public.audit (seat_id) VALUES ($1) RETURNING true';
        CREATE FUNCTION is_new(int) RETURNS bool LANGUAGE sql STABLE
          AS 'SELECT NOT EXISTS (SELECT FROM public."Seat''s $$" WHERE id = $1)';
        CREATE FUNCTION is_second_day(timestamptz) RETURNS bool LANGUAGE sql STABLE
          AS 'SELECT extract(day FROM $1) = 2 FROM public.zone';
        CREATE FUNCTION is_positive(int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT $1 > 0';
        ALTER TABLE "Seat's $$" ADD CONSTRAINT by_day CHECK (is_second_day(at)),
          ADD CONSTRAINT by_later_table CHECK (get_zone(id) IS NOT NULL),
          ADD CONSTRAINT by_own_table CHECK (is_new(id)), ADD CONSTRAINT by_write CHECK (log_seat(id)),
          ADD CONSTRAINT "by_argument %" CHECK (is_positive(id));
        COMMENT ON CONSTRAINT by_write ON "Seat's $$" IS 'it''s logged';
        SET TimeZone = 'Asia/Tokyo'; INSERT INTO "Seat's $$" VALUES (1, '2024-01-01 20:00+00');
        REVOKE EXECUTE ON FUNCTION is_positive FROM PUBLIC""")
    rows_query = """TABLE "Seat's $$"; TABLE audit; SELECT last_value FROM audit_id_seq"""
    expected_rows = run_psql(database_url, rows_query)
    url = restore_dump()
    assert run_psql(url, CONSTRAINTS_QUERY) == run_psql(database_url, CONSTRAINTS_QUERY)
    run_psql(reference_url, "", "-1", "-f", tmp_path / "dump.sql")
    for each_url in database_url, url, reference_url:
        assert run_psql(each_url, rows_query) == expected_rows
    query = "SELECT array_agg(conname::text ORDER BY conname) FROM pg_constraint WHERE NOT convalidated"
    assert query_value(reference_url, query) == ["by_day", "by_own_table", "by_write"]
    with pytest.raises(psycopg.errors.CheckViolation):
        query_value(url, """INSERT INTO "Seat's $$" VALUES (2, now())""")


def test_a_constraint_that_pg_dump_creates_after_the_rows_is_restored(database_url, restore_dump):
    run_psql(database_url, """
        CREATE TABLE seat (id int);
        CREATE FUNCTION is_new(int) RETURNS bool RETURN NOT EXISTS (SELECT FROM seat WHERE id = $1);
        ALTER TABLE seat ADD CHECK (is_new(id)); INSERT INTO seat VALUES (1)""")
    script = CONSTRAINTS_QUERY + "; TABLE seat"
    assert run_psql(restore_dump(), script) == run_psql(database_url, script)


def test_restore_mode_still_validates_a_constraint_without_a_routine(connection):
    connection.execute("CREATE TABLE seat AS SELECT 0 AS id; SET tusker.restore_mode = on")
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute("ALTER TABLE seat ADD CHECK (id > 0)")


def test_a_generated_column_that_reads_a_later_table_is_restored(
    database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, PROTECTED_TABLE + """
        CREATE TABLE seat (id int GENERATED ALWAYS AS IDENTITY, zone_id int,
          zone_name varchar(9) NOT NULL GENERATED ALWAYS AS (get_zone(zone_id)) STORED);
        INSERT INTO seat (zone_id) VALUES (1);
        CREATE FUNCTION get_seat_zone(int) RETURNS text LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN (SELECT zone_name FROM public.seat WHERE id = $1); END';
        CREATE TABLE sale (seat_id int,
          zone text NOT NULL GENERATED ALWAYS AS (get_seat_zone(seat_id)) STORED);
        INSERT INTO sale VALUES (1);
        CREATE FUNCTION require_zone(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$DECLARE result text;
          BEGIN SELECT name INTO STRICT result FROM public.zone WHERE id = $1; RETURN result; END$$;
        CREATE TABLE "Gate" (id int, note text, zone text GENERATED ALWAYS AS (require_zone(id)) STORED);
        INSERT INTO "Gate" SELECT 1, repeat(n::text, 200) FROM generate_series(1, 4000) n""")
    url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    script = """TABLE seat; TABLE sale; SELECT zone, count(DISTINCT note) FROM "Gate" GROUP BY 1;
        SELECT is_nullable FROM information_schema.columns WHERE table_name = 'sale' ORDER BY column_name"""
    for each_url in url, reference_url:
        assert run_psql(each_url, script) == run_psql(database_url, script)


def test_a_generated_column_that_reads_its_own_values_is_restored(database_url, restore_dump):
    run_psql(database_url, """
        CREATE FUNCTION get_depth(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN coalesce((SELECT depth + 1 FROM public.area WHERE id = $1), 0); END';
        CREATE TABLE area (id int PRIMARY KEY, depth int GENERATED ALWAYS AS (get_depth(id + 1)) STORED,
          CHECK (depth = 5 - id));
        DO 'BEGIN FOR n IN REVERSE 5..1 LOOP INSERT INTO area VALUES (n); END LOOP; END'""")
    assert query_value(restore_dump(), "SELECT array_agg(depth ORDER BY id) FROM area") == [4, 3, 2, 1, 0]


def test_a_generated_column_with_another_collation_than_its_input_is_restored(
    database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, """
        CREATE FUNCTION make_code(text) RETURNS text LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN upper($1); END';
        CREATE TABLE zone (name text COLLATE "C",
          code text COLLATE "POSIX" GENERATED ALWAYS AS (make_code(name)) STORED);
        INSERT INTO zone VALUES ('a')""")
    url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    for each_url in url, reference_url:
        assert query_value(each_url, "SELECT code FROM zone") == "A"


def wrap_pg_dump(directory, monkeypatch, url, sql):
    """Runs `sql` before each later start of pg_dump."""
    command = shlex.join(["psql", "-qX", "-c", sql, url])
    (directory / "pg_dump").write_text(f'#!/bin/sh\n{command} && exec {shutil.which("pg_dump")} "$@"\n')
    (directory / "pg_dump").chmod(0o755)
    monkeypatch.setenv("PATH", str(directory), prepend=os.pathsep)


@pytest.mark.parametrize("new_price", [10, 20])
def test_a_generated_value_that_reads_itself_is_kept_or_fails_the_script(
    database_name, database_url, restore_dump, reference_url, tmp_path, monkeypatch, new_price
):
    run_psql(database_url, f"""
        ALTER DATABASE {database_name} SET TimeZone = 'Asia/Tokyo';
        ALTER DATABASE {database_name} SET IntervalStyle = 'iso_8601';
        CREATE TABLE price AS SELECT 10 AS amount;
        CREATE FUNCTION get_price(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RETURN coalesce(
          (SELECT paid FROM public.sale WHERE id = $1), (SELECT amount FROM public.price)); END$$;
        CREATE TYPE state AS ENUM ('open');
        CREATE TABLE sale (id int, paid int GENERATED ALWAYS AS (get_price(id)) STORED,
          at timestamptz DEFAULT now(), "it's $$ %" interval DEFAULT '1 day', rate float8 DEFAULT 0.1,
          code bytea DEFAULT 'a', details jsonb DEFAULT '[1, "a"]', states state[] DEFAULT '{{open}}');
        CREATE TABLE refund (id int, paid int GENERATED ALWAYS AS (get_price(id)) STORED);
        INSERT INTO sale VALUES (1); UPDATE price SET amount = {new_price}; INSERT INTO sale VALUES (2);
        CREATE POLICY everyone ON sale USING (true);
        ALTER TABLE sale ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY""")
    # The table changes just before pg_dump takes its snapshot.
    wrap_pg_dump(tmp_path, monkeypatch, database_url, "INSERT INTO sale SELECT max(id) + 1 FROM sale")
    script = "TABLE sale; TABLE refund"
    url = restore_dump()
    assert run_psql(url, script) == run_psql(database_url, script)
    command = ["psql", "-X", "-v", "ON_ERROR_STOP=1", "-1", "-f", tmp_path / "dump.sql", reference_url]
    result = subprocess.run(command, capture_output=True, text=True)
    if new_price == 10:
        assert result.returncode == 0, result.stderr
    else:
        assert result.returncode != 0 and "public.sale has other generated values" in result.stderr


def test_generated_columns_that_require_later_rows_are_restored(
    database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, """
        CREATE FUNCTION make_code(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
        CREATE TABLE zone (id int, name text, code text GENERATED ALWAYS AS (make_code(name)) STORED);
        CREATE FUNCTION get_name(int) RETURNS text LANGUAGE plpgsql IMMUTABLE STRICT AS $$DECLARE result text;
          BEGIN SELECT name INTO STRICT result FROM (SELECT id, name FROM public.zone
            UNION ALL SELECT id, name FROM public.area) names WHERE id = $1; RETURN result; END$$;
        CREATE TABLE area (id int PRIMARY KEY, name text, parent_id int,
          parent_name text GENERATED ALWAYS AS (get_name(parent_id)) STORED);
        INSERT INTO zone VALUES (9, 'arena'); INSERT INTO area VALUES (2, 'hall', 9);
        INSERT INTO area VALUES (1, 'stalls', 2), (3, 'balcony', 2)""")
    url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    script = "TABLE zone; TABLE area ORDER BY id"
    for each_url in url, reference_url:
        assert run_psql(each_url, script) == run_psql(database_url, script)


def test_a_generated_value_that_no_order_of_insertion_gives_is_restored(
    database_url, restore_dump, reference_url, tmp_path
):
    run_psql(database_url, """
        CREATE FUNCTION count_others(int) RETURNS int LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN (SELECT count(*) FROM public.seat WHERE id <> $1); END';
        CREATE TABLE seat (id int, other_count int GENERATED ALWAYS AS (count_others(id)) STORED);
        INSERT INTO seat VALUES (1), (2), (3); UPDATE seat SET id = id, other_count = DEFAULT""")
    url = restore_dump()
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    for each_url in url, reference_url:
        assert query_value(each_url, "SELECT array_agg(other_count) FROM seat") == [2, 2, 2]


@pytest.mark.parametrize("step", [1, -1])
def test_a_running_total_is_restored_with_a_linear_number_of_calls(
    cluster, database_name, database_url, reference_url, tmp_path, step
):
    row_count = 40
    run_psql(database_url, f"""
        CREATE FUNCTION get_total(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
          RAISE WARNING 'get_total was called';
          RETURN coalesce((SELECT total FROM public.ledger WHERE id = $1), 0); END$$;
        CREATE TABLE ledger (id int PRIMARY KEY,
          total int GENERATED ALWAYS AS (get_total(id - {step}) + 1) STORED);
        DO 'BEGIN FOR n IN 1..{row_count} LOOP INSERT INTO ledger VALUES (n * {step}); END LOOP; END'""")
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    run_psql(database_url, "DROP TABLE ledger; DROP FUNCTION get_total")
    for url in database_url, reference_url:
        command = ["psql", "-X", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "dump.sql", url]
        result = subprocess.run(command, capture_output=True, text=True, check=True)
        assert query_value(url, "SELECT count(*) FROM ledger WHERE total = abs(id)") == row_count
        assert result.stderr.count("get_total was called") <= 10 * row_count


@pytest.mark.parametrize("flags", [[], ["--skip-verification"]])
def test_generated_columns_are_restored_under_any_name(
    database_url, restore_dump, reference_url, tmp_path, flags
):
    table = '"a.é (x)"."a""\n\\.\n\' :b $$ %s"'
    run_psql(database_url, f"""
        CREATE TABLE zone AS SELECT id, 'zone ' || id AS name FROM generate_series(1, 2) id;
        CREATE FUNCTION get_zone(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$DECLARE result text;
          BEGIN SELECT name INTO STRICT result FROM public.zone WHERE id = $1; RETURN result; END$$;
        CREATE SCHEMA "a.é (x)";
        CREATE TABLE {table} ("next\n"", %" int GENERATED ALWAYS AS (id + 1) STORED, dropped int, id int,
          "user" text GENERATED ALWAYS AS (get_zone(id)) STORED, "row\tid" text);
        INSERT INTO {table} (id, "row\tid") VALUES (1, E'a\\tb\\n'), (2, NULL), (2, NULL);
        ALTER TABLE {table} ADD old int GENERATED ALWAYS AS (id + 2) STORED;
        ALTER TABLE {table} DROP dropped, DROP old;
        CREATE TABLE plain (twice int GENERATED ALWAYS AS (id * 2) STORED, id int, note text);
        INSERT INTO plain (id, note) VALUES (1, E'a\\tb'), (2, '');
        CREATE TABLE constant (one int GENERATED ALWAYS AS (1) STORED); INSERT INTO constant DEFAULT VALUES;
        CREATE FUNCTION get_one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE TABLE lookup (one int GENERATED ALWAYS AS (get_one()) STORED);
        INSERT INTO lookup DEFAULT VALUES;
        CREATE EXTENSION pgcrypto;
        CREATE TABLE hashed (name text, hash bytea GENERATED ALWAYS AS (digest(name, 'md5')) STORED);
        INSERT INTO hashed VALUES ('a')""")
    url = restore_dump(*flags)
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    script = f"TABLE {table}; TABLE plain; TABLE constant; TABLE lookup; TABLE hashed"
    for each_url in url, reference_url:
        assert run_psql(each_url, script) == run_psql(database_url, script)


@pytest.mark.parametrize("migration", [
    "ALTER TABLE seat ADD IF NOT EXISTS next_id int GENERATED ALWAYS AS (id + 1) STORED",
    "ALTER TABLE IF EXISTS seat RENAME TO chair",
    "ALTER TABLE seat DROP IF EXISTS zone,"
    " ADD IF NOT EXISTS area text GENERATED ALWAYS AS (get_zone(id)) STORED",
    "CREATE TABLE IF NOT EXISTS gate (id int, zone text GENERATED ALWAYS AS (get_zone(id)) STORED)",
])
def test_a_dump_fails_if_its_generated_columns_change_meanwhile(
    cluster, database_name, database_url, tmp_path, monkeypatch, migration
):
    run_psql(database_url, PROTECTED_TABLE + """
        CREATE TABLE seat (id int, zone text GENERATED ALWAYS AS (get_zone(id)) STORED);
        INSERT INTO seat VALUES (1)""")
    wrap_pg_dump(tmp_path, monkeypatch, database_url, migration)
    result = cluster.run("db", "dump", database_name, tmp_path / "dump.sql", check=False)
    assert result.returncode == 1 and "changed during the dump" in result.stderr


def test_only_dump_mode_appends_columns_and_only_beside_a_routine(database_name, database_url, restore_dump):
    run_psql(database_url, f"""
        CREATE TABLE plain (id int, twice int GENERATED ALWAYS AS (id * 2) STORED);
        INSERT INTO plain VALUES (1); ALTER DATABASE {database_name} SET tusker.restore_mode = on""")
    assert query_value(restore_dump(), "SELECT twice FROM plain") == 2
    run_psql(database_url, """
        CREATE EXTENSION pgcrypto;
        CREATE TABLE hashed (name text, size int GENERATED ALWAYS AS (length(digest(name, 'md5'))) STORED);
        INSERT INTO hashed VALUES ('a')""")
    script = "COPY plain TO STDOUT; COPY hashed TO STDOUT"
    assert run_psql(database_url, script, "-q") == "1\na\n"
    assert run_psql(database_url, "SET tusker.dump_mode = on;" + script, "-q") == "1\na\t16\n"


def test_many_tables_with_generated_columns_load_into_postgresql(
    cluster, database_name, database_url, reference_url, tmp_path
):
    """Their locks do not fit in one transaction with those of their temporary copies."""
    run_psql(database_url, """
        CREATE FUNCTION make_code(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
        DO $$BEGIN FOR n IN 1..1200 LOOP EXECUTE format('CREATE TABLE t%1$s (name text, code text
          GENERATED ALWAYS AS (make_code(name)) STORED); INSERT INTO t%1$s VALUES (''a'')', n);
        END LOOP; END$$""")
    cluster.run("db", "dump", database_name, tmp_path / "dump.sql")
    run_psql(reference_url, "", "-f", tmp_path / "dump.sql")
    assert query_value(reference_url, "SELECT code FROM t1200") == "A"


def test_only_the_owner_in_restore_mode_copies_values_of_a_routine(connection):
    def copy_row(row):
        with connection.cursor().copy("COPY seat (id, code, next_id) FROM STDIN") as copy:
            copy.write_row(row)

    connection.execute("""
        CREATE FUNCTION make_code(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT -$1';
        CREATE TABLE seat (id int, code int GENERATED ALWAYS AS (make_code(id)) STORED,
          next_id int GENERATED ALWAYS AS (id + 1) STORED);
        CREATE ROLE clerk; GRANT ALL ON seat TO clerk""")
    for settings in "RESET ROLE", "SET tusker.restore_mode = on; SET ROLE clerk":
        connection.execute(settings)
        with pytest.raises(psycopg.errors.InvalidColumnReference):
            copy_row((1, 7, 7))
    connection.execute("RESET ROLE")
    copy_row((1, 7, 7))
    connection.execute("""
        INSERT INTO seat VALUES (2);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_row BEFORE INSERT ON seat FOR EACH ROW EXECUTE FUNCTION keep_row()""")
    copy_row((3, 7, 7))
    assert connection.execute("TABLE seat ORDER BY id").fetchall() == [(1, 7, 2), (2, -2, 3), (3, -3, 4)]


def test_an_index_that_reads_a_protected_table_is_verified(
    cluster, database_name, database_url, restore_dump, tmp_path
):
    run_psql(database_url, PROTECTED_TABLE + """
        CREATE TABLE seat AS SELECT 1 AS id; CREATE INDEX by_zone ON seat (get_zone(id))""")
    assert query_value(restore_dump(), "SELECT id FROM seat WHERE get_zone(id) = 'stalls'") == 1
    run_psql(database_url, "UPDATE zone SET name = 'balcony'")
    result = cluster.run("db", "dump", database_name, tmp_path / "dump.sql", check=False)
    assert result.returncode == 1 and "by_zone" in result.stderr


def test_an_overload_does_not_replace_a_built_in_function(database_url, restore_dump):
    run_psql(database_url, """
        CREATE FUNCTION get_one() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION is_valid() RETURNS bool LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN get_one() = 1; END';
        CREATE TABLE basket (items int[] CHECK (is_valid())); INSERT INTO basket VALUES ('{}');
        CREATE TABLE note (line text); INSERT INTO note VALUES ('--'), ('-- Name: a; Type: INDEX');
        CREATE UNIQUE INDEX ON basket (array_length(items, 1));
        CREATE TABLE box (items int[],
          size int GENERATED ALWAYS AS (get_one() / array_length(items, 1)) STORED);
        INSERT INTO box VALUES ('{1}');
        CREATE VIEW size AS SELECT array_length(items, 1) FROM basket;
        CREATE FUNCTION array_length(int[], int, int DEFAULT 0) RETURNS int LANGUAGE sql IMMUTABLE
          AS 'SELECT 0'""")
    script = "INSERT INTO basket VALUES ('{}'); TABLE size; TABLE note; TABLE box"
    assert run_psql(restore_dump(), script) == run_psql(database_url, script)


def test_a_definition_with_a_comment_of_pg_dump_is_unchanged(database_url, restore_dump):
    run_psql(database_url, """
        CREATE FUNCTION get_text() RETURNS text LANGUAGE sql AS $$SELECT '\n-- Data for Name: t\n'$$;
        CREATE FUNCTION is_valid() RETURNS bool LANGUAGE sql AS $$SELECT get_text() <> ''$$;
        CREATE TABLE t (id int CHECK (is_valid())); INSERT INTO t VALUES (1)""")
    assert query_value(restore_dump(), "SELECT get_text()") == "\n-- Data for Name: t\n"


def test_a_service_does_not_replace_the_password(
    database_name, database_url, restore_dump, tmp_path, monkeypatch
):
    run_psql(database_url, f"ALTER DATABASE {database_name} SET search_path = ''")
    (tmp_path / "services").write_text("[other]\npassword=other\n")
    monkeypatch.setenv("PGSERVICEFILE", str(tmp_path / "services"))
    monkeypatch.setenv("PGSERVICE", "other")
    assert query_value(restore_dump(), "SHOW search_path") == query_value(database_url, "SHOW search_path")


def test_the_defaults_are_the_databases_own(database_name, database_url, restore_dump, monkeypatch):
    run_psql(database_url, f"ALTER DATABASE {database_name} CONNECTION LIMIT 7")
    with monkeypatch.context() as patch:
        patch.setenv("PGOPTIONS", "-c default_transaction_isolation=read\\ committed")
        url = restore_dump()
    assert query_value(url, "SELECT datconnlimit FROM pg_database WHERE datname = current_database()") == 7
    assert query_value(url, "SHOW transaction_isolation") == "repeatable read"


def test_forced_row_security_hides_no_row_from_the_dump(database_name, database_url, restore_dump):
    run_psql(database_url, f"""
        CREATE TABLE ticket (id int PRIMARY KEY, previous_id int REFERENCES ticket);
        INSERT INTO ticket VALUES (1, 2), (2, 1);
        ALTER TABLE ticket ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY by_id ON ticket USING (id = current_setting('app.id', true)::int);
        ALTER DATABASE {database_name} SET default_transaction_read_only = on""")
    url = restore_dump()
    for ticket_id in 1, 2:
        assert run_psql(url, f"SET app.id = {ticket_id}; SELECT id FROM ticket", "-At") == f"{ticket_id}\n"
    assert query_value(database_url, "SELECT count(*) FROM pg_roles WHERE rolbypassrls") == 0


@contextlib.contextmanager
def start_blocked_dump(cluster, database_name, database_url, path):
    """Yields the command and the pid of its pg_dump, which waits for a lock."""
    with psycopg.connect(database_url) as lock_holder:
        lock_holder.execute("LOCK TABLE ticket")
        with subprocess.Popen(cluster.make_command("db", "dump", database_name, path)) as command:
            try:
                wait_until(lambda: query_value(database_url, "SELECT bool_or(NOT granted) FROM pg_locks"))
                yield command, int(Path(f"/proc/{command.pid}/task/{command.pid}/children").read_text())
            finally:
                command.kill()


def is_running(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_dump_leaves_no_process_or_file(
    cluster, database_name, database_url, tmp_path, signal_number
):
    run_psql(database_url, "CREATE TABLE ticket (id int)")
    # A background job ignores SIGINT, and its children inherit that.
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with start_blocked_dump(cluster, database_name, database_url, tmp_path / "dump.sql") as (command, pid):
        signal.signal(signal.SIGINT, previous_handler)
        password = psycopg.conninfo.conninfo_to_dict(database_url)["password"]
        assert password not in Path(f"/proc/{pid}/cmdline").read_text()
        os.kill(command.pid, signal_number)
        assert command.wait(60) != 0
        assert not is_running(pid) and list(tmp_path.iterdir()) == []


def test_a_killed_dump_cannot_write_to_the_next_one(
    cluster, database_name, database_url, restore_dump, tmp_path
):
    run_psql(database_url, "CREATE TABLE ticket AS SELECT generate_series(1, 1000) AS id")
    with start_blocked_dump(cluster, database_name, database_url, tmp_path / "dump.sql") as (_, pid):
        os.kill(pid, signal.SIGSTOP)
        open_paths = [os.readlink(path) for path in Path(f"/proc/{pid}/fd").iterdir()]
    try:
        url = restore_dump()
        script = (tmp_path / "dump.sql").read_bytes()
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not is_running(pid))
    assert not [path for path in open_paths if path.startswith(str(tmp_path))]
    assert (tmp_path / "dump.sql").read_bytes() == script
    assert query_value(url, "SELECT count(*) FROM ticket") == 1000
