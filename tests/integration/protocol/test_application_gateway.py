"""A gateway on an application's host, which has database URLs instead of the cluster key."""

import base64
import contextlib
import hashlib
import hmac
import os
import signal
import socket
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import is_stopped
from test_gateway import SSL_REQUEST

from support.cluster import BIN_DIRECTORY, wait_until

OPEN_RECORD, CANCEL_RECORD = 0, 4
LINK_REQUEST = "--tusker-link=" + base64.b64encode(bytes(4)).decode()


def get_connection_error(url, **parameters):
    try:
        psycopg.connect(url, **parameters).close()
    except psycopg.OperationalError as error:
        return str(error)
    return ""


class ApplicationGateway:
    def __init__(self, cluster, urls_path):
        self.cluster, self.urls_path, self.port = cluster, urls_path, cluster.port + 199
        self.command = [BIN_DIRECTORY / "tusker-gateway", "--listen", f"127.0.0.1:{self.port}"]
        self.command += ["--database-urls-file", urls_path]

    def make_local_url(self, url):
        return url.replace(f":{self.cluster.port}/", f":{self.port}/")

    @contextlib.contextmanager
    def serve(self, url, *, expects_exit=False, **variables):
        self.urls_path.write_bytes(f"\ufeff# As an editor saves it.\r\n\r\n {url} ".encode())
        with subprocess.Popen(self.command, env=os.environ | variables) as self.process:
            try:
                wait_until(lambda: not get_connection_error(self.make_local_url(url)))
                yield self.make_local_url(url)
                assert self.process.wait(30) == 0 if expects_exit else self.process.poll() is None
            finally:
                self.process.kill()


def test_serves_only_its_databases_and_cancels(cluster, database_url, module_database_url, tmp_path):
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url) as url, psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute("SELECT pg_backend_pid()").fetchone() == (connection.info.backend_pid,)
        large_value = "0123456789" * 500_000
        assert connection.execute("SELECT %s::text", [large_value]).fetchone() == (large_value,)
        assert "password authentication failed" in get_connection_error(url, password="wrong")
        assert "does not exist" in get_connection_error(gateway.make_local_url(module_database_url))
        assert "through a gateway of the cluster" in get_connection_error(url, options=LINK_REQUEST)
        with ThreadPoolExecutor(1) as executor:
            sleep = executor.submit(connection.execute, "SELECT pg_sleep(60)")
            wait_until(lambda: connection.cancel() or sleep.done())
            assert isinstance(sleep.exception(), psycopg.errors.QueryCanceled)


def test_draining_gateway_cancels_and_opens_no_session(cluster, database_url, tmp_path):
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with (contextlib.ExitStack() as sessions, gateway.serve(database_url) as url,
          ThreadPoolExecutor(1) as executor):
        connection = sessions.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True)))
        gateway.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: get_connection_error(url))
        assert "shutting down" in get_connection_error(url)
        two_hosts_url = url.replace(f":{gateway.port}/", f":{gateway.port},127.0.0.1:{cluster.port}/")
        assert not get_connection_error(two_hosts_url)
        sleep = executor.submit(connection.execute, "SELECT pg_sleep(20)")
        wait_until(lambda: connection.cancel() or sleep.done())
        assert isinstance(sleep.exception(), psycopg.errors.QueryCanceled)
        assert "shutting down" in get_connection_error(url)


def test_drained_gateway_answers_pending_connections_before_it_exits(cluster, database_url, tmp_path):
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url, expects_exit=True), contextlib.ExitStack() as stack:
        gateway.process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(gateway.process.pid))
            gateway.process.send_signal(signal.SIGUSR1)
            sockets = [stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port), timeout=30))
                       for _ in range(20)]
        finally:
            gateway.process.send_signal(signal.SIGCONT)
        for client in sockets:
            client.sendall(SSL_REQUEST)
            assert client.recv(1) == b"N"


def test_sessions_have_the_role_of_the_url(cluster, database_url, connection, tmp_path):
    connection.execute("CREATE USER app PASSWORD 'secret'; CREATE TABLE private ()")
    role_url = "postgresql://app:secret@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url, psycopg.connect(url) as app:
        assert "password authentication failed" in get_connection_error(url, user=connection.info.user)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            app.execute("TABLE private")


@pytest.mark.parametrize("attribute", ["LOGIN", "NOLOGIN"])
def test_role_cannot_take_all_tickets(cluster, database_url, connection, tmp_path, attribute):
    salt = b"salt"
    key = hashlib.pbkdf2_hmac("sha256", b"secret", salt, 1)
    fields = salt, hashlib.sha256(hmac.digest(key, b"Client Key", "sha256")).digest()
    fields += (hmac.digest(key, b"Server Key", "sha256"),)
    secret = "SCRAM-SHA-256$1:{}${}:{}".format(*(base64.b64encode(field).decode() for field in fields))
    connection.execute(f"CREATE ROLE app {attribute} PASSWORD '{secret}'")
    parameters = dict(user="app", password="secret", sslmode="disable", options="--tusker-link=AAAAAA==")
    with ThreadPoolExecutor(4) as executor:
        errors = set(executor.map(lambda _: get_connection_error(database_url, **parameters), range(1100)))
    assert errors == {""} if attribute == "LOGIN" else all("not permitted" in error for error in errors)
    with ApplicationGateway(cluster, tmp_path / "urls").serve(database_url) as url:
        assert get_connection_error(url) == ""


def test_ticket_does_not_pass_to_the_next_role_of_its_name(cluster, database_url, connection, tmp_path):
    connection.execute("CREATE USER app PASSWORD 'leaked'")
    role_url = "postgresql://app:leaked@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url:
        connection.execute("DROP ROLE app; CREATE USER app PASSWORD 'fresh'")
        assert get_connection_error(url) != ""


def test_bad_url_file_is_refused_without_quoting_it(cluster, tmp_path):
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    gateway.urls_path.write_text("\npostgresql://tusker:secret@127.0.0.1:1\n")
    result = subprocess.run(gateway.command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "line 2" in result.stderr and "secret" not in result.stderr
    assert subprocess.run([*gateway.command, "--cluster-key-file", "a"], capture_output=True).returncode == 2


def test_follows_moves_failovers_and_password_changes(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2", "--round-trip-ms", "zone=0.1")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    # With a delay, the link to the compute uses TLS, as it does between machines.
    serving = gateway.serve(cluster.create_database("a"), TUSKER_NETWORK_DELAYS=f"1,{gateway.port}=0,0=100")
    with serving as url, psycopg.connect(url, autocommit=True) as session:
        session.execute("CREATE TABLE t AS SELECT 7; PREPARE p AS TABLE t; SELECT pg_advisory_lock(1)")
        for host in ("agent-1", "agent-2", "agent-1"):
            cluster.run("db", "move", "a", "--host", host)
            assert session.execute("EXECUTE p").fetchone() == (7,)
        query = "SELECT pid FROM pg_locks WHERE locktype = 'advisory'"
        assert session.execute(query).fetchone() == (session.info.backend_pid,)

        # The host falls silent, so nothing closes the link.
        paused_pids = [cluster.get_node("agent-1")["pid"], cluster.get_database_status("a")["pid"]]
        with contextlib.ExitStack() as stack:
            for pid in paused_pids:
                os.kill(pid, signal.SIGSTOP)
                stack.callback(os.kill, pid, signal.SIGCONT)
            wait_until(lambda: all(map(is_stopped, paused_pids)))
            with pytest.raises(psycopg.OperationalError, match="compute process ended"):
                session.execute("SELECT 1")
        with psycopg.connect(url, autocommit=True) as survivor:
            new_url = cluster.run("db", "password", "a").stdout.strip()
            wait_until(lambda: "the gateway cannot log in" in get_connection_error(url))
            gateway.urls_path.write_text(new_url)
            gateway.process.send_signal(signal.SIGHUP)
            wait_until(lambda: not get_connection_error(gateway.make_local_url(new_url)))
            for name in ("gateway-1", "gateway-2"):
                cluster.run("node", "stop", name)
            assert survivor.execute("TABLE t").fetchone() == (7,)


def encode_struct(*fields):
    """Each field is a string of under 128 bytes. An empty one also encodes false, or an empty list."""
    body = b"".join(bytes([len(field)]) + field for field in fields)
    return struct.pack("<I", len(body)) + body


def is_record_answered(url, kind, payload, session_id_offset=0):
    """Gets a link as an application gateway does, and sends one record on it."""
    with psycopg.connect(url, options=LINK_REQUEST) as login:
        ticket = base64.b64decode(login.info.parameter_status("tusker_link_ticket"))
    ticket_id, key, address = ticket[5:21], ticket[22:54], ticket[55:55 + ticket[54]].decode()
    database_id = ticket[55 + len(address):-6]
    first_session_id = sum((byte & 127) << 7 * index for index, byte in enumerate(ticket[-6:-1]))
    with socket.create_connection(address.split(":"), timeout=60) as link, link.makefile("rb") as reader:
        hello = b"TSKR\1\0\2\0" + bytes(16)
        link.sendall(b"A" + ticket_id + hello)
        link.sendall(hmac.digest(key, b"client" + hello + reader.read(len(hello)), "sha256"))
        assert len(reader.read(32)) == 32
        record = struct.pack("<BIII", kind, first_session_id + session_id_offset, 0, len(payload)) + payload
        for message_type, body in ((100, struct.pack("<I", len(database_id)) + database_id), (101, record)):
            link.sendall(struct.pack("<IIH", len(body), 0, message_type) + body)
        return reader.read(1) != b""


def test_compute_closes_a_link_that_exceeds_its_ticket(database_url):
    login = encode_struct(b"tusker", *[b""] * 7)
    assert is_record_answered(database_url, OPEN_RECORD, login)
    assert not is_record_answered(database_url, OPEN_RECORD, login, session_id_offset=-1)
    assert not is_record_answered(database_url, CANCEL_RECORD, b"", session_id_offset=1 << 17)
    assert not is_record_answered(database_url, OPEN_RECORD, login.replace(b"tusker", b"others"))
    forged_handover = encode_struct(b"", b"", b"", b"image", b"", bytes(32), b"", b"")
    assert not is_record_answered(database_url, OPEN_RECORD, forged_handover)
