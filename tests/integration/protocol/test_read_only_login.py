"""The credential of the read-only URL cannot write, whatever its holder sends."""

import psycopg
import pytest
from control_plane_support import query_value
from psycopg.pq import ExecStatus
from test_application_gateway import LINK_REQUEST, get_connection_error
from test_session_resumption import crash_compute

from support.clients import run_psql


@pytest.fixture
def read_only_url(cluster, database_name, database_url):
    run_psql(database_url, "CREATE TABLE seat AS SELECT 1 AS id")
    return cluster.run("db", "url", database_name, "--read-only").stdout.strip()


@pytest.mark.parametrize("options", [
    "-c statement_timeout=5s", "-c tusker.read_only=off -c default_transaction_read_only=off"])
def test_other_options_do_not_allow_a_write(read_only_url, options):
    with psycopg.connect(read_only_url, options=options, autocommit=True) as connection:
        assert connection.execute("TABLE seat").fetchall() == [(1,)]
        connection.execute("DISCARD ALL")
        for sql in "DELETE FROM seat", "BEGIN READ WRITE; CREATE USER intruder PASSWORD 'a'":
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                connection.execute(sql)


def test_the_credential_opens_nothing_else_and_ends_with_the_owners(cluster, database_name, read_only_url):
    assert "password authentication failed" in get_connection_error(read_only_url, user="tusker")
    assert "cannot use the read-only URL" in get_connection_error(read_only_url, options=LINK_REQUEST)
    cluster.run("db", "password", database_name)
    assert "password authentication failed" in get_connection_error(read_only_url)
    new_url = cluster.run("db", "url", database_name, "--read-only").stdout.strip()
    assert query_value(new_url, "TABLE seat") == 1


def test_policies_apply_to_its_role(read_only_url, connection):
    connection.execute("INSERT INTO seat VALUES (2); ALTER TABLE seat ENABLE ROW LEVEL SECURITY")
    assert query_value(read_only_url, "SELECT count(*) FROM seat") == 0
    connection.execute('CREATE POLICY reporting ON seat TO "tusker.read_only" USING (id = 2)')
    assert query_value(read_only_url, "SELECT array_agg(id) FROM seat") == [2]
    assert query_value(read_only_url, "SELECT current_user || session_user") == "tusker.read_only" * 2


def test_it_cannot_block_or_end_other_sessions(read_only_url, connection):
    connection.execute("""
        GRANT ALL ON seat TO PUBLIC;
        CREATE FUNCTION lock_seats() RETURNS void SECURITY DEFINER LANGUAGE plpgsql
          AS 'BEGIN LOCK seat; END'""")
    with (psycopg.connect(read_only_url, autocommit=True, prepare_threshold=None) as reader,
          psycopg.connect(read_only_url) as other_reader):
        statements = ["SET ROLE tusker", "SELECT set_config('role', 'tusker', false)", "BEGIN; LOCK seat",
                      "BEGIN; LOCK seat IN SHARE MODE", "BEGIN; SELECT lock_seats()",
                      "SELECT pg_advisory_lock(1)", "SELECT pg_try_advisory_xact_lock_shared(1)"]
        statements += [f"SELECT pg_{action}_backend({session.info.backend_pid})"
                       for action in ("cancel", "terminate") for session in (connection, other_reader)]
        for sql in statements:
            reader.execute("DISCARD ALL")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                reader.execute(sql)
            reader.execute("ROLLBACK")
        reader.execute("BEGIN; LOCK seat IN ACCESS SHARE MODE; COMMIT")


def test_it_keeps_its_role_through_a_crash(cluster, database_name, read_only_url):
    with psycopg.connect(read_only_url, autocommit=True) as reader:
        reader.execute("TABLE seat")
        crash_compute(cluster, database_name)
        assert reader.execute("SELECT current_user, id FROM seat").fetchall() == [("tusker.read_only", 1)]


def test_a_write_that_it_only_prepares_blocks_no_schema_change(read_only_url, connection):
    connection.execute("""
        CREATE FUNCTION run_as_owner(statement text) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
          AS 'BEGIN EXECUTE statement; END'""")
    with psycopg.connect(read_only_url) as reader:
        reader.execute("PREPARE remove AS DELETE FROM seat")
        assert reader.pgconn.prepare(b"change", b"UPDATE seat SET id = 2").status == ExecStatus.COMMAND_OK
        reader.execute("SELECT run_as_owner('EXPLAIN SELECT FROM seat FOR UPDATE')")
        connection.execute("BEGIN; LOCK seat IN EXCLUSIVE MODE NOWAIT; COMMIT")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction), reader.transaction():
            reader.execute("EXECUTE remove")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction), reader.transaction():
            reader.execute("SELECT run_as_owner('DELETE FROM seat')")
        with pytest.raises(psycopg.errors.InsufficientPrivilege), reader.transaction():
            reader.execute("SELECT run_as_owner('ANALYZE seat')")


def test_its_search_path_finds_the_owners_schema(read_only_url, connection):
    connection.execute("CREATE SCHEMA tusker")
    connection.execute("CREATE TABLE seat AS SELECT 2 AS id")
    assert query_value(read_only_url, "SELECT current_schema || id FROM seat") == "tusker2"
