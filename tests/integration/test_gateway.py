"""Gateways that share a port, and TLS handshakes that do not finish."""

import signal
import socket
import ssl
import struct
import urllib.parse

import psycopg

from support.cluster import wait_until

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
