"""Gateways: a shared port, TLS, the limit of connections, and clients that vanish."""

import contextlib
import ctypes
import os
import signal
import socket
import ssl
import struct
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import is_stopped

from support.cluster import wait_until
from wire_client import WireClient, make_message, make_query

# With two gateways, the chance that the kernel assigns none of these to a given one is 2^-30.
CONNECTION_COUNT = 30
SSL_REQUEST = struct.pack("!ii", 8, 80877103)


def open_sessions(url):
    for _ in range(CONNECTION_COUNT):
        with psycopg.connect(url, connect_timeout=60) as connection:
            assert connection.execute("SELECT 1").fetchone() == (1,)


def test_other_gateways_serve_the_share_of_a_paused_stopped_or_draining_one(start_cluster):
    cluster = start_cluster("--gateways", "2")
    url = cluster.create_database("a")
    cluster.signal_node("gateway-1", signal.SIGSTOP)
    try:
        open_sessions(url)
    finally:
        cluster.signal_node("gateway-1", signal.SIGCONT)

    cluster.run("node", "stop", "gateway-2")
    open_sessions(url)
    cluster.run("node", "start", "gateway-2")

    old_pid = cluster.get_node("gateway-1")["pid"]
    cluster.signal_node("gateway-1", signal.SIGUSR1)
    wait_until(lambda: cluster.get_node("gateway-1")["pid"] != old_pid)
    open_sessions(url)


def make_client_hello():
    output = ssl.MemoryBIO()
    try:
        client = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), output, server_hostname="localhost")
        client.do_handshake()
    except ssl.SSLWantReadError:
        pass
    return output.read()


def test_abandoned_and_malformed_tls_handshakes_leave_the_gateways_serving(cluster, database_url):
    address = urllib.parse.urlparse(database_url)
    hello = make_client_hello()
    gateway_pids = [node["pid"] for node in cluster.get_nodes("gateway")]
    with psycopg.connect(database_url, sslmode="require") as connection:
        for payload in [hello, hello[:40], hello + b"\x17\x03\x03\0\1x", b"not a TLS record"] * 20:
            with socket.create_connection((address.hostname, address.port), timeout=60) as client:
                client.sendall(SSL_REQUEST)
                assert client.recv(1) == b"S"
                # A reset reaches the gateway while the handshake's thread has the connection.
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                client.sendall(payload)
        assert connection.execute("SELECT 1").fetchone() == (1,)
    open_sessions(database_url + "?sslmode=require")
    assert [node["pid"] for node in cluster.get_nodes("gateway")] == gateway_pids


def make_tls_context(protocols):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols(protocols)
    return context


def test_direct_tls_requires_alpn_and_offers_channel_binding(cluster, database_name):
    for protocols in ([], ["h2"]):
        with socket.create_connection(("127.0.0.1", cluster.port), timeout=60) as plain:
            with pytest.raises(ssl.SSLError, match="no application protocol"):
                make_tls_context(protocols).wrap_socket(plain)
    plain = socket.create_connection(("127.0.0.1", cluster.port), timeout=60)
    with make_tls_context(["h2", "postgresql"]).wrap_socket(plain) as client:
        assert client.selected_alpn_protocol() == "postgresql"
        client.sendall(make_message(b"", f"\0\3\0\0user\0tusker\0database\0{database_name}\0\0".encode()))
        assert client.recv(1000).endswith(b"SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0")
        # "y" claims that the server made no such offer.
        client.sendall(make_message(b"p", b"SCRAM-SHA-256\0\0\0\0\x09y,,n=,r=a"))
        assert b"C08P01" in client.recv(1000)


def relay_with_another_certificate(listener, cluster):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.data_directory / "etcd.crt", cluster.data_directory / "etcd.key")
    with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", cluster.port)) as server:
        server.sendall(client.recv(len(SSL_REQUEST)))
        client.sendall(server.recv(1))
        with context.wrap_socket(client, server_side=True) as front:
            with make_tls_context([]).wrap_socket(server) as back:
                for _ in ("startup packet", "first SCRAM message", "final SCRAM message"):
                    back.sendall(front.recv(1000))
                    front.sendall(back.recv(1000))


def test_channel_binding_accepts_the_gateway_and_detects_a_relay(cluster, database_url):
    with psycopg.connect(database_url, channel_binding="require") as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        relay = executor.submit(relay_with_another_certificate, listener, cluster)
        with pytest.raises(psycopg.OperationalError, match="channel binding does not match"):
            psycopg.connect(
                database_url, port=listener.getsockname()[1], sslmode="require", channel_binding="require"
            )
        relay.result()


def test_neither_one_database_nor_unauthenticated_sockets_fill_a_gateway(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--max-connections=27")
    busy_url, other_url = cluster.create_database("busy"), cluster.create_database("other")
    with contextlib.ExitStack() as stack:
        silent_sockets = [
            stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), timeout=30))
            for _ in range(400)
        ]
        sessions = [stack.enter_context(psycopg.connect(busy_url)) for _ in range(24)]
        assert silent_sockets[0].recv(1) == b""
        with pytest.raises(psycopg.OperationalError, match="too many connections: the database has 24"):
            psycopg.connect(busy_url)
        for url, session_count in (other_url, 2), (cluster.create_database("third"), 1):
            for _ in range(session_count):
                assert stack.enter_context(psycopg.connect(url)).execute("SELECT 1").fetchone() == (1,)
            with pytest.raises(psycopg.OperationalError, match="too many connections"):
                psycopg.connect(url)
        for session in sessions[1:]:
            session.close()
        sessions[0].autocommit = True
        wait_until(lambda: sessions[0].execute("SELECT count(*) FROM pg_stat_activity").fetchone() == (1,))
        open_sessions(busy_url)


def drop_incoming_packets(client_socket):
    """To its peer, the socket then looks like one on a machine that has lost power."""
    attach_filter_option, return_instruction = 26, 0x06
    program = ctypes.create_string_buffer(struct.pack("HBBI", return_instruction, 0, 0, 0))
    header = struct.pack("HP", 1, ctypes.addressof(program))
    client_socket.setsockopt(socket.SOL_SOCKET, attach_filter_option, header)


def test_vanished_client_loses_its_locks_and_a_stalled_one_keeps_its_session(database_url, connection):
    with contextlib.ExitStack() as stack:
        stalled, vanished = (
            stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(2)
        )
        stalled.send(make_query("SELECT repeat('x', 1000) FROM generate_series(1, 20000)"))
        vanished.exchange(make_query("SELECT pg_advisory_lock(1)"))
        drop_incoming_packets(vanished.socket)
        vanished.send(make_query("SELECT 1"))
        # Retransmissions of that query would be signs of life, so the socket gives up at once.
        vanished.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1)
        connection.execute("SET lock_timeout = '60s'")
        assert connection.execute("SELECT true FROM pg_advisory_lock(1)").fetchone() == (True,)
        assert stalled.receive().endswith("C(SELECT 20000) Z(I)")


@pytest.mark.parametrize("method", ["function", "cancel request", "timeout"])
def test_interruption_frees_the_locks_of_a_client_that_has_stopped_reading(database_url, connection, method):
    connection.execute("CREATE TABLE events AS SELECT 0 AS sold; SET lock_timeout = '30s'")
    with contextlib.closing(WireClient(database_url)) as stalled:
        timeout_ms = 1000 if method == "timeout" else 0
        stalled.exchange(make_query(f"BEGIN; UPDATE events SET sold = 1; SET statement_timeout={timeout_ms}"))
        stalled.send(make_query("SELECT repeat('x', 1000) FROM generate_series(1, 1000000)"))
        time.sleep(0.5)  # The buffers fill, and the statement pauses.
        if method == "function":
            connection.execute(f"SELECT pg_cancel_backend({stalled.process_id})")
        elif method == "cancel request":
            stalled.connection.cancel()
        assert connection.execute("UPDATE events SET sold = sold + 2 RETURNING sold").fetchone() == (2,)
        assert stalled.receive().endswith("E(57014) Z(E)")


def test_draining_gateway_serves_the_connections_that_it_has_not_yet_accepted(start_cluster):
    cluster = start_cluster("--gateways", "1")
    pid = cluster.get_node("gateway-1")["pid"]
    with contextlib.ExitStack() as stack:
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: is_stopped(pid))
        # More than it accepts at a time.
        sockets = [stack.enter_context(socket.create_connection(("127.0.0.1", cluster.port), timeout=30))
                   for _ in range(200)]
        os.kill(pid, signal.SIGUSR1)
        os.kill(pid, signal.SIGCONT)
        for client in sockets:
            client.sendall(SSL_REQUEST)
            assert client.recv(1) in (b"S", b"N")
