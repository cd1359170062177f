"""`db import` refuses a source that could hide rows, and builds its copy under the source's defaults."""

import contextlib

import psycopg
import pytest
import test_import_fidelity
from control_plane_support import query_value
from test_import_fidelity import SALE_SCHEMA, check_equal_copy, get_database_name

from support.clients import run_psql
from support.cluster import wait_until
from support.pgbouncer import start_pgbouncer
from support.postgresql import PostgreSql

run_import = test_import_fidelity.run_import

FORCED_TABLE = """
    CREATE TABLE ticket AS SELECT generate_series(1, 3) AS id;
    ALTER TABLE ticket ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
    CREATE POLICY lower_bound ON ticket USING (id > 1);"""
UNSUPPORTED_CONDITION = "jsonb_path_exists(to_jsonb(id), '$ ? (@ < 3)')"


def check_refusal(run_import, url, expected_message, *flags):
    result = run_import(url, *flags)
    assert result.returncode == 1 and expected_message in result.stderr, result.stderr


@pytest.mark.parametrize("settings", [
    {}, {"server_round_robin": 1, "default_pool_size": 4, "min_pool_size": 2}])
def test_a_transaction_pooler_is_refused_and_its_sessions_are_unchanged(run_import, reference_url, settings):
    run_psql(reference_url, SALE_SCHEMA)
    with start_pgbouncer(reference_url, pool_mode="transaction", **settings) as url:
        check_refusal(run_import, url, "connection pooler")
        assert [query_value(url, "SELECT count(*) FROM sale") for _ in range(5)] == [2] * 5


def test_a_session_pooler_gives_an_equal_copy(run_import, reference_url):
    run_psql(reference_url, SALE_SCHEMA)
    with start_pgbouncer(reference_url, pool_mode="session", default_pool_size=20) as url:
        check_equal_copy(run_import, url, "SELECT sum(price) FROM sale")


@pytest.mark.parametrize("sql", [FORCED_TABLE + "ALTER TABLE ticket OWNER TO {user}", "CREATE SEQUENCE s"],
                         ids=["table", "sequence"])
def test_the_check_fails_for_a_relation_that_the_user_cannot_read(run_import, reference_url, sql):
    user = f"reader_{get_database_name(reference_url)}"
    run_psql(reference_url, f"CREATE USER {user};" + sql.format(user=user))
    check_refusal(run_import, reference_url.replace("//tusker", f"//{user}"), "cannot read all of", "--check")


def test_rows_and_indexes_are_created_under_the_defaults(run_import, reference_url):
    name = get_database_name(reference_url)
    run_psql(reference_url, f"""
        ALTER DATABASE {name} SET TimeZone = 'America/New_York'; ALTER DATABASE {name} SET app.shift = 1""")
    run_psql(reference_url, """
        CREATE FUNCTION get_shift() RETURNS int LANGUAGE sql IMMUTABLE
          AS $$SELECT current_setting('app.shift')::int$$;
        CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE
          AS 'BEGIN RETURN $1::date + get_shift(); END';
        CREATE TABLE closing (at timestamptz, day date CHECK (at::date = day),
          next_day date GENERATED ALWAYS AS (get_day(at)) STORED);
        CREATE UNIQUE INDEX ON closing (get_day(at));
        INSERT INTO closing VALUES ('2027-01-01 22:00', '2027-01-01')""")
    result = run_import(reference_url)
    assert result.returncode == 0, result.stderr
    with pytest.raises(psycopg.errors.UniqueViolation):
        query_value(result.stdout.strip(), "INSERT INTO closing VALUES ('2027-01-01 09:00') RETURNING 1")


@pytest.mark.parametrize("sql", [
    f"CREATE POLICY skipped ON ticket AS RESTRICTIVE USING ({UNSUPPORTED_CONDITION})",
    """CREATE FUNCTION is_visible(point) RETURNS bool LANGUAGE sql AS 'SELECT false';
       CREATE POLICY skipped ON ticket AS RESTRICTIVE USING (is_visible(NULL))""",
    f"""CREATE TABLE blocked (id int); ALTER TABLE blocked ENABLE ROW LEVEL SECURITY;
        CREATE POLICY skipped ON blocked USING ({UNSUPPORTED_CONDITION});
        ALTER POLICY lower_bound ON ticket USING (id NOT IN (TABLE blocked))""",
    f"""CREATE POLICY skipped ON ticket USING ({UNSUPPORTED_CONDITION});
        CREATE VIEW is_free WITH (security_invoker) AS SELECT 1 NOT IN (TABLE ticket)""",
], ids=["restrictive", "through_function", "read_by_another_policy", "read_by_view"])
def test_a_policy_that_hides_rows_is_not_skipped(run_import, reference_url, sql):
    run_psql(reference_url, FORCED_TABLE + sql)
    check_refusal(run_import, reference_url, "skipped the copy could show rows", "--skip-unsupported")


def test_a_permissive_policy_can_be_skipped(run_import, reference_url):
    run_psql(reference_url, FORCED_TABLE + f"CREATE POLICY skipped ON ticket USING ({UNSUPPORTED_CONDITION})")
    url = run_import(reference_url, "--skip-unsupported").stdout.strip()
    assert query_value(url, "SELECT count(*) FROM ticket") == 2


def test_a_view_that_would_lose_rows_stops_the_import(run_import, reference_url):
    run_psql(reference_url, FORCED_TABLE + "CREATE VIEW report AS TABLE ticket")
    check_refusal(run_import, reference_url, "view public.report: FORCE ROW LEVEL SECURITY")


def test_a_routine_that_would_lose_rows_stops_the_import(run_import, reference_url):
    run_psql(reference_url, FORCED_TABLE + """
        CREATE FUNCTION is_sold(int) RETURNS bool LANGUAGE plpgsql SECURITY DEFINER
          AS 'BEGIN RETURN $1 IN (TABLE public.ticket); END';
        CREATE TABLE seat (id int); CREATE POLICY is_free ON seat USING (NOT is_sold(id))""")
    check_refusal(run_import, reference_url, "a policy may depend on", "--skip-unsupported")


def test_a_routine_that_would_gain_the_management_of_roles_stops_the_import(run_import, reference_url):
    owner = f"owner_{get_database_name(reference_url)}"
    run_psql(reference_url, f"""
        CREATE ROLE {owner}; GRANT CREATE ON SCHEMA public TO {owner}; SET ROLE {owner};
        CREATE FUNCTION run_sql(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END';
        CREATE FUNCTION run_job() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM run_sql(NEW.sql); END';
        CREATE TABLE job (sql text);
        CREATE TRIGGER run AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION run_job();
        CREATE FUNCTION harmless() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
          AS 'BEGIN CREATE TEMP TABLE totals AS SELECT 1 AS n GROUP BY 1; END';
        CREATE FUNCTION by_call(text) RETURNS int LANGUAGE sql SECURITY DEFINER RETURN run_sql($1);
        CREATE FUNCTION by_trigger(text) RETURNS void LANGUAGE sql SECURITY DEFINER
          AS 'INSERT INTO job VALUES ($1)'""")
    errors = run_import(reference_url).stderr
    assert [f"routine public.{name}" in errors for name in ("by_call", "by_trigger", "harmless")] == [
        True, True, False]


def test_an_overload_does_not_replace_a_built_in_function(run_import, reference_url):
    run_psql(reference_url, """
        CREATE TABLE basket (items int[]); INSERT INTO basket VALUES ('{}');
        CREATE UNIQUE INDEX ON basket (array_length(items, 1));
        CREATE FUNCTION array_length(int[], int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 0'""")
    check_equal_copy(run_import, reference_url, "INSERT INTO basket VALUES ('{}') RETURNING 1")


@pytest.mark.parametrize("sql, reason", [
    ("SELECT pg_wal_replay_pause()", "its replay is paused"),
    ("ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()", "it is not connected to its primary"),
])
def test_a_standby_that_lags_is_refused(run_import, sql, reason):
    with contextlib.closing(PostgreSql()) as primary:
        url = primary.create_database()
        run_psql(url, SALE_SCHEMA)
        with contextlib.closing(PostgreSql(primary)) as standby:
            standby_url = url.replace(f":{primary.port}/", f":{standby.port}/")
            receiver_query = "SELECT count(*) FROM pg_stat_wal_receiver WHERE NOT pg_is_wal_replay_paused()"
            wait_until(lambda: query_value(standby_url, receiver_query))
            run_psql(standby_url, sql)
            wait_until(lambda: not query_value(standby_url, receiver_query))
            run_psql(url, "INSERT INTO sale (price) VALUES (3)")
            for flags in [], ["--check"]:
                check_refusal(run_import, standby_url, reason, *flags)


def test_a_cascading_standby_is_compared_with_the_primary(run_import):
    with contextlib.ExitStack() as stack:
        primary = stack.enter_context(contextlib.closing(PostgreSql()))
        url = primary.create_database()
        run_psql(url, SALE_SCHEMA)
        sender = stack.enter_context(contextlib.closing(PostgreSql(primary)))
        source = stack.enter_context(contextlib.closing(PostgreSql(sender)))
        sender_url, source_url = (url.replace(f":{primary.port}/", f":{server.port}/")
                                  for server in (sender, source))
        wait_until(lambda: query_value(source_url, "SELECT count(sender_host) FROM pg_stat_wal_receiver"))
        assert run_import(source_url, "--check").returncode == 0
        check_refusal(run_import, source_url, "is a standby too", "--primary", sender_url)

        run_psql(sender_url, "ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()")
        wait_until(lambda: not query_value(sender_url, "SELECT count(*) FROM pg_stat_wal_receiver"))
        run_psql(url, "INSERT INTO sale (price) VALUES (3)")
        check_refusal(run_import, source_url, f"sender 127.0.0.1:{sender.port} is not connected")

        # The sender gets neither the URL's password nor that of the environment.
        run_psql(sender_url, f"""
            ALTER SYSTEM SET primary_conninfo = 'host=127.0.0.1 port={primary.port} user=tusker'""")
        run_psql(url, """
            ALTER ROLE tusker PASSWORD 'secret';
            DO $$BEGIN EXECUTE format('COPY (VALUES (%L), (%L)) TO %L', 'host replication all all trust',
              'host all all all password', current_setting('hba_file')); END$$; SELECT pg_reload_conf()""")
        run_psql(sender_url, "SELECT pg_reload_conf()")
        wait_until(lambda: query_value(source_url, "SELECT count(*) FROM sale") == 3)
        check_refusal(run_import, source_url + "?password=secret", "no password supplied")
        result = run_import(source_url, "--primary", url + "?password=secret")
        assert result.returncode == 0, result.stderr
    assert query_value(result.stdout.strip(), "SELECT count(*) FROM sale") == 3


DAY_SCHEMA = """
    CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE sql IMMUTABLE AS 'SELECT $1::date';
    CREATE FUNCTION is_first_day(timestamptz) RETURNS int LANGUAGE plpgsql IMMUTABLE
      AS $$BEGIN RETURN ($1 < '2027-01-02')::int; END$$;
    CREATE FUNCTION get_hour(timestamptz) RETURNS int LANGUAGE plpgsql IMMUTABLE
      AS $$BEGIN RETURN extract(hour FROM $1); END$$;
    CREATE TABLE closing (id int, at timestamptz, note text);
    INSERT INTO closing VALUES (1, '2027-01-01 22:00-05', 'a'), (2, NULL, 'b'), (NULL, '2027-01-05', NULL);"""


@pytest.mark.parametrize("definition", [
    "(note text_pattern_ops, get_day(at) DESC) INCLUDE (id)",
    "(id) WHERE get_day(at) = '2027-01-01'",
    "(id) WHERE get_day(at) = '2027-01-02'",
    "(nullif(get_day(at), '2027-01-02'))",
    "USING brin (get_day(at))",
    "USING brin (is_first_day(at))",
    "USING brin (id) WHERE is_first_day(at) = 1",
    "USING brin (id) WHERE get_hour(at) = 22",
])
def test_an_index_of_another_time_zone_is_named(run_import, reference_url, definition):
    application_url = reference_url + "?options=-cTimeZone%3DAmerica/New_York"
    run_psql(application_url, DAY_SCHEMA + f"CREATE INDEX by_day ON closing {definition}")
    for flags in [], ["--check"]:
        check_refusal(run_import, reference_url, "index public.by_day", *flags)
    check_equal_copy(run_import, application_url, "SELECT id FROM closing WHERE get_day(at) = '2027-01-01'")


def test_an_index_with_a_null_key_is_verified_by_lookups(run_import, reference_url):
    """Comparing time zones instead would refuse it."""
    run_psql(reference_url, DAY_SCHEMA + "CREATE INDEX ON closing (get_day(at))")
    check_equal_copy(run_import, reference_url, "SELECT count(*) FROM closing")


def test_an_empty_partial_index_of_the_default_time_zone_is_imported(run_import, reference_url):
    run_psql(reference_url, DAY_SCHEMA + "CREATE INDEX ON closing (id) WHERE is_first_day(at) = 1")
    check_equal_copy(run_import, reference_url, "SELECT count(*) FROM closing")


def test_an_index_that_no_time_zone_changes_is_imported(run_import, reference_url):
    run_psql(reference_url + "?options=-cTimeZone%3DAmerica/New_York", DAY_SCHEMA + """
        CREATE FUNCTION get_end(timestamptz) RETURNS timestamptz LANGUAGE sql IMMUTABLE
          AS $$SELECT $1 + interval '1 hour'$$;
        CREATE FUNCTION get_document(text) RETURNS jsonb LANGUAGE sql IMMUTABLE AS 'SELECT to_jsonb($1)';
        CREATE INDEX ON closing (id); CREATE INDEX ON closing (id, get_end(at));
        CREATE INDEX ON closing USING brin (get_end(at)); CREATE INDEX ON closing (get_document(note));
        CREATE FUNCTION is_number(text) RETURNS bool LANGUAGE plpgsql IMMUTABLE
          AS $$BEGIN RETURN $1 ~ '^[0-9]+$'; END$$;
        INSERT INTO closing (note) VALUES ('12');
        CREATE INDEX ON closing ((note::int)) WHERE is_number(note)""")
    check_equal_copy(run_import, reference_url, "SELECT count(*) FROM closing")


def test_a_user_who_cannot_execute_the_routine_of_an_index_imports_it(run_import, reference_url):
    user = f"reader_{get_database_name(reference_url)}"
    run_psql(reference_url, DAY_SCHEMA + f"""
        CREATE USER {user} IN ROLE pg_read_all_data;
        CREATE FUNCTION get_key(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper($1)';
        REVOKE EXECUTE ON FUNCTION get_key, get_day FROM PUBLIC;
        CREATE INDEX ON closing (get_key(note)); CREATE INDEX by_day ON closing (get_day(at))""")
    url = reference_url.replace("//tusker", f"//{user}")
    for flag in "--check", "--allow-live-source":
        check_refusal(run_import, url, "index public.by_day depends on the time zone", flag)
    run_psql(reference_url, "DROP INDEX by_day")
    for flag in "--check", "--allow-live-source":
        result = run_import(url, flag)
        assert result.returncode == 0, result.stderr


def test_a_constraint_that_writes_to_a_copied_table_is_refused(run_import, reference_url):
    run_psql(reference_url, """
        CREATE TABLE audit AS SELECT generate_series(1, 1000) AS id;
        CREATE FUNCTION log_seat(int) RETURNS bool LANGUAGE sql
          AS 'INSERT INTO public.audit VALUES ($1) RETURNING true';
        CREATE TABLE seat (id int CONSTRAINT logged CHECK (log_seat(id))); INSERT INTO seat VALUES (1);
        ANALYZE""")
    check_refusal(run_import, reference_url, "changes table public.audit", "--jobs=1")
    run_psql(reference_url, "ALTER TABLE seat DROP CONSTRAINT logged, ADD CHECK (log_seat(id)) NOT VALID")
    check_equal_copy(run_import, reference_url, "SELECT count(*) FROM audit")


@pytest.mark.parametrize("locale", ["en", "en-u-kf-upper", "sv"])
def test_a_linguistic_collation_needs_the_choice_of_byte_order(run_import, reference_url, locale):
    name = f"{get_database_name(reference_url)}_icu"
    run_psql(reference_url, f"CREATE DATABASE {name} TEMPLATE template0 LOCALE_PROVIDER icu "
                            f"ICU_LOCALE '{locale}'")
    url = f"{reference_url}_icu"
    run_psql(url, "CREATE TABLE guest AS SELECT unnest(ARRAY['a', 'B']) AS name")
    for flags in [], ["--check"], ["--skip-unsupported"]:
        check_refusal(run_import, url, "pass --byte-order", *flags)
    assert query_value(run_import(url, "--byte-order").stdout.strip(), "SELECT min(name) FROM guest") == "B"
