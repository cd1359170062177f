"""The URLs that the commands print protect the connection."""

import contextlib
import signal
import socket
import ssl
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import make_api_caller, query_value, signal_all, start_nodes, stop_nodes

from support.clients import run_psql
from support.cluster import wait_until


def start_with_remote_address(start_cluster, *controller_flags):
    """No test connects to that address: each overrides the URL's host with loopback."""
    flags = ["--client-address=gateways.invalid:5433", *controller_flags]
    return start_cluster("--gateways", "1", *(f"--node-flag=controller:{flag}" for flag in flags))


def replace_address(url, port):
    return url.replace("gateways.invalid:5433", f"127.0.0.1:{port}")


def refuse_tls(listener):
    with contextlib.closing(listener.accept()[0]) as peer:
        peer.recv(8)
        peer.sendall(b"N")
        peer.recv(1000)


def test_every_url_of_a_remote_address_verifies_the_server(start_cluster, tmp_path, monkeypatch):
    cluster = start_with_remote_address(start_cluster)
    commands = [("create", "a"), ("clone", "a", "b"), ("password", "a")]
    urls = [cluster.run("db", *command).stdout.strip() for command in commands]
    assert all(url.endswith("?sslmode=verify-full") for url in urls)
    (cluster.data_directory / "urls/a.url").write_text(urls[2].split("?")[0])  # As an older release saved it.
    assert cluster.run("db", "url", "a").stdout.strip() == urls[2]
    assert "tusker ca-certificate" in cluster.run("db", "url", "a").stderr
    monkeypatch.setenv("PGSSLROOTCERT", str(cluster.data_directory / "etcd.crt"))
    with pytest.raises(psycopg.OperationalError, match="certificate verify failed"):
        psycopg.connect(replace_address(urls[2], cluster.port))
    (tmp_path / "ca.crt").write_text(cluster.run("ca-certificate").stdout)
    monkeypatch.setenv("PGSSLROOTCERT", str(tmp_path / "ca.crt"))
    assert query_value(replace_address(urls[2], cluster.port), "SELECT current_database()") == "a"
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=refuse_tls, args=[listener], daemon=True).start()
        with pytest.raises(psycopg.OperationalError, match="SSL was required"):
            psycopg.connect(replace_address(urls[2], listener.getsockname()[1]), gssencmode="disable")


def accept_any_login(listener, cluster):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.data_directory / "etcd.crt", cluster.data_directory / "etcd.key")
    with listener.accept()[0] as peer:
        peer.recv(8)
        peer.sendall(b"S")
        with context.wrap_socket(peer, server_side=True) as encrypted_peer:
            encrypted_peer.recv(1000)
            encrypted_peer.sendall(b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I")  # AuthenticationOk, ReadyForQuery.
            encrypted_peer.recv(1000)


def test_a_printed_url_refuses_a_server_that_does_not_know_the_password(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=controller:--client-sslmode=require")
    url = cluster.create_database("a")
    assert query_value(url, "SELECT 1") == 1
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as executor:
        executor.submit(accept_any_login, listener, cluster)
        with pytest.raises(psycopg.OperationalError, match="channel binding required"):
            psycopg.connect(url, port=listener.getsockname()[1], gssencmode="disable").close()


def test_a_url_requires_no_channel_binding_while_one_gateway_offers_none(start_cluster):
    cluster = start_cluster("--gateways", "2", "--node-flag=controller:--client-sslmode=require")
    stop_nodes(cluster, "gateway-2")
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=localhost",
                    "-keyout", "gateway.key", "-out", "gateway.crt"], cwd=cluster.data_directory, check=True)
    start_nodes(cluster, "gateway-2")
    wait_until(lambda: cluster.get_node("gateway-2")["state"] == "up")
    cluster.create_database("a")
    wait_until(lambda: cluster.run("db", "password", "a").stdout.endswith("?sslmode=require\n"))
    stop_nodes(cluster, "gateway-1")
    assert query_value(cluster.run("db", "url", "a").stdout.strip(), "SELECT 1") == 1


def test_a_rename_keeps_the_configured_sslmode(start_cluster):
    cluster = start_with_remote_address(start_cluster, "--client-sslmode=verify-ca")
    url = cluster.create_database("a")
    assert url.endswith("/a?sslmode=verify-ca")
    cluster.run("db", "rename", "a", "renamed")
    assert cluster.run("db", "url", "renamed").stdout.strip() == url.replace("/a?", "/renamed?")


def test_a_url_whose_password_another_machine_has_replaced_is_not_printed(start_cluster):
    cluster = start_cluster("--gateways", "1")
    query_value(cluster.create_database("a"), "SELECT 1")
    call_leader = make_api_caller(cluster)
    pids = [cluster.get_database_status("a")["pid"], cluster.get_node("agent-1")["pid"]]
    signal_all(pids, signal.SIGSTOP)
    with subprocess.Popen(cluster.make_command("db", "password", "a"), text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE) as process:
        try:
            assert "waiting" in process.stderr.readline()
            call_leader("POST", "/v1/databases/a/password")
        finally:
            signal_all(pids, signal.SIGCONT)
        output, errors = process.communicate(timeout=60)
    assert output == "" and "replaced the password again" in errors
    result = cluster.run("db", "url", "a", check=False)
    assert result.stdout == "" and "no longer has the password" in result.stderr
    assert cluster.run("db", "password", "a").stdout == cluster.run("db", "url", "a").stdout


def test_dump_and_import_verify_the_gateway_with_the_controllers_authority(start_cluster, reference_url,
                                                                           tmp_path):
    cluster = start_cluster("--gateways", "1", "--node-flag=controller:--client-sslmode=verify-full")
    run_psql(reference_url, "CREATE TABLE seat AS SELECT 7 AS id")
    assert "sslrootcert" not in cluster.run("db", "import", "a", "--from", reference_url).stdout
    cluster.run("db", "dump", "a", tmp_path / "a.sql")
    assert "COPY public.seat" in (tmp_path / "a.sql").read_text()
