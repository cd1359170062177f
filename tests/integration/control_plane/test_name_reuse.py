"""A name passes to another database only when no session that logged in under it is left."""

import select

import psycopg
import pytest
from control_plane_support import create_with_row, move_database, query_value, start_nodes, stop_nodes
from psycopg.conninfo import make_conninfo
from psycopg.pq import PollingStatus
from test_application_gateway import ApplicationGateway
from test_server_waits import pause_storage_nodes

from support.clients import run_psql
from support.cluster import wait_until


def get_refusal(cluster, *arguments):
    result = cluster.run("db", *arguments, check=False)
    assert result.returncode == 1 and "could write to two databases" in result.stderr
    return result.stderr


def test_no_command_takes_a_name_whose_sessions_are_open(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    cluster.create_database("shop")
    cluster.run("db", "drop", "shop")
    url = create_with_row(cluster, "shop")
    staging_url = create_with_row(cluster, "staging", 2)
    old_session = psycopg.connect(url, autocommit=True)
    cluster.run("db", "rename", "shop", "interim")
    move_database(cluster, "interim")
    cluster.run("db", "rename", "interim", "retired")
    with psycopg.connect(url, dbname="retired", autocommit=True) as new_session:
        for command in (["create"], ["undrop"], ["clone", "staging"], ["rename", "staging"]):
            message = get_refusal(cluster, *command, "shop")
            assert '"retired" had it before, and still has 1 of' in message
        old_session.execute("INSERT INTO t VALUES (3)")
        assert new_session.execute(message.splitlines()[-1]).fetchall() == [(True,)]
        with pytest.raises(psycopg.OperationalError):
            old_session.execute("INSERT INTO t VALUES (4)")
        cluster.run("db", "rename", "staging", "shop")
        assert new_session.execute("SELECT sum(id) FROM t").fetchone() == (4,)
    assert query_value(make_conninfo(staging_url, dbname="shop"), "SELECT sum(id) FROM t") == 2


def test_a_session_of_an_application_gateway_holds_the_name_for_its_database(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(cluster.create_database("a")) as url, psycopg.connect(url, autocommit=True) as session:
        cluster.run("db", "rename", "a", "b")
        get_refusal(cluster, "create", "a")
        cluster.run("db", "rename", "b", "a")
        assert session.execute("SELECT current_database()").fetchone() == ("a",)
    stop_nodes(cluster, "agent-1")
    assert "sessions are unknown" in get_refusal(cluster, "create", "b")
    start_nodes(cluster, "agent-1")
    wait_until(lambda: cluster.get_database_status("a")["state"] == "ready")
    cluster.create_database("b")


def test_a_dropped_database_holds_its_name_until_it_is_fenced(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    cluster.create_database("shop")
    first_name = "shop." + cluster.get_database_status("shop")["id"]
    cluster.run("db", "drop", "shop")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(create_with_row(cluster, "shop")) as url:
        session = psycopg.connect(url, autocommit=True)
        host = cluster.get_database_status("shop")["host"]
        cluster.signal_node(host)
        wait_until(lambda: cluster.get_node(host)["state"] == "down")
        with pause_storage_nodes(cluster, 3):
            assert "may still serve" in cluster.run("db", "drop", "shop").stderr
            for command in (["undrop", first_name], ["create", "shop"]):
                assert "is not fenced" in get_refusal(cluster, *command)
        wait_until(lambda: cluster.run("db", "undrop", first_name, check=False).returncode == 0)
        with pytest.raises(psycopg.OperationalError):
            session.execute("INSERT INTO t VALUES (2)")


def test_an_agent_frees_the_name_of_a_dropped_database_without_a_quorum(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    first_name = "shop." + cluster.get_database_status("shop")["id"]
    cluster.run("db", "drop", "shop")
    create_with_row(cluster, "shop", 2)
    with pause_storage_nodes(cluster, 3):
        cluster.run("db", "drop", "shop")
        assert "the change is saved" in cluster.run("db", "undrop", first_name, check=False).stderr
    assert query_value(url, "TABLE t") == 1


def test_a_login_that_spans_a_rename_fails(cluster):
    def poll_login(status):
        poller = select.poll()
        poller.register(login.socket, select.POLLIN if status == PollingStatus.READING else select.POLLOUT)
        assert poller.poll(30_000)
        return login.connect_poll()

    name, new_name = cluster.make_database_name(), cluster.make_database_name()
    url = cluster.create_database(name)
    run_psql(url, "CREATE USER app PASSWORD 'secret'")
    conninfo = make_conninfo(url, user="app", password="secret", sslmode="disable", gssencmode="disable")
    login = psycopg.pq.PGconn.connect_start(conninfo.encode())
    status = PollingStatus.WRITING
    while status == PollingStatus.WRITING:
        status = poll_login(status)
    status = poll_login(status)  # The gateway has found the database, and awaits the proof.
    cluster.run("db", "rename", name, new_name)
    while status in (PollingStatus.READING, PollingStatus.WRITING):
        status = poll_login(status)
    assert b"renamed during the login" in login.error_message
    login.finish()
    cluster.drop_database(new_name)
