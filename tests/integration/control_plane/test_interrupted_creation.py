"""A command that creates a database and is killed before the controller's first reply."""

import os
import signal
import socket
import subprocess

import psycopg
import pytest
from control_plane_support import list_databases

from support.cluster import wait_until


@pytest.fixture
def run_command(cluster, tmp_path):
    """Runs `tusker db` with its own saved URLs. `interrupts` kills it once it has sent its request."""
    environment = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    address = cluster.get_node("controller-1")["address"]

    def run(*arguments, interrupts=False, delivers=True):
        prefix = [cluster.bin_directory / "tusker", "--token-file", cluster.data_directory / "token",
                  "--controller"]
        if not interrupts:
            command = [*prefix, f"http://{address},{proxy_url}", "db", *arguments]
            return subprocess.run(command, env=environment, capture_output=True, text=True)
        with subprocess.Popen([*prefix, proxy_url, "db", *arguments], env=environment) as process:
            with proxy.accept()[0] as client:
                request = b""
                while not request.endswith(b"}"):
                    request += client.recv(65536)
                process.kill()
        if delivers:
            with socket.create_connection(tuple(address.split(":"))) as upstream:
                upstream.sendall(request)
                upstream.recv(65536)
        return None

    with socket.create_server(("127.0.0.1", 0)) as proxy:
        proxy_url = f"http://127.0.0.1:{proxy.getsockname()[1]}"
        yield run


@pytest.mark.parametrize("action", ["create", "clone"])
@pytest.mark.parametrize("repeats", [False, True])
def test_the_url_is_recovered(cluster, database_name, run_command, action, repeats):
    name = cluster.make_database_name()
    arguments = ["create", name] if action == "create" else ["clone", database_name, name]
    run_command(*arguments, interrupts=True)
    wait_until(lambda: name in list_databases(cluster), 60)
    try:
        if repeats:
            assert "already exists" in run_command(*arguments).stderr
        with psycopg.connect(run_command("url", name).stdout.strip()) as connection:
            assert connection.execute("SELECT current_database()").fetchone() == (name,)
    finally:
        cluster.drop_database(name)


def test_a_request_that_never_arrived_is_not_made_later(cluster, run_command):
    name = cluster.make_database_name()
    run_command("create", name, interrupts=True, delivers=False)
    assert "no URL is saved" in run_command("url", name).stderr
    assert name not in list_databases(cluster)
    url = run_command("create", name).stdout
    try:
        run_command("create", name, interrupts=True)
        assert url.startswith("postgresql://") and run_command("url", name).stdout == url
    finally:
        cluster.drop_database(name)


def test_a_saved_url_needs_no_controller_after_a_failed_creation(start_cluster):
    own_cluster = start_cluster("--gateways", "1")
    url = own_cluster.create_database("a")
    assert "63" in own_cluster.run("db", "create", "a" * 300, check=False).stderr
    os.kill(own_cluster.get_node("controller-1")["pid"], signal.SIGKILL)
    with subprocess.Popen(own_cluster.make_command("db", "create", "a")) as process:
        wait_until((own_cluster.data_directory / "urls" / "a.pending").exists)
        process.kill()
    assert own_cluster.run("db", "url", "a").stdout.strip() == url


def test_a_creation_that_is_repeated_while_it_waits_for_a_paused_node_keeps_its_url(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.signal_node("storage-1", signal.SIGSTOP)
    with subprocess.Popen(cluster.make_command("db", "create", "a")) as first:
        wait_until(lambda: list_databases(cluster, "creating") or first.poll() is not None)
        first.kill()
    assert "already exists" in cluster.run("db", "create", "a", check=False).stderr
    cluster.signal_node("storage-1", signal.SIGCONT)
    psycopg.connect(cluster.run("db", "url", "a").stdout.strip()).close()
