"""db import, dump, rename, create --isolation, and the check of a schedule's statements."""

import subprocess

import psycopg
import pytest
from control_plane_support import list_databases, query_value
from test_dump import SCHEMA, read_contents

from support.clients import run_psql

ISOLATION_SQL = "SHOW transaction_isolation"


def list_names(cluster, prefix):
    return [name for name in list_databases(cluster) if name.startswith(prefix)]


def test_import_copies_the_data_and_the_defaults(cluster, reference_url):
    source_name = reference_url.rpartition("/")[2]
    run_psql(reference_url, SCHEMA)
    run_psql(reference_url, f"""
        ALTER DATABASE {source_name} SET search_path = public, billing;
        ALTER DATABASE {source_name} SET TimeZone = 'Europe/Berlin';
        CREATE TABLE "Odd; name" (id serial PRIMARY KEY, value float8, data bytea, note text,
                                  twice int GENERATED ALWAYS AS (2 * id) STORED);
        INSERT INTO "Odd; name" (value, data, note)
          SELECT n / 7.0, '\\x00ff', E'a\tb\nü' FROM generate_series(1, 50000) n""")
    url = cluster.run("db", "import", "imported", "--from", reference_url).stdout.strip()
    assert url == cluster.run("db", "url", "imported").stdout.strip()
    assert read_contents(url) == read_contents(reference_url)
    for sql in (ISOLATION_SQL, "SHOW search_path", "SHOW TimeZone", 'SELECT sum(twice) FROM "Odd; name"',
                "SELECT count(*) FROM pg_constraint WHERE connamespace = 'public'::regnamespace"):
        assert query_value(url, sql) == query_value(reference_url, sql)
    assert cluster.run("db", "import", "imported", "--from", reference_url, check=False).returncode == 1
    assert list_names(cluster, "imported") == ["imported"]
    cluster.drop_database("imported")


def test_import_lists_everything_unsupported_before_it_starts(cluster, reference_url):
    run_psql(reference_url, f"""
        CREATE TABLE t AS SELECT 1 AS id;
        CREATE RULE ignore_deletes AS ON DELETE TO t DO INSTEAD NOTHING;
        CREATE TEXT SEARCH CONFIGURATION search (COPY = simple);
        ALTER DATABASE {reference_url.rpartition("/")[2]} SET default_transaction_isolation = serializable;
        SELECT lo_create(0)""")
    command = ("db", "import", "partial", "--from", reference_url)
    result = cluster.run(*command, check=False)
    assert result.returncode == 1 and list_names(cluster, "partial") == []
    for expected in ("ignore_deletes", "CONFIGURATION public.search", "1 large objects"):
        assert expected in result.stderr
    url = cluster.run(*command, "--skip-unsupported").stdout.strip()
    assert query_value(url, "TABLE t") == 1
    assert query_value(url, ISOLATION_SQL) == "serializable"
    cluster.drop_database("partial")


def test_a_failed_import_leaves_no_database(cluster, reference_url):
    run_psql(reference_url, "CREATE TABLE t AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)")
    flags = ("--from", reference_url, "--storage-quota-mib=1")
    result = cluster.run("db", "import", "failed", *flags, check=False)
    assert result.returncode == 1 and "table public.t" in result.stderr and "quota" in result.stderr
    assert list_names(cluster, "failed") == []


def test_create_chooses_the_isolation_level(cluster):
    url = cluster.run("db", "create", "committed", "--isolation", "Read-Committed").stdout.strip()
    assert query_value(url, ISOLATION_SQL) == "read committed"
    run_psql(url, "ALTER DATABASE committed SET default_transaction_isolation = 'repeatable read'")
    assert query_value(url, ISOLATION_SQL) == "repeatable read"
    cluster.drop_database("committed")
    assert cluster.run("db", "create", "serial", "--isolation", "linearizable", check=False).returncode == 2


def test_rename_keeps_the_sessions_and_frees_the_name(cluster, database_name):
    old_url = cluster.create_database("before")
    with psycopg.connect(old_url, autocommit=True) as connection:
        connection.execute("CREATE TABLE t AS SELECT 7; SELECT pg_advisory_lock(1)")
        assert "already exists" in cluster.run("db", "rename", "before", database_name, check=False).stderr
        cluster.run("db", "rename", "before", "after")
        sql = "SELECT current_database(), pg_advisory_unlock(1)"
        assert connection.execute(sql).fetchone() == ("after", True)
    assert query_value(cluster.run("db", "url", "after").stdout.strip(), "TABLE t") == 7
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        psycopg.connect(old_url)
    reused_url = cluster.create_database("before")
    cluster.drop_database("after")
    assert query_value(reused_url, "SELECT to_regclass('t')") is None
    cluster.drop_database("before")


@pytest.mark.parametrize(
    "script, expected_error",
    [
        ("TABLE t;\r\nSELEC 1;\r\n", "line 2 of the prewarm statements: syntax error"),
        ("TABLE t;\n\nTABLE missing", 'line 3 of the prewarm statements: relation "missing"'),
        ("DELETE FROM t", "read-only"),
        ("WITH d AS (DELETE FROM t) SELECT 1", "read-only"),
        ("BEGIN READ WRITE; DELETE FROM t; COMMIT", "read-only"),
        ("PREPARE p AS SELECT pg_sleep(600) FROM t; EXECUTE p; SELECT tusker_prewarm('t'); -- End.", ""),
    ],
)
def test_prewarm_file_is_checked(cluster, database_name, connection, tmp_path, script, expected_error):
    connection.execute("CREATE TABLE t AS SELECT 1")
    (tmp_path / "prewarm.sql").write_text(script)
    flags = ("--at=+2d", "--units=2", "--for=1h", "--prewarm-file", tmp_path / "prewarm.sql")
    assert expected_error in cluster.run("db", "schedule", database_name, *flags, check=False).stderr
    assert len(cluster.run_json("db", "schedules", database_name)["schedules"]) == (expected_error == "")
    assert connection.execute("TABLE t").fetchall() == [(1,)]


@pytest.mark.parametrize("words", [["lst"], ["db", "lst"], ["node", "lst", "a"]])
def test_an_unknown_subcommand_is_named(cluster, words):
    result = cluster.run(*words, check=False)
    assert result.returncode == 2 and f'"tusker {" ".join(words[:2])}" is not a command' in result.stderr


def test_dump_keeps_the_defaults_and_privileges_of_the_database(cluster, reference_url, tmp_path):
    source_url = cluster.run("db", "create", "dump-source").stdout.strip()
    copy_url = cluster.run("db", "create", "dump-copy", "--isolation", "read-committed").stdout.strip()
    for url in (source_url, copy_url, reference_url):
        run_psql(url, """CREATE USER "Dump reader" PASSWORD 'secret'""")
    run_psql(source_url, """
        CREATE TABLE sale AS SELECT 7 AS id;
        ALTER DATABASE "dump-source" SET TimeZone = 'America/Chicago';
        ALTER DATABASE "dump-source" SET search_path = "$user", "A, b", public;
        ALTER DATABASE "dump-source" SET app.motto = E'it''s\\n\\\\q :DBNAME=';
        ALTER ROLE "Dump reader" SET lock_timeout = '7s';
        REVOKE ALL ON DATABASE "dump-source" FROM PUBLIC;
        GRANT CONNECT ON DATABASE "dump-source" TO "Dump reader";
        GRANT SELECT ON sale TO PUBLIC""")
    cluster.run("db", "dump", "dump-source", str(tmp_path / "dump.sql"))

    def read_state(url):
        with psycopg.connect(url, user="Dump reader", password="secret") as connection:
            return connection.execute("""
                SELECT current_setting(name), has_database_privilege(current_database(), 'TEMP'), id
                FROM sale, unnest(ARRAY['transaction_isolation', 'TimeZone', 'search_path', 'app.motto',
                                        'lock_timeout']) name ORDER BY name""").fetchall()

    for url in (copy_url, reference_url):
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "dump.sql", url], check=True)
        assert read_state(url) == read_state(source_url)
    for name in ("dump-source", "dump-copy"):
        cluster.drop_database(name)


def test_dump_keeps_the_privileges_of_system_schemas_and_extensions(cluster, reference_url, tmp_path):
    names = ("acl-source", "acl-copy")
    source_url, copy_url = (cluster.run("db", "create", name).stdout.strip() for name in names)
    for url in (source_url, copy_url, reference_url):
        run_psql(url, 'CREATE ROLE "Schema reader"; CREATE ROLE ungranted')
    run_psql(source_url, """
        CREATE EXTENSION "uuid-ossp";
        REVOKE ALL ON FUNCTION uuid_nil FROM PUBLIC;
        GRANT EXECUTE ON FUNCTION uuid_nil TO "Schema reader";
        REVOKE ALL ON SCHEMA pg_catalog, information_schema FROM PUBLIC;
        GRANT USAGE ON SCHEMA pg_catalog, information_schema TO "Schema reader";""")
    cluster.run("db", "dump", "acl-source", str(tmp_path / "dump.sql"))
    for url in (copy_url, reference_url):
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", tmp_path / "dump.sql", url], check=True)
        with psycopg.connect(url) as connection:
            for role, expected in (("Schema reader", True), ("ungranted", False)):
                assert connection.execute(f"""
                    SELECT has_schema_privilege('{role}', 'pg_catalog', 'USAGE'),
                      has_schema_privilege('{role}', 'information_schema', 'USAGE'),
                      has_function_privilege('{role}', 'uuid_nil()', 'EXECUTE')
                    """).fetchone() == (expected,) * 3
    for name in names:
        cluster.drop_database(name)
