"""The key exchange groups of a gateway, and the resumption of TLS sessions."""

import re
import signal
import socket
import ssl
import subprocess

import pytest

from support.cluster import wait_until
from wire_client import make_message


def negotiate_group(port, client_groups, version_flag="-tls1_3"):
    """Returns OpenSSL's description of the server's key share, or None if the handshake fails."""
    command = ["openssl", "s_client", "-connect", f"127.0.0.1:{port}", "-starttls", "postgres", version_flag]
    command += ["-groups", client_groups]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    match = re.search(r"Server Temp Key: (?:ECDH, )?([\w-]+)", result.stdout)
    return match and match[1]


def make_client_context(max_version=ssl.TLSVersion.TLSv1_3):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.maximum_version = max_version
    context.set_alpn_protocols(["postgresql"])
    return context


def start_login(port, database_name, context, session=None):
    """Returns the TLS session, whether it was resumed, and the server's certificate."""
    plain = socket.create_connection(("127.0.0.1", port), timeout=60)
    with context.wrap_socket(plain, session=session) as client:
        client.sendall(make_message(b"", f"\0\3\0\0user\0tusker\0database\0{database_name}\0\0".encode()))
        assert b"SCRAM-SHA-256-PLUS" in client.recv(1000)
        return client.session, client.session_reused, client.getpeercert(binary_form=True)


@pytest.mark.parametrize(
    ("client_groups", "version_flag", "expected_group"),
    [
        ("P-384:X25519", "-tls1_3", "X25519"),
        ("P-521:P-256", "-tls1_3", "prime256v1"),
        ("P-256:X25519", "-tls1_3", "prime256v1"),
        ("P-384", "-tls1_3", "secp384r1"),
        ("P-384:P-256", "-tls1_2", "prime256v1"),
    ],
)
def test_fast_groups_are_preferred_and_others_accepted(cluster, client_groups, version_flag, expected_group):
    assert negotiate_group(cluster.port, client_groups, version_flag) == expected_group


def test_tls_groups_flag_restricts_the_groups(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--tls-groups=P-384")
    assert negotiate_group(cluster.port, "X25519:P-384") == "secp384r1"
    assert negotiate_group(cluster.port, "X25519:P-256") is None


def test_sessions_of_tls_1_2_are_not_resumed(cluster, database_name):
    context = make_client_context(ssl.TLSVersion.TLSv1_2)
    session, _, _ = start_login(cluster.port, database_name, context)
    assert not session.has_ticket
    assert not start_login(cluster.port, database_name, context, session)[1]


def test_session_resumes_on_every_gateway_until_the_certificate_changes(start_cluster):
    cluster = start_cluster("--gateways", "2")
    cluster.create_database("shop")
    context = make_client_context()
    session, is_resumed, old_certificate = start_login(cluster.port, "shop", context)
    assert not is_resumed
    # The kernel assigns none of these to the other gateway with a chance of 2^-30.
    for _ in range(30):
        session, is_resumed, certificate = start_login(cluster.port, "shop", context, session)
        assert is_resumed and certificate == old_certificate

    # The same key with another certificate, whose hash for channel binding differs.
    stem = cluster.data_directory / "gateway"
    command = ["openssl", "req", "-x509", "-subj", "/CN=localhost", "-key", f"{stem}.key"]
    subprocess.run([*command, "-out", f"{stem}.crt"], check=True, capture_output=True)
    cluster.run("node", "stop", "gateway-2")
    cluster.signal_node("gateway-1", signal.SIGHUP)
    wait_until(lambda: start_login(cluster.port, "shop", context)[2] != old_certificate)
    _, is_resumed, certificate = start_login(cluster.port, "shop", context, session)
    assert not is_resumed and certificate != old_certificate
