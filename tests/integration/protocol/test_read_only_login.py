"""The credential of the read-only URL cannot write, whatever its holder sends."""

import psycopg
import pytest
from control_plane_support import query_value
from test_application_gateway import LINK_REQUEST, get_connection_error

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
