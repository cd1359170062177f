"""A peer without the cluster key, and a client without the database's password, get nothing."""

import contextlib
import re
import shutil
import socket
import subprocess
import time

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support.cluster import BIN_DIRECTORY, Cluster, wait_until

SECRET = "a row that only its owner may read"
# The time for which a peer that must get nothing is given the opportunity.
OBSERVATION_SECONDS = 2


@pytest.fixture(scope="module")
def private_cluster():
    with Cluster("--gateways", "1") as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module")
def url(private_cluster):
    database_url = private_cluster.create_database("protected")
    with psycopg.connect(database_url) as connection:
        connection.execute(f"create table secrets as select '{SECRET}'::text as secret")
    return database_url


def read_secret(url, **overrides):
    with psycopg.connect(url, connect_timeout=OBSERVATION_SECONDS, **overrides) as connection:
        return connection.execute("select secret from secrets").fetchone()[0]


def get_spare_address(cluster, index):
    """The launcher uses these ports only for a cluster with many more storage nodes."""
    return f"127.0.0.1:{cluster.port + 100 + index}"


@contextlib.contextmanager
def run_peer(program, directory, key, *flags):
    directory.mkdir(exist_ok=True)
    (directory / "cluster.key").write_text(key)
    command = [BIN_DIRECTORY / program, "--cluster-key-file", directory / "cluster.key",
               "--data-dir", directory / "data", *flags]
    with subprocess.Popen(command) as process:
        try:
            yield
            assert process.poll() is None
        finally:
            process.kill()


def get_key(cluster, has_key):
    return (cluster.data_directory / "cluster.key").read_text() if has_key else "0" * 64


def get_controller_address(cluster):
    config = (cluster.data_directory / "nodes/controller-1/config.toml").read_text()
    return re.search(r'^listen = "(.*)"', config, re.MULTILINE)[1]


def run_remote_command(cluster, *arguments, token=None):
    """Uses only the controller's HTTP API, which also knows the nodes that `tusker up` did not start."""
    token = token or (cluster.data_directory / "token").read_text().strip()
    controller_url = f"http://{cluster.get_node('controller-1')['address']}"
    command = [BIN_DIRECTORY / "tusker", "--controller", controller_url, "--token", token, *arguments]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_client_needs_the_password_of_that_database(private_cluster, url):
    other_url = private_cluster.create_database("other")
    other_password = conninfo_to_dict(other_url)["password"]
    password = conninfo_to_dict(url)["password"]
    assert read_secret(url) == SECRET
    for overrides in ({"password": "wrong"}, {"password": password[:-1]}, {"password": other_password},
                      {"password": other_password, "sslmode": "disable"}, {"user": "postgres"}):
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            read_secret(url, **overrides)
    with pytest.raises(psycopg.OperationalError, match="no password supplied"):
        read_secret(url, password="")
    with pytest.raises(psycopg.errors.UndefinedTable):
        read_secret(other_url)


def test_internal_ports_do_not_serve_clients(private_cluster, url):
    [compute_log] = [text for path in private_cluster.data_directory.glob("nodes/*/data/computes/*/log")
                     if "serving database protected" in (text := path.read_text())]
    addresses = [private_cluster.get_node(name)["address"] for name in ("storage-1", "agent-1", "gateway-1")]
    addresses += [re.search(r"serving database protected at (\S+)", compute_log)[1],
                  get_controller_address(private_cluster)]
    for address in addresses:
        host, port = address.split(":")
        socket.create_connection((host, int(port))).close()
        with pytest.raises(psycopg.OperationalError):
            read_secret(url, port=port, sslmode="disable")
    assert read_secret(url) == SECRET


def test_controller_needs_the_token(private_cluster, url):
    assert "protected" in run_remote_command(private_cluster, "db", "list").stdout
    refusal = run_remote_command(private_cluster, "db", "list", token="0" * 64)
    assert refusal.returncode != 0 and "protected" not in refusal.stdout + refusal.stderr


# Each test below also runs with the key, which shows that only the key made the difference.

@pytest.mark.parametrize("has_key", [False, True])
def test_gateway_needs_the_key(private_cluster, url, tmp_path, has_key):
    """It has a copy of the routes, so it knows the compute's address and accepts the password."""
    address = get_spare_address(private_cluster, 0)
    routes_path = private_cluster.data_directory / "nodes/gateway-1/routes"
    wait_until(lambda: b"protected" in routes_path.read_bytes())
    (tmp_path / "data").mkdir()
    shutil.copy(routes_path, tmp_path / "data")

    def try_read_secret():
        with contextlib.suppress(psycopg.OperationalError):
            return read_secret(url, port=address.split(":")[1])

    with run_peer("tusker-gateway", tmp_path, get_key(private_cluster, has_key), "--name", "extra-gateway",
                  "--listen", address, "--peer-listen", get_spare_address(private_cluster, 1),
                  "--controller", get_controller_address(private_cluster)):
        if has_key:
            assert wait_until(try_read_secret) == SECRET
        else:
            time.sleep(0.5)
            assert try_read_secret() is None
            assert "extra-gateway" not in run_remote_command(private_cluster, "status").stdout


@pytest.mark.parametrize("has_key", [False, True])
def test_agent_needs_the_key(private_cluster, url, tmp_path, has_key):
    name = f"extra-agent-{int(has_key)}"

    def is_registered():
        return name in run_remote_command(private_cluster, "status").stdout

    with run_peer("tusker-agent", tmp_path, get_key(private_cluster, has_key), "--name", name,
                  "--listen", get_spare_address(private_cluster, 2),
                  "--controller", get_controller_address(private_cluster)):
        if has_key:
            wait_until(is_registered)
        else:
            time.sleep(OBSERVATION_SECONDS)
            assert not is_registered()


@pytest.mark.parametrize("has_key", [False, True])
def test_storage_node_needs_the_key(private_cluster, url, tmp_path, has_key):
    """It has an empty disk, and the name and address of a member."""
    address = private_cluster.get_node("storage-1")["address"]
    private_cluster.run("node", "stop", "storage-1")

    def has_received_secret():
        with psycopg.connect(url) as connection:
            connection.execute("insert into secrets values (%s)", [SECRET])
        return any(SECRET.encode() in path.read_bytes() for path in tmp_path.rglob("*") if path.is_file())

    with run_peer("tusker-storage", tmp_path, get_key(private_cluster, has_key), "--name", "storage-1",
                  "--listen", address):
        if has_key:
            wait_until(has_received_secret)
        else:
            deadline = time.monotonic() + OBSERVATION_SECONDS
            while time.monotonic() < deadline:
                assert not has_received_secret()
                time.sleep(0.1)
    private_cluster.run("node", "start", "storage-1")
