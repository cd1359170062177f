"""Open sessions outlive the password, name or user of their login, which then opens no further session."""

import base64
import contextlib
import fcntl
import hmac
import select
import signal
import socket
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import create_with_row, move_database, query_value, start_nodes, stop_nodes
from fault_support import FaultShim, Proxy
from psycopg.conninfo import make_conninfo
from psycopg.pq import PollingStatus
from test_application_gateway import LINK_REQUEST, ApplicationGateway, get_connection_error

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


def reload_url(gateway, url):
    gateway.urls_path.write_text(url)
    gateway.process.send_signal(signal.SIGHUP)
    wait_until(lambda: not get_connection_error(gateway.make_local_url(url)))
    return gateway.make_local_url(url)


def get_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.mark.parametrize("change", [["password", "a"], ["rename", "a", "b"]], ids=["password", "rename"])
def test_an_application_gateway_with_an_outdated_url_keeps_its_sessions(two_hosts, tmp_path, change):
    url = two_hosts.create_database("a")
    gateway = ApplicationGateway(two_hosts, tmp_path / "urls")
    with gateway.serve(url) as local_url, psycopg.connect(local_url, autocommit=True) as session:
        session.execute("SELECT pg_advisory_lock(1)")
        output = two_hosts.run("db", *change).stdout.strip()
        assert get_connection_error(local_url)
        for _ in range(2):
            move_database(two_hosts, change[-1])
            assert get_value(session, "SELECT pg_backend_pid()") == session.info.backend_pid
            assert "the gateway cannot log in" in get_connection_error(local_url)
        new_url = reload_url(gateway, output if change[0] == "password" else url.replace("/a", "/b"))
        assert query_value(new_url, "SELECT pg_try_advisory_lock(1)") is False
        move_database(two_hosts, change[-1])
        assert get_value(session, "SELECT pg_advisory_unlock(1)") is True


def test_sessions_keep_their_user_and_database_when_the_url_changes(two_hosts, tmp_path):
    url = create_with_row(two_hosts, "a")
    gateway = ApplicationGateway(two_hosts, tmp_path / "urls")
    with gateway.serve(url) as local_url, contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(psycopg.connect(local_url, autocommit=True))]
        sessions[0].execute("CREATE USER app PASSWORD 'secret'")
        role_url = reload_url(gateway, "postgresql://app:secret@" + url.split("@")[1])
        sessions.append(stack.enter_context(psycopg.connect(role_url, autocommit=True)))
        two_hosts.run("db", "rename", "a", "b")
        assert "still has 2 of the sessions" in two_hosts.run("db", "create", "a", check=False).stderr
        other_url = reload_url(gateway, two_hosts.create_database("c"))
        sessions.append(stack.enter_context(psycopg.connect(other_url, autocommit=True)))
        for name in "cb":
            move_database(two_hosts, name)
        identities = [get_value(session, "SELECT current_user || current_database()") for session in sessions]
        assert identities == ["tuskerb", "appb", "tuskerc"]
        assert query_value(other_url, "SELECT current_database()") == "c"


def test_sessions_follow_a_move_after_the_url_has_changed_to_another_cluster(
    two_hosts, cluster, database_name, database_url, tmp_path
):
    gateway = ApplicationGateway(two_hosts, tmp_path / "urls")
    url = create_with_row(two_hosts, database_name)
    with gateway.serve(url) as local_url, psycopg.connect(local_url, autocommit=True) as session:
        gateway.cluster = cluster
        new_url = reload_url(gateway, database_url)
        for _ in range(2):
            move_database(two_hosts, database_name)
            assert get_value(session, "TABLE t") == 1
            assert query_value(new_url, "SELECT to_regclass('t')") is None


def test_a_resumption_login_needs_the_signature_of_a_session(database_url):
    claim = "--tusker-resume=" + base64.b64encode(bytes(4)).decode()
    assert "password authentication failed" in get_connection_error(database_url, options=claim)
    assert "malformed" in get_connection_error(database_url, options="--tusker-resume=x")


def test_a_gateway_without_controller_and_agent_refuses_a_replaced_password(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "shop")
    config_path = cluster.data_directory / "nodes/gateway-1/config.toml"
    [address] = tomllib.loads(config_path.read_text())["controller"]
    shim = FaultShim(tmp_path)
    with Proxy(address) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "gateway-1")
        with psycopg.connect(old_url) as session:
            proxy.is_open.clear()
            cluster.signal_node("agent-1")
            cluster.run("db", "password", "shop")
            assert "password has changed" in get_connection_error(old_url)
            assert get_value(session, "SELECT id FROM t") == 1


def redeem_ticket(url):
    """Returns a socket that the compute takes for the link of an application gateway."""
    with psycopg.connect(url, options=LINK_REQUEST, sslmode="disable") as login:
        ticket = base64.b64decode(login.info.parameter_status("tusker_link_ticket"))
    link = socket.create_connection(ticket[55:55 + ticket[54]].decode().split(":"), timeout=60)
    hello = b"TSKR\1\0\2\0" + bytes(16)
    link.sendall(b"A" + ticket[5:21] + hello)
    server_hello = link.recv(len(hello), socket.MSG_WAITALL)
    link.sendall(hmac.digest(ticket[22:54], b"client" + hello + server_hello, "sha256"))
    assert len(link.recv(32, socket.MSG_WAITALL)) == 32
    with link:  # psycopg needs a descriptor below 1,024.
        return socket.socket(fileno=fcntl.fcntl(link, fcntl.F_DUPFD_CLOEXEC, 1024))


def test_a_role_that_holds_every_link_locks_out_no_other(cluster, database_url, connection, tmp_path):
    connection.execute("CREATE USER app PASSWORD 'secret'")
    role_url = "postgresql://app:secret@" + database_url.split("@")[1]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        for link in executor.map(redeem_ticket, [role_url] * 1024):
            stack.enter_context(link)
        assert "1024 application gateways" in get_connection_error(role_url, options=LINK_REQUEST)
        stack.enter_context(redeem_ticket(database_url))
        assert "1024 application gateways" in get_connection_error(role_url, options=LINK_REQUEST)
        with ApplicationGateway(cluster, tmp_path / "urls").serve(database_url) as url:
            assert query_value(url, "SELECT 1") == 1


@pytest.mark.parametrize("change", ["PASSWORD 'new'", "VALID UNTIL '2001-01-01'"])
def test_an_application_gateway_refuses_a_replaced_password_of_a_role(
    cluster, connection, database_url, tmp_path, change
):
    connection.execute("CREATE USER app PASSWORD 'old'")
    role_url = "postgresql://app:old@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url:
        connection.execute("ALTER USER app PASSWORD 'old'")
        with psycopg.connect(url) as session:
            connection.execute(f"ALTER USER app {change}")
            assert get_connection_error(url)
            assert get_value(session, "SELECT current_user") == "app"


@pytest.mark.parametrize("is_password_replaced", [True, False])
def test_a_login_that_spans_a_reload_needs_the_current_password(
    cluster, database_name, database_url, tmp_path, is_password_replaced
):
    def poll_login(status):
        is_reading = status == PollingStatus.READING
        poller = select.poll()
        poller.register(login.socket, select.POLLIN if is_reading else select.POLLOUT)
        assert poller.poll(30_000)
        return login.connect_poll()

    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url) as url:
        conninfo = make_conninfo(url, sslmode="disable", gssencmode="disable", channel_binding="disable")
        login = psycopg.pq.PGconn.connect_start(conninfo.encode())
        status = PollingStatus.WRITING
        while status == PollingStatus.WRITING:
            status = poll_login(status)
        status = poll_login(status)  # The gateway has chosen the verifier, and awaits the proof.
        new_url = database_url
        if is_password_replaced:
            new_url = cluster.run("db", "password", database_name).stdout.strip()
        gateway.urls_path.write_text(new_url + "\n" + new_url.replace(f"/{database_name}", "/marker"))
        gateway.process.send_signal(signal.SIGHUP)
        wait_until(lambda: "does not exist" not in get_connection_error(url, dbname="marker", password="x"))
        while status in (PollingStatus.READING, PollingStatus.WRITING):
            status = poll_login(status)
        assert (status == PollingStatus.OK) != is_password_replaced, login.error_message
        login.finish()


def test_a_gateway_without_a_controller_does_not_deny_that_a_database_exists(start_cluster):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "old")
    wait_until(lambda: list(cluster.data_directory.glob("nodes/gateway-1/**/routes")))
    stop_nodes(cluster, "gateway-1")
    url = cluster.create_database("new")
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "gateway-1")
    wait_until(lambda: "FATAL" in get_connection_error(url))
    assert "reaches no controller" in get_connection_error(url)
    start_nodes(cluster, "controller-1")
    wait_until(lambda: not get_connection_error(url))
    assert "does not exist" in get_connection_error(url, dbname="absent")


def test_a_gateway_that_was_just_cut_off_does_not_deny_that_a_database_exists(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("old")
    config_path = cluster.data_directory / "nodes/gateway-1/config.toml"
    [address] = tomllib.loads(config_path.read_text())["controller"]
    shim = FaultShim(tmp_path)
    with Proxy(address) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "gateway-1")
        wait_until(lambda: "does not exist" in get_connection_error(url, dbname="new"))
        proxy.is_open.clear()
        # The gateway cannot know whether the database has been created since its last heartbeat.
        assert "reaches no controller" in get_connection_error(url, dbname="new")
        new_url = cluster.create_database("new")
        proxy.is_open.set()
        wait_until(lambda: "reaches no controller" not in get_connection_error(new_url))
        assert query_value(new_url, "SELECT current_database()") == "new"


def test_a_replaced_password_is_refused_by_a_gateway_that_follows_a_move(two_hosts, tmp_path):
    old_url = create_with_row(two_hosts, "shop")
    config_path = two_hosts.data_directory / "nodes/gateway-1/config.toml"
    [address] = tomllib.loads(config_path.read_text())["controller"]
    shim = FaultShim(tmp_path)
    with Proxy(address) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(two_hosts, "gateway-1")
        assert query_value(old_url, "SELECT id FROM t") == 1
        proxy.is_open.clear()
        new_url = two_hosts.run("db", "password", "shop").stdout.strip()
        move_database(two_hosts, "shop")
        assert "password has changed" in get_connection_error(old_url)
        assert query_value(new_url, "SELECT id FROM t") == 1
