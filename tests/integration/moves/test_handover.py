"""A handover carries every session, whatever its size and whichever gateway is late, or is called off."""

import contextlib
import os
import signal
import socket
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (
    create_with_row,
    get_other_host,
    move_database,
    start_nodes,
    stop_nodes,
)
from fault_support import LINK_PAUSE_RECORD, FaultShim, Proxy, proxy_compute_links
from test_application_gateway import ApplicationGateway
from wire_client import FLUSH, SYNC, WireClient, make_bind, make_execute, make_parse

from support.cluster import wait_until

TOKEN_PREFIX = b"\xff" * 4  # See src/compute/detached_sessions.cc.


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


@pytest.fixture
def connect():
    with contextlib.ExitStack() as stack:
        yield lambda url: stack.enter_context(psycopg.connect(url, autocommit=True, sslmode="disable"))


def get_value(connection, query):
    return connection.execute(query).fetchone()[0]


def collect_payloads(connection):
    payloads = []
    connection.add_notify_handler(lambda notification: payloads.append(notification.payload))
    return payloads


def reset_connection(connection):
    """Closes its socket with a reset, and without a Terminate message."""
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate, open(os.devnull, "w") as null_file:
        duplicate.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        os.dup2(null_file.fileno(), connection.fileno())
    connection.close()


def start_move(cluster, name):
    command = cluster.make_command("db", "move", name, "--host", get_other_host(cluster, name))
    return subprocess.Popen(command, stderr=subprocess.PIPE, text=True)


def test_a_late_gateways_session_keeps_its_lock_and_channel_through_two_moves(two_hosts, connect, tmp_path):
    url = create_with_row(two_hosts, "a")
    gateway = ApplicationGateway(two_hosts, tmp_path / "urls")
    with Proxy(f"127.0.0.1:{two_hosts.port}") as login_proxy:
        proxied_url = url.replace(f":{two_hosts.port}/", f":{login_proxy.port}/")
        gateway.make_local_url = lambda _: url.replace(f":{two_hosts.port}/", f":{gateway.port}/")
        with gateway.serve(proxied_url) as local_url:
            holder, other = connect(local_url), connect(url)
            payloads = collect_payloads(holder)
            holder.execute("LISTEN sales; SELECT pg_advisory_lock(1)")
            login_proxy.is_open.clear()
            for payload in "12":
                move_database(two_hosts, "a")
                assert get_value(other, "SELECT pg_try_advisory_xact_lock(1)") is False
                other.execute(f"NOTIFY sales, '{payload}'")
            login_proxy.is_open.set()
            assert get_value(holder, "SELECT pg_advisory_unlock(1)") is True
            assert get_value(holder, "SELECT pg_backend_pid()") == holder.info.backend_pid
            assert payloads == ["1", "2"]


@pytest.mark.parametrize("first_held_bytes", [LINK_PAUSE_RECORD, TOKEN_PREFIX], ids=["pause", "token"])
def test_a_gateway_that_stops_during_a_handover_calls_it_off(
    start_cluster, connect, tmp_path, first_held_bytes
):
    cluster, shim = start_cluster("--gateways", "2", "--compute-hosts", "2"), FaultShim(tmp_path)
    url = create_with_row(cluster, "a")
    old_host = cluster.get_database_status("a")["host"]
    stop_nodes(cluster, "gateway-2")
    with proxy_compute_links(cluster, "a", shim) as proxy:
        stalled = connect(url)
        stalled.execute("CREATE TEMP TABLE own AS SELECT 5 AS id; SELECT pg_advisory_lock(1)")
        start_nodes(cluster, "gateway-2")

        def connect_to_other_gateway():
            connection = connect(url)
            return connection if connection.info.backend_pid >> 22 != stalled.info.backend_pid >> 22 else None

        other = wait_until(connect_to_other_gateway)
        proxy.on_reply = lambda data: first_held_bytes in data and proxy.is_open.clear()
        with start_move(cluster, "a") as move:
            try:
                wait_until(lambda: not proxy.is_open.is_set() or move.poll() is not None)
                assert move.poll() is None, move.stderr.read() + cluster.run("db", "logs", "a").stdout
                assert get_value(other, "SELECT pg_try_advisory_xact_lock(1)") is False
                assert cluster.get_database_status("a")["host"] == old_host
            finally:
                proxy.on_reply = None
                proxy.is_open.set()
            errors = move.stderr.read()
        assert move.returncode == 0 and cluster.get_database_status("a")["host"] != old_host, errors
        assert stalled.execute("SELECT id, pg_advisory_unlock(1) FROM own").fetchone() == (5, True)


def test_a_client_that_is_reset_before_its_token_arrives_releases_its_lock(two_hosts, connect, tmp_path):
    url = create_with_row(two_hosts, "a")
    with proxy_compute_links(two_hosts, "a", FaultShim(tmp_path)) as proxy:
        observer, holder = connect(url), connect(url)
        holder.execute("SELECT pg_advisory_lock(1)")

        def reset_holder_at_token(data):
            if TOKEN_PREFIX in data:
                proxy.on_reply = None
                reset_connection(holder)
                time.sleep(0.2)  # The gateway sees the reset first.

        proxy.on_reply = reset_holder_at_token
        move_database(two_hosts, "a")
        assert proxy.on_reply is None
        wait_until(lambda: get_value(observer, "SELECT pg_try_advisory_lock(1)"), timeout_seconds=20)


def test_a_gateway_that_crashes_in_a_handover_releases_its_locks_when_it_is_back(
    two_hosts, connect, tmp_path
):
    url = create_with_row(two_hosts, "a")
    with proxy_compute_links(two_hosts, "a", FaultShim(tmp_path)) as proxy:
        connect(url).execute("SELECT pg_advisory_lock(1)")
        gateway_pid, has_token = two_hosts.get_node("gateway-1")["pid"], threading.Event()

        def kill_gateway_at_token(data):
            if TOKEN_PREFIX in data:
                proxy.on_reply = None
                os.kill(gateway_pid, signal.SIGKILL)
                has_token.set()

        proxy.on_reply = kill_gateway_at_token
        move_database(two_hosts, "a")
        assert has_token.is_set()
        stop_nodes(two_hosts, "gateway-1")
        start_nodes(two_hosts, "gateway-1")
        observer = connect(url)
        # The sessions of a gateway that does not return end after 60 s.
        wait_until(lambda: get_value(observer, "SELECT pg_try_advisory_lock(1)"), timeout_seconds=20)


def test_state_beyond_a_links_message_size_is_carried(two_hosts, connect):
    url, neighbor = two_hosts.create_database("a"), connect(two_hosts.create_database("b"))
    parameter_bytes = 70 << 20
    with contextlib.closing(WireClient(url)) as uploader:
        uploader.exchange(make_parse("", "SELECT length($1::text)") + SYNC)
        request = make_bind("", "", [b"x" * parameter_bytes]) + make_execute("") + SYNC
        uploader.send(request[:-100])
        monitor, query = connect(url), "SELECT used_bytes FROM tusker_memory WHERE consumer = 'links'"
        wait_until(lambda: get_value(monitor, query) > parameter_bytes)
        move_database(two_hosts, "a")
        assert uploader.exchange(request[-100:]) == f"2 D({parameter_bytes}) C(SELECT 1) Z(I)"
    assert get_value(neighbor, "SELECT 1") == 1


def test_shared_statements_and_notifications_stay_shared(two_hosts, connect):
    url = two_hosts.create_database("a", max_units=1)
    sender, listeners = connect(url), [connect(url) for _ in range(30)]
    payloads = [collect_payloads(listener) for listener in listeners]
    for listener in listeners:
        listener.execute("LISTEN events")
        for index in range(100):
            listener.pgconn.prepare(b"s%d" % index, b"SELECT %d -- %s" % (index, b"x" * 2000))
    # Far more than the sockets hold, so that the compute keeps most of it.
    for batch in range(8):
        sender.execute(f"SELECT pg_notify('events', {batch} || ':' || n || repeat('p', 7000)) "
                       "FROM generate_series(1, 140) n")
    move_database(two_hosts, "a")
    assert get_value(sender, "SELECT used_bytes FROM tusker_memory WHERE consumer = 'sessions'") < 16 << 20
    expected = [f"{batch}:{n}" + "p" * 7000 for batch in range(8) for n in range(1, 141)]
    for listener, received in zip(listeners, payloads):
        wait_until(lambda: listener.execute("SELECT 1") and len(received) >= len(expected))
        assert received == expected
        assert listener.pgconn.exec_prepared(b"s99", []).get_value(0, 0) == b"99"


def test_statements_stay_shared_after_their_columns_have_changed(two_hosts, connect):
    url = create_with_row(two_hosts, "a")
    owner, sessions = connect(url), [connect(url) for _ in range(50)]
    for session in sessions:
        for index in range(40):
            session.pgconn.prepare(b"s%d" % index, b"SELECT *, %d FROM t -- %s" % (index, b"x" * 4000))
    owner.execute("ALTER TABLE t ADD COLUMN extra int")
    move_database(two_hosts, "a")
    query = "SELECT sum(used_bytes) FROM tusker_memory WHERE consumer IN ('sessions', 'plans')"
    assert get_value(owner, query) < 4 << 20
    assert b"must not change result type" in sessions[0].pgconn.exec_prepared(b"s0", []).error_message
    owner.execute("ALTER TABLE t DROP COLUMN extra")
    for session in sessions:
        assert session.pgconn.exec_prepared(b"s39", []).get_value(0, 1) == b"39"


def test_a_move_keeps_the_size_of_a_delayed_shrink(two_hosts, connect):
    session = connect(two_hosts.create_database("a", min_units=8, max_units=8))
    for index in range(50):
        session.pgconn.prepare(b"s%d" % index, b"SELECT %d -- %s" % (index, b"x" * (1 << 20)))
    two_hosts.resize_database("a", 1, 1, wait=False)
    wait_until(lambda: two_hosts.get_database_status("a")["resize_state"] == "delayed")
    move_database(two_hosts, "a")
    assert session.pgconn.exec_prepared(b"s49", []).get_value(0, 0) == b"49"
    session.execute("DEALLOCATE ALL")
    wait_until(lambda: two_hosts.get_database_status("a")["units"] == 1)


def test_a_move_to_a_host_without_room_for_the_sessions_is_refused(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "6")
    session = connect(cluster.create_database("a"))
    host = get_other_host(cluster, "a")
    cluster.create_database("b")
    cluster.run("db", "move", "b", "--host", host)
    cluster.resize_database("b", 5, 5)
    for index in range(45):
        session.pgconn.prepare(b"s%d" % index, b"SELECT %d -- %s" % (index, b"x" * (1 << 20)))
    result = cluster.run("db", "move", "a", "--host", host, check=False)
    assert result.returncode == 1 and "its budget is 6" in result.stderr
    assert session.pgconn.exec_prepared(b"s44", []).get_value(0, 0) == b"44"


def test_a_handover_without_a_quorum_waits_and_notifies_only_of_saved_commits(two_hosts, connect):
    url = create_with_row(two_hosts, "a")
    listener, sender = connect(url), connect(url)
    payloads = collect_payloads(listener)
    listener.execute("LISTEN paid; SELECT count(*) FROM t")
    stopped_names = ["storage-1", "storage-3", "storage-5"]
    stop_nodes(two_hosts, *stopped_names)
    sender.pgconn.send_query(b"INSERT INTO t VALUES (2); NOTIFY paid, '2'")
    sender.close()
    command = two_hosts.make_command("db", "rename", "a", "b")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as rename:
        rename.stderr.readline()  # It waits or has ended.
        assert get_value(listener, "SELECT count(*) FROM t") == 1 and not payloads
        start_nodes(two_hosts, *stopped_names)
    assert rename.returncode == 0
    wait_until(lambda: get_value(listener, "SELECT current_database()") == "b")
    wait_until(lambda: get_value(listener, "SELECT count(*) FROM t") == 1 + len(payloads))


def test_clients_that_take_turns_on_a_session_lock_do_not_block_a_move(two_hosts, connect):
    url, has_moved = two_hosts.create_database("a"), threading.Event()

    def take_turns(connection):
        while not has_moved.is_set():
            connection.execute("SELECT pg_advisory_lock(1)")
            connection.execute("SELECT pg_sleep(0.005)")
            assert get_value(connection, "SELECT pg_advisory_unlock(1)")

    with ThreadPoolExecutor(6) as executor:
        clients = [executor.submit(take_turns, connect(url)) for _ in range(6)]
        try:
            two_hosts.run("db", "move", "a", "--host", get_other_host(two_hosts, "a"), timeout=60)
        finally:
            has_moved.set()
        for client in clients:
            client.result()


def test_a_session_that_only_prepares_or_flushes_does_not_block_a_move(two_hosts):
    url = two_hosts.create_database("a")
    with contextlib.closing(WireClient(url)) as preparer, contextlib.closing(WireClient(url)) as flusher:
        assert preparer.exchange(make_parse("s", "SELECT 7") + FLUSH, "1") == "1"
        assert flusher.exchange(SYNC + FLUSH) == "Z(I)"
        two_hosts.run("db", "move", "a", "--host", get_other_host(two_hosts, "a"), timeout=60)
        assert preparer.exchange(make_bind("", "s") + make_execute("") + SYNC) == "2 D(7) C(SELECT 1) Z(I)"
        assert flusher.exchange(SYNC) == "Z(I)"
