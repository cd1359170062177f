"""Sessions that have moved as copies, and whose gateway is late to resume them."""

import contextlib
import os
import signal
import threading

import psycopg
import pytest
from control_plane_support import is_stopped, move_database, start_nodes, stop_nodes
from fault_support import FaultShim, proxy_compute_links
from test_handover import TOKEN_PREFIX, get_value
from test_moves_from_copies import count_moved_sessions

from support.cluster import wait_until

ACTIVITY_QUERY = """SELECT pid, usename, usesysid, application_name, backend_start, state, wait_event
                    FROM pg_stat_activity WHERE application_name LIKE 'late%' ORDER BY pid"""


class LateGateway:
    """gateway-1 has the sessions of `connect`, and stops at the end of the next handover."""

    def __init__(self, stack, cluster, directory):
        self.stack, self.cluster = stack, cluster
        self.url = cluster.create_database("a")
        self.app_url = "postgresql://app:secret@" + self.url.split("@")[1]
        stop_nodes(cluster, "gateway-2")
        self.proxy = stack.enter_context(proxy_compute_links(cluster, "a", FaultShim(directory)))
        self.pid = cluster.get_node("gateway-1")["pid"]
        stack.callback(self.resume)

    def connect(self, url, **options):
        connection = psycopg.connect(url, autocommit=True, sslmode="disable", **options)
        return self.stack.enter_context(contextlib.closing(connection))

    def connect_to_other_gateway(self, url):
        """Both gateways listen on one port, so a login that reaches the stopped one times out."""

        def try_connect():
            with contextlib.suppress(psycopg.errors.ConnectionTimeout):
                return self.connect(url, connect_timeout=2)

        return wait_until(try_connect, timeout_seconds=50)

    def stop_after_handover(self):
        start_nodes(self.cluster, "gateway-2")
        has_token = threading.Event()

        def stop_gateway():
            if has_token.is_set():
                self.proxy.on_client_close = None
                os.kill(self.pid, signal.SIGSTOP)
                wait_until(lambda: is_stopped(self.pid))

        self.proxy.on_reply = lambda data: TOKEN_PREFIX in data and has_token.set()
        self.proxy.on_client_close = stop_gateway

    def resume(self):
        os.kill(self.pid, signal.SIGCONT)


@pytest.fixture
def gateway(start_cluster, tmp_path):
    with contextlib.ExitStack() as stack:
        yield LateGateway(stack, start_cluster("--gateways", "2", "--compute-hosts", "2"), tmp_path)


def test_awaited_sessions_are_listed_counted_and_terminated(gateway):
    owner = gateway.connect(gateway.url, application_name="late owner")
    owner.execute("CREATE USER app PASSWORD 'secret' CONNECTION LIMIT 2")
    kept, revoked = (gateway.connect(gateway.app_url, application_name="late app") for _ in range(2))
    revoked.execute("SET application_name = 'late revoked'")
    expected_rows = [(*row[:-2], "idle", "ClientRead") for row in owner.execute(ACTIVITY_QUERY)]
    gateway.stop_after_handover()
    move_database(gateway.cluster, "a")
    assert count_moved_sessions(gateway.cluster, "a") == (0, 3)

    observer = gateway.connect_to_other_gateway(gateway.url)
    assert observer.execute(ACTIVITY_QUERY).fetchall() == expected_rows
    assert "late revoked" in gateway.cluster.run("db", "sessions", "a").stdout
    with pytest.raises(psycopg.OperationalError, match="too many connections for role"):
        gateway.connect_to_other_gateway(gateway.app_url)
    termination = """SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                     WHERE application_name = 'late revoked'"""
    assert observer.execute(termination).fetchall() == [(True,)]
    expected_rows = [row for row in expected_rows if row[3] != "late revoked"]
    move_database(gateway.cluster, "a")
    assert observer.execute(ACTIVITY_QUERY).fetchall() == expected_rows

    gateway.resume()
    with pytest.raises(psycopg.OperationalError):
        revoked.execute("SELECT 1")
    assert get_value(kept, "SELECT current_user") == "app"
    wait_until(lambda: len(observer.execute(ACTIVITY_QUERY).fetchall()) == len(expected_rows))
    # A resumed session counts once.
    gateway.connect(gateway.app_url)
    with pytest.raises(psycopg.OperationalError, match="too many connections for role"):
        gateway.connect(gateway.app_url)


def test_awaited_sessions_survive_a_rename_and_a_second_move(gateway):
    session = gateway.connect(gateway.url)
    session.execute("CREATE SEQUENCE s; SELECT nextval('s'); SET app.id = 5")
    gateway.stop_after_handover()
    move_database(gateway.cluster, "a")
    gateway.cluster.run("db", "rename", "a", "b")
    move_database(gateway.cluster, "b")
    assert count_moved_sessions(gateway.cluster, "b") == (0, 1)
    gateway.resume()
    query = "SELECT current_database(), current_setting('app.id'), currval('s')"
    assert session.execute(query).fetchone() == ("b", "5", 1)
