"""db import gives an equal copy, or a failure that names the difference."""

import contextlib
import os
import shutil
import subprocess

import psycopg
import pytest
from control_plane_support import list_databases, query_value

from support.clients import run_psql
from support.cluster import wait_until
from support.postgresql import PostgreSql


def get_database_name(url):
    return url.rpartition("/")[2]


@pytest.fixture
def run_import(cluster):
    name = cluster.make_database_name()
    yield lambda url, *flags: cluster.run("db", "import", name, "--from", url, *flags, check=False)
    if name in list_databases(cluster):
        cluster.drop_database(name)


def check_equal_copy(run_import, source_url, *queries):
    result = run_import(source_url)
    assert result.returncode == 0, result.stderr
    for sql in queries:
        assert query_value(result.stdout.strip(), sql) == query_value(source_url, sql), sql


def test_a_generated_column_that_differs_is_named(run_import, reference_url):
    name = get_database_name(reference_url)
    run_psql(reference_url, f"CREATE DATABASE {name}_c TEMPLATE template0 LC_CTYPE 'C'")
    run_psql(reference_url + "_c", """
        CREATE TABLE person (name text, lookup_key text GENERATED ALWAYS AS (lower(name)) STORED);
        INSERT INTO person VALUES ('Émile')""")
    result = run_import(reference_url + "_c")
    assert result.returncode == 1 and "generated column lookup_key" in result.stderr


def test_a_partitioned_table_is_not_skipped(run_import, reference_url):
    run_psql(reference_url, """
        CREATE TABLE sale (id int) PARTITION BY RANGE (id);
        CREATE TABLE first_sale PARTITION OF sale FOR VALUES FROM (0) TO (10)""")
    for flags in ([], ["--check"]):
        result = run_import(reference_url, "--skip-unsupported", *flags)
        assert result.returncode == 1 and "TABLE public.sale" in result.stderr


def test_the_schema_of_the_user_stays_in_the_search_path(run_import, reference_url):
    user = f"user_{get_database_name(reference_url)}"
    run_psql(reference_url, f"""
        CREATE ROLE {user} LOGIN SUPERUSER;
        CREATE SCHEMA {user};
        CREATE TABLE {user}.sale AS SELECT 1 AS id;
        CREATE TABLE public.sale AS SELECT 2 AS id;
        CREATE FUNCTION public.get_id() RETURNS int LANGUAGE sql SET search_path = "$user", public
          AS 'SELECT id FROM sale'""")
    url = reference_url.replace("//tusker", f"//{user}")
    check_equal_copy(run_import, url, "TABLE sale", "SELECT get_id()")


def test_custom_settings_are_copied(run_import, reference_url):
    name = get_database_name(reference_url)
    run_psql(reference_url, f"""
        ALTER DATABASE {name} SET app.currency = 'E=U''R';
        ALTER DATABASE {name} SET app.region = 'database';
        ALTER ROLE tusker IN DATABASE {name} SET app.region = 'role';
        CREATE VIEW tenant AS SELECT current_setting('app.tenant', true) AS name""")
    url = reference_url + "?options=-c%20app.tenant%3Dseven"
    queries = (f"SELECT current_setting('app.{name}', true)" for name in ("currency", "region"))
    check_equal_copy(run_import, url, *queries, "TABLE tenant")


def test_backslashes_survive_a_source_with_nonconforming_strings(run_import, reference_url):
    run_psql(reference_url, r"CREATE TABLE t (path text DEFAULT E'a\\b')")
    url = reference_url + "?options=-c%20standard_conforming_strings%3Doff"
    result = run_import(url, "--skip-unsupported")
    assert query_value(result.stdout.strip(), "INSERT INTO t DEFAULT VALUES RETURNING path") == "a\\b"


def test_unusual_rows_are_copied(run_import, reference_url):
    run_psql(reference_url, r"""
        CREATE TABLE marked AS SELECT U&'\FEFFid' AS value;
        CREATE TABLE blank AS SELECT unnest(ARRAY['', NULL, '\.', E'\r\n']) AS value;
        CREATE TABLE generated (first int GENERATED ALWAYS AS (id + 1) STORED, removed int, id int);
        ALTER TABLE generated DROP removed;
        INSERT INTO generated (id) VALUES (1), (NULL)""")
    tables = ("marked", "blank", "generated")
    queries = (f"SELECT jsonb_agg(t ORDER BY to_jsonb(t)::text) FROM {table} t" for table in tables)
    check_equal_copy(run_import, reference_url, *queries)


def test_a_schema_change_on_the_source_ends_the_import(cluster, reference_url, tmp_path):
    run_psql(reference_url, "CREATE TABLE seat (id int)")
    wrapper = tmp_path / "pg_dump"
    wrapper.write_text(f"""#!/bin/sh
        touch {tmp_path}/started
        until psql -Atc 'SELECT 1 FROM pg_locks WHERE NOT granted' {reference_url} | grep -q 1
        do sleep 0.1; done
        exec {shutil.which("pg_dump")} "$@"
        """)
    wrapper.chmod(0o755)
    command = cluster.make_command("db", "import", "blocked", "--check", "--from", reference_url)
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    with subprocess.Popen(command, env=environment) as process, psycopg.connect(reference_url) as connection:
        try:
            wait_until((tmp_path / "started").exists)
            connection.execute("SET lock_timeout = '30s'; ALTER TABLE seat ADD label text")
            assert process.wait(60) == 1
        finally:
            process.kill()


def test_a_skipped_view_leaves_no_placeholder(run_import, reference_url):
    run_psql(reference_url, """
        CREATE TABLE customer (id int PRIMARY KEY, name text);
        CREATE MATERIALIZED VIEW sale AS SELECT 1 AS id;
        CREATE VIEW balance AS SELECT c.id, c.name, count(*) FROM customer c, sale GROUP BY c.id;
        CREATE VIEW report AS TABLE balance""")
    result = run_import(reference_url, "--skip-unsupported")
    for name in ("balance", "report"):
        assert f"VIEW public.{name}:" in result.stderr
        assert query_value(result.stdout.strip(), f"SELECT to_regclass('{name}')") is None


def test_the_operators_environment_does_not_replace_a_default(run_import, reference_url, monkeypatch):
    run_psql(reference_url, f"ALTER DATABASE {get_database_name(reference_url)} SET timezone = 'Asia/Tokyo'")
    with monkeypatch.context() as patch:
        patch.setenv("PGTZ", "UTC")
        patch.setenv("PGOPTIONS", "-c timezone=UTC")
        result = run_import(reference_url)
    assert query_value(result.stdout.strip(), "SHOW timezone") == "Asia/Tokyo"


def test_a_search_path_inside_a_string_is_not_rewritten(run_import, reference_url):
    user = f"user_{get_database_name(reference_url)}"
    lines = """\nSET search_path = "$user"\n    SET search_path TO '$user'\n"""
    run_psql(reference_url, f"""
        CREATE ROLE {user} LOGIN SUPERUSER;
        CREATE SCHEMA {user};
        CREATE FUNCTION public.get_script(suffix text DEFAULT $x${lines}$x$) RETURNS text LANGUAGE sql
          SET search_path = "$user" AS $body$ SELECT $x${lines}$x$ || suffix || current_schema() $body$;
        CREATE VIEW public.script AS SELECT $x${lines}$x$::text""")
    url = reference_url.replace("//tusker", f"//{user}")
    check_equal_copy(run_import, url, "SELECT get_script()", "TABLE script")


def test_the_connection_limit_is_copied_after_the_data(run_import, reference_url):
    run_psql(reference_url, "".join(f"CREATE TABLE t{index} AS SELECT 1 AS id;" for index in range(8)))
    run_psql(reference_url, f"ALTER DATABASE {get_database_name(reference_url)} CONNECTION LIMIT 0")
    result = run_import(reference_url)
    url = result.stdout.strip()
    assert query_value(url, "SELECT datconnlimit FROM pg_database") == 0
    run_psql(url, result.stderr.partition("To remove it, run: ")[2].splitlines()[0])
    assert query_value(url, "SELECT datconnlimit FROM pg_database") == -1


def test_transaction_defaults_are_copied(run_import, reference_url):
    names = ("default_transaction_deferrable", "default_transaction_read_only")
    run_psql(reference_url, "CREATE TABLE seat AS SELECT 1 AS id; CREATE INDEX ON seat (id)")
    for name in names:
        run_psql(reference_url, f"ALTER DATABASE {get_database_name(reference_url)} SET {name} = on")
    result = run_import(reference_url)
    url = result.stdout.strip()
    assert [query_value(url, f"SHOW {name}") for name in names] == ["on", "on"]
    run_psql(url, result.stderr.partition("To change that, run: ")[2].splitlines()[0])
    assert query_value(url, "INSERT INTO seat SELECT id + 1 FROM seat RETURNING id") == 2


def test_custom_settings_of_the_server_are_copied_or_reported(run_import):
    with contextlib.closing(PostgreSql()) as server:
        url = server.create_database()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("SET app.region = ''")
            connection.execute("ALTER SYSTEM SET app.region = 'north'")
            connection.execute("SELECT pg_reload_conf(); CREATE ROLE reader LOGIN")
        wait_until(lambda: query_value(url, "SELECT current_setting('app.region', true)"))
        reader_url = url.replace("//tusker", "//reader")
        assert "server-wide custom setting" in run_import(reader_url, "--check").stderr
        queries = (f"SELECT current_setting('app.{name}', true)" for name in ("region", "tenant"))
        check_equal_copy(run_import, url + "?options=-c%20app.tenant%3Dseven", *queries)


def list_sqlstates_of_new_role(url, role, statements):
    run_psql(url, f"CREATE USER {role} PASSWORD 'secret'")
    sqlstates = []
    for sql in statements:
        try:
            with psycopg.connect(url, user=role, password="secret", autocommit=True) as connection:
                connection.execute(sql)
            sqlstates.append(None)
        except psycopg.Error as error:
            sqlstates.append("42501" if "permission denied" in str(error) else str(error))
    return sqlstates


@pytest.mark.parametrize("revocation", [
    'REVOKE ALL ON FUNCTION "Get; value"(int[], mood) FROM PUBLIC',
    "REVOKE ALL ON PROCEDURE refund FROM PUBLIC",
    "REVOKE ALL ON SCHEMA public FROM PUBLIC",
    "REVOKE ALL ON SCHEMA information_schema, pg_catalog FROM PUBLIC",
    "REVOKE CONNECT ON DATABASE {name} FROM PUBLIC",
    "REVOKE TEMPORARY ON DATABASE {name} FROM PUBLIC",
    "ALTER DEFAULT PRIVILEGES REVOKE ALL ON FUNCTIONS FROM PUBLIC",
])
def test_a_role_without_grants_can_do_the_same_in_the_copy(run_import, reference_url, revocation):
    name = get_database_name(reference_url)
    run_psql(reference_url, """
        CREATE TYPE mood AS ENUM ('calm');
        CREATE FUNCTION "Get; value"(int[], mood) RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 1';
        CREATE FUNCTION "Get; value"() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'SELECT 2';
        CREATE PROCEDURE refund(id int, OUT total int) LANGUAGE plpgsql AS 'BEGIN total = id; END';
        """ + revocation.format(name=name))
    result = run_import(reference_url)
    assert result.returncode == 0, result.stderr
    statements = ('SELECT public."Get; value"(NULL, NULL)', 'SELECT public."Get; value"()',
                  "CALL public.refund(1, NULL)", "CREATE TEMP TABLE t (id text)", "SELECT public.later()",
                  "TABLE information_schema.tables", "TABLE pg_catalog.pg_class")
    sqlstates = []
    for url in (reference_url, result.stdout.strip()):
        run_psql(url, "CREATE FUNCTION later() RETURNS int LANGUAGE sql AS 'SELECT 3'")
        sqlstates.append(list_sqlstates_of_new_role(url, f"user_{name}", statements))
    assert "42501" in sqlstates[0] and sqlstates[1] == sqlstates[0]


@pytest.mark.parametrize("revocation", [
    "REVOKE ALL ON FUNCTION uuid_generate_v4 FROM PUBLIC",
    "REVOKE ALL ON FUNCTION get_id, digest(text, text) FROM PUBLIC",
    "REVOKE ALL ON SCHEMA public FROM PUBLIC",
])
def test_extension_functions_keep_their_privileges_in_the_copy(run_import, reference_url, revocation):
    run_psql(reference_url, f"""
        CREATE EXTENSION "uuid-ossp"; CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm;
        CREATE FUNCTION get_id() RETURNS int LANGUAGE sql AS 'SELECT 1'; {revocation}""")
    result = run_import(reference_url)
    assert result.returncode == 0, result.stderr
    calls = ("uuid_generate_v4()", "uuid_nil()", "digest('a'::text, 'md5')", "show_limit()", "get_id()")
    statements = [f"SELECT public.{call}" for call in calls]
    role = f"user_{get_database_name(reference_url)}"
    expected = list_sqlstates_of_new_role(reference_url, role, statements)
    assert "42501" in expected
    assert list_sqlstates_of_new_role(result.stdout.strip(), role, statements) == expected


@pytest.mark.parametrize("sql, expected_problem", [
    ("CREATE ROLE owner_{name}; ALTER FUNCTION get_email OWNER TO owner_{name}", "public.get_email()"),
    ("""CREATE ROLE owner_{name}; ALTER FUNCTION get_email OWNER TO owner_{name};
        ALTER TABLE customer OWNER TO owner_{name}; REVOKE SELECT ON customer FROM owner_{name}""",
     "public.get_email()"),
    ("REVOKE ALL ON LANGUAGE plpgsql FROM PUBLIC", "LANGUAGE plpgsql"),
    ("REVOKE ALL ON FUNCTION pg_sleep FROM PUBLIC", "ROUTINE pg_sleep"),
    ("REVOKE ALL ON pg_proc FROM PUBLIC", "TABLE pg_proc"),
    ("REVOKE ALL ON information_schema.routines FROM PUBLIC", "information_schema.routines"),
    ("CREATE TYPE mood AS ENUM (); REVOKE ALL ON TYPE mood FROM PUBLIC", "TYPE public.mood"),
])
def test_a_restriction_that_cannot_be_copied_opens_nothing(run_import, reference_url, sql, expected_problem):
    run_psql(reference_url, """
        CREATE TABLE customer (email text);
        CREATE FUNCTION get_email() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'TABLE public.customer';
        """ + sql.format(name=get_database_name(reference_url)))
    result = run_import(reference_url)
    assert result.returncode == 1 and expected_problem in result.stderr
    url = run_import(reference_url, "--skip-unsupported").stdout.strip()
    assert list_sqlstates_of_new_role(url, "scanner", ["SELECT get_email()"]) == ["42501"]


@pytest.fixture
def run_after_snapshot(tmp_path, monkeypatch):
    """Has the next import run one of the psql scripts after each dump of a snapshot's schema."""
    def install_wrapper(url, *scripts):
        for index, sql in enumerate(scripts):
            (tmp_path / f"{index:02}.sql").write_text(sql)
        (tmp_path / "pg_dump").write_text(f"""#!/bin/sh -e
            {shutil.which("pg_dump")} "$@"
            case "$*" in *post-data*)
              set -- {tmp_path}/*.sql
              if [ -e "$1" ]; then psql -v ON_ERROR_STOP=1 -f "$1" {url} >&2; rm "$1"; fi
            esac
            """)
        (tmp_path / "pg_dump").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")

    return install_wrapper


SALE_SCHEMA = "CREATE TABLE sale (id serial PRIMARY KEY, price int); INSERT INTO sale (price) VALUES (1), (2)"


@pytest.mark.parametrize("sql, expected_change", [
    ("INSERT INTO sale VALUES (9, 9)", "rows of TABLE public.sale"),
    ("UPDATE sale SET price = 3 - price", "rows of TABLE public.sale"),
    ("DELETE FROM sale WHERE id = 1", "rows of TABLE public.sale"),
    ("CREATE TABLE refund AS SELECT 1 AS id", "TABLE public.refund"),
    ("CREATE UNIQUE INDEX ON sale (price)", "INDEX public.sale_price_idx"),
    ("REVOKE ALL ON SCHEMA public FROM PUBLIC", "PRIVILEGES ON SCHEMA public"),
    ("SELECT nextval('sale_id_seq')", "SEQUENCE public.sale_id_seq"),
    ("SELECT lo_create(0)", "has changed"),
    ('ALTER DATABASE :"DBNAME" SET lock_timeout = 9000', "a default setting"),
])
def test_a_write_after_the_snapshot_fails_the_import(
    run_import, reference_url, run_after_snapshot, sql, expected_change
):
    run_psql(reference_url, SALE_SCHEMA)
    run_after_snapshot(reference_url, sql)
    result = run_import(reference_url)
    assert result.returncode == 1 and expected_change in result.stderr.partition("still in use")[2]


def test_an_open_write_fails_the_import_unless_it_is_a_rehearsal(run_import, reference_url):
    run_psql(reference_url, SALE_SCHEMA)
    with psycopg.connect(reference_url) as connection:
        connection.execute("DELETE FROM sale")
        result = run_import(reference_url)
        assert result.returncode == 1 and "open transaction writes to TABLE public.sale" in result.stderr
        url = run_import(reference_url, "--allow-live-source").stdout.strip()
    assert query_value(url, "SELECT count(*) FROM sale") == 2


def test_writes_that_change_no_data_do_not_fail_the_import(run_import, reference_url, run_after_snapshot):
    run_psql(reference_url, SALE_SCHEMA)
    run_after_snapshot(reference_url, """
        BEGIN; UPDATE sale SET price = 0; ROLLBACK;
        VACUUM (FREEZE, ANALYZE) sale; CREATE TEMP TABLE report AS TABLE sale""")
    check_equal_copy(run_import, reference_url, "SELECT sum(price) FROM sale")


UNRELATED_COMMITS = ["SELECT txid_current()"] * 12
# The statistics omit this write, as they do while its session has yet to report them.
UNCOUNTED_WRITE = "SET track_counts = off; INSERT INTO sale VALUES (9, 9)"


@pytest.mark.parametrize("snapshot_index, sql, expected_change", [
    (1, UNCOUNTED_WRITE, "rows of TABLE public.sale"),
    (2, "CREATE TABLE refund AS SELECT 1 AS id", "TABLE public.refund"),
    (2, "SELECT nextval('sale_id_seq')", "SEQUENCE public.sale_id_seq"),
])
def test_a_write_during_a_comparison_fails_the_import(
    run_import, reference_url, run_after_snapshot, snapshot_index, sql, expected_change
):
    run_psql(reference_url, SALE_SCHEMA)
    run_after_snapshot(reference_url, *UNRELATED_COMMITS[:snapshot_index], sql)
    result = run_import(reference_url)
    assert result.returncode == 1 and expected_change in result.stderr.partition("still in use")[2]


def test_no_row_changes_during_the_last_comparison_on_a_busy_server(
    run_import, reference_url, run_after_snapshot
):
    run_psql(reference_url, SALE_SCHEMA)
    attempted_write = """
        SELECT txid_current(); SET lock_timeout = 10;
        DO 'BEGIN DELETE FROM sale; EXCEPTION WHEN lock_not_available THEN NULL; END'"""
    run_after_snapshot(reference_url, *UNRELATED_COMMITS[:2], attempted_write, *UNRELATED_COMMITS)
    check_equal_copy(run_import, reference_url, "SELECT count(*) FROM sale")


def test_a_comparison_without_the_privilege_to_lock_needs_an_idle_server(
    run_import, reference_url, run_after_snapshot
):
    user = f"reader_{get_database_name(reference_url)}"
    run_psql(reference_url, f"{SALE_SCHEMA}; CREATE USER {user} IN ROLE pg_read_all_data")
    run_after_snapshot(reference_url, *UNRELATED_COMMITS[:7])
    url = reference_url.replace("//tusker", f"//{user}")
    result = run_import(url)
    assert result.returncode == 1 and "may lock every table" in result.stderr
    check_equal_copy(run_import, url, "SELECT count(*) FROM sale")


def test_a_write_during_a_comparison_on_a_standby_fails_the_import(run_import, run_after_snapshot):
    with contextlib.closing(PostgreSql()) as primary:
        url = primary.create_database()
        run_psql(url, SALE_SCHEMA)
        with contextlib.closing(PostgreSql(primary)) as standby:
            run_psql(url, "ALTER SYSTEM SET synchronous_standby_names = '*'")
            run_psql(url, "SELECT pg_reload_conf()")
            wait_until(lambda: query_value(url, "SELECT max(sync_state) FROM pg_stat_replication") == "sync")
            scripts = ("CREATE TEMP TABLE report ()", UNCOUNTED_WRITE)
            run_after_snapshot(url, *("SET synchronous_commit = remote_apply;" + sql for sql in scripts))
            standby_url = url.replace(f":{primary.port}/", f":{standby.port}/")
            result = run_import(standby_url)
            assert result.returncode == 1 and "rows of TABLE public.sale" in result.stderr
            check_equal_copy(run_import, standby_url, "SELECT count(*) FROM sale")


def test_policies_hide_the_same_rows_in_the_copy(run_import, reference_url):
    role = f"{get_database_name(reference_url)}_tenant"
    run_psql(reference_url, f"""
        CREATE ROLE {role};
        CREATE TABLE note AS SELECT generate_series(1, 3) AS id;
        ALTER TABLE note ENABLE ROW LEVEL SECURITY;
        CREATE POLICY lower_bound ON note USING (id > 1);
        CREATE POLICY upper_bound ON note AS RESTRICTIVE TO {role}, CURRENT_USER USING (id < 3);
        CREATE VIEW own_note AS TABLE note""")
    result = run_import(reference_url, "--check")
    assert result.returncode == 0, result.stderr
    run_psql(reference_url, f"ALTER VIEW own_note OWNER TO {role}")
    result = run_import(reference_url)
    assert result.returncode == 1 and "own_note: it would bypass row-level security" in result.stderr
    url = run_import(reference_url, "--skip-unsupported").stdout.strip()
    with psycopg.connect(url) as copy:
        copy.execute(f"GRANT SELECT ON note, own_note TO {role}; SET ROLE {role}")
        assert copy.execute("TABLE own_note").fetchall() == [(2,)]
