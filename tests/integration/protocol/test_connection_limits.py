"""CONNECTION LIMIT of roles and databases, and the sessions that each limit reserves for the owner."""

import contextlib
import os
import signal
import socket
import struct
from pathlib import Path

import psycopg
import pytest
from control_plane_support import start_nodes, stop_nodes
from test_application_gateway import ApplicationGateway, get_connection_error

from support.clients import run_client
from support.cluster import wait_until


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def make_role_url(url, role="app"):
    return f"postgresql://{role}:secret@" + url.split("@")[1]


def connect_until_refused(stack, url, expected_message):
    sessions = []
    with pytest.raises(psycopg.OperationalError, match=expected_message):
        for _ in range(100):
            sessions.append(stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True))))
    return sessions


def test_the_owner_ends_the_sessions_of_a_role_that_fills_the_gateway(start_cluster, stack):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--max-connections=27")
    url = cluster.create_database("shop")
    stack.enter_context(psycopg.connect(url, autocommit=True)).execute("CREATE USER app PASSWORD 'secret'")
    role_sessions = connect_until_refused(stack, make_role_url(url), "too many connections")
    owner_sessions = connect_until_refused(stack, url, "too many connections")
    assert (len(role_sessions), len(owner_sessions)) == (20, 3)
    owner_sessions[0].execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'app'")
    wait_until(lambda: not get_connection_error(make_role_url(url)))


def test_other_tenants_leave_each_owner_a_connection(start_cluster, stack):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--max-connections=40")
    urls = [cluster.create_database(f"tenant{index}") for index in range(5)]
    for url in urls:
        for application_name in "shop", "psql":
            sessions = connect_until_refused(stack, f"{url}?application_name={application_name}", "too many")
            assert sessions or application_name == "psql"


def test_the_limit_of_a_role_follows_its_logins(database_url, connection, stack):
    connection.execute("CREATE ROLE clerk")
    connection.execute("CREATE USER app PASSWORD 'secret' CONNECTION LIMIT 2 IN ROLE clerk")
    assert connection.execute("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'app'").fetchone() == (2,)
    first, second = connect_until_refused(stack, make_role_url(database_url), 'connections for role "app"')
    first.execute("SET ROLE clerk")
    connection.execute("ALTER ROLE app RENAME TO shop")
    url = make_role_url(database_url, "shop")
    assert 'too many connections for role "shop"' in get_connection_error(url)
    first.close()
    wait_until(lambda: not get_connection_error(url))
    connection.execute("ALTER ROLE shop CONNECTION LIMIT 0")
    assert "too many connections" in get_connection_error(url)
    assert second.execute("SELECT 1").fetchone() == (1,)
    connection.execute("ALTER ROLE shop CONNECTION LIMIT -1")
    assert not get_connection_error(url)


def test_the_limit_of_a_database_leaves_a_reserve(database_name, database_url, connection, stack):
    connection.execute(f"""CREATE USER app PASSWORD 'secret';
        ALTER DATABASE {database_name} CONNECTION LIMIT 5;
        ALTER DATABASE {database_name} RESET ALL; GRANT CONNECT ON DATABASE {database_name} TO app""")
    assert "CONNECTION LIMIT = 5" in run_client("pg_dump", "--create", database_url)
    wait_until(lambda: connection.execute("SELECT FROM pg_stat_activity").rowcount == 1)
    assert len(connect_until_refused(stack, make_role_url(database_url), "connections for database")) == 4
    assert len(connect_until_refused(stack, database_url, "connections for database")) == 3


def test_the_operator_can_log_in_beside_an_application_that_uses_the_owners_url(
    database_name, database_url, connection, stack
):
    connection.execute(f"ALTER DATABASE {database_name} CONNECTION LIMIT 2")
    for application_name in "shop", "psql":
        url = psycopg.conninfo.make_conninfo(database_url, application_name=application_name)
        assert connect_until_refused(stack, url, "connections for database")


def test_an_application_gets_no_further_reserved_session_after_a_move_or_crash(start_cluster, stack):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop") + "?application_name=shop"
    sessions = [stack.enter_context(psycopg.connect(url, autocommit=True))]
    sessions[0].execute("ALTER DATABASE shop CONNECTION LIMIT 2")
    sessions += connect_until_refused(stack, url, "connections for database")
    other_host = ({"agent-1", "agent-2"} - {cluster.get_database_status("shop")["host"]}).pop()

    def is_resumed(session):
        with contextlib.suppress(psycopg.errors.TransactionResolutionUnknown):
            return session.execute("SELECT count(*) FROM pg_stat_activity").fetchone() == (5,)

    for interrupt in (lambda: cluster.run("db", "move", "shop", "--host", other_host),
                      lambda: cluster.signal_compute("shop")):
        for session in sessions:
            session.execute("RESET ALL")
        interrupt()
        for session in sessions:
            wait_until(lambda: is_resumed(session))
        assert "connections for database" in get_connection_error(url)
    assert not get_connection_error(url.replace("=shop", "=psql"))


def test_a_limit_of_zero_survives_a_restart_and_admits_the_owner(
    cluster, database_name, database_url, connection
):
    connection.execute("CREATE USER app PASSWORD 'secret'")
    connection.execute(f"ALTER DATABASE {database_name} CONNECTION LIMIT 0")
    cluster.signal_compute(database_name)
    wait_until(lambda: "connections for database" in get_connection_error(make_role_url(database_url)))
    assert not get_connection_error(database_url)


def test_invalid_and_unauthorized_limits_are_refused(database_name, connection):
    connection.execute("CREATE USER app")
    for target in ("ROLE app", f"DATABASE {database_name}"):
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="invalid connection limit: -2"):
            connection.execute(f"ALTER {target} CONNECTION LIMIT -2")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(f"SET ROLE app; ALTER {target} CONNECTION LIMIT -1")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(f"ALTER DATABASE {database_name} ALLOW_CONNECTIONS false")


def test_sessions_above_a_limit_survive_a_move_and_still_count(start_cluster, stack, tmp_path):
    cluster = start_cluster("--compute-hosts", "2")
    url = cluster.create_database("shop")
    owner = stack.enter_context(psycopg.connect(url, autocommit=True))
    owner.execute("CREATE USER app PASSWORD 'secret' CONNECTION LIMIT 3")
    role_url = make_role_url(url)
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as local_url:
        sessions = [stack.enter_context(psycopg.connect(role_url, autocommit=True))]
        sessions += connect_until_refused(stack, local_url, "too many connections for role")
        owner.execute("ALTER ROLE app CONNECTION LIMIT 1")
        old_host = cluster.get_database_status("shop")["host"]
        [new_host] = {node["name"] for node in cluster.get_nodes("agent")} - {old_host}
        cluster.run("db", "move", "shop", "--host", new_host)
        assert [session.execute("SELECT 1").fetchone() for session in sessions] == [(1,)] * 3
        owner.execute("ALTER ROLE app CONNECTION LIMIT 4")
        assert len(connect_until_refused(stack, local_url, "too many connections for role")) == 1


def test_cancel_requests_for_a_silent_gateway_take_a_bounded_number_of_mappings(start_cluster, stack):
    request_count = 600
    cluster = start_cluster("--gateways", "2")
    url = cluster.create_database("shop")
    stop_nodes(cluster, "gateway-2")
    session = stack.enter_context(psycopg.connect(url))
    start_nodes(cluster, "gateway-2")
    # A draining gateway keeps its session, and leaves new connections to the other one.
    silent_pid, pid = (cluster.get_node(name)["pid"] for name in ("gateway-1", "gateway-2"))
    descriptors = set(os.listdir(f"/proc/{silent_pid}/fd"))
    os.kill(silent_pid, signal.SIGUSR1)
    wait_until(lambda: descriptors - set(os.listdir(f"/proc/{silent_pid}/fd")))
    os.kill(silent_pid, signal.SIGSTOP)
    stack.callback(os.kill, silent_pid, signal.SIGCONT)
    mappings_path = Path(f"/proc/{pid}/maps")
    initial_count = mappings_path.read_text().count("\n")
    for _ in range(request_count):
        sender = stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), timeout=30))
        sender.sendall(struct.pack("!IHHII", 16, 1234, 5678, session.info.backend_pid, 0))
    assert not get_connection_error(url)
    assert mappings_path.read_text().count("\n") - initial_count < request_count
    assert sender.recv(1) == b""
