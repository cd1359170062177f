"""Once `db password` has returned, no writer admits the old password, whatever fails."""

import contextlib
import os
import signal
import subprocess
import tomllib

import psycopg
import pytest
from control_plane_support import create_with_row, query_value, start_nodes, stop_nodes
from fault_support import FaultShim, Proxy

from support.cluster import wait_until


def wait_for_login(url):
    wait_until(lambda: subprocess.run(["psql", "-Xc", "TABLE t", url], capture_output=True).stdout, 60)


def test_a_replaced_writer_admits_no_login(start_cluster, tmp_path):
    """The gateway and the first host are cut off from the controller and the storage nodes."""
    cluster = start_cluster(
        "--gateways", "1", "--compute-hosts", "2", "--node-flag", "controller:--commit-timeout-ms=3000")
    gateway_config = tomllib.loads((cluster.data_directory / "nodes/gateway-1/config.toml").read_text())
    addresses = gateway_config["controller"] + [node["address"] for node in cluster.get_nodes("storage")]
    shim = FaultShim(tmp_path)
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(address)) for address in addresses]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        for name in "gateway-1", "agent-1":
            shim.restart_node(cluster, name)
        old_url = create_with_row(cluster, "shop")
        cluster.run("db", "move", "shop", "--host", "agent-1")
        assert query_value(old_url, "TABLE t") == 1
        compute_pid = cluster.signal_compute("shop", signal.SIGSTOP)
        for proxy in proxies:
            proxy.is_open.clear()
        agent_pid = cluster.get_node("agent-1")["pid"]
        os.kill(agent_pid, signal.SIGSTOP)
        stack.callback(os.kill, agent_pid, signal.SIGCONT)
        wait_until(lambda: cluster.get_database_status("shop")["host"] == "agent-2", 60)
        new_url = cluster.run("db", "password", "shop").stdout.strip()
        os.kill(compute_pid, signal.SIGCONT)
        with pytest.raises(psycopg.OperationalError, match="the login cannot be confirmed"):
            psycopg.connect(old_url)
        for proxy in proxies:
            proxy.is_open.set()
        wait_for_login(new_url)


def test_a_password_that_only_the_compute_has_heard_of_survives_a_restart(start_cluster):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "shop")
    routes_path = cluster.data_directory / "nodes/gateway-1/routes"
    wait_until(lambda: routes_path.exists() and b"shop" in routes_path.read_bytes())
    stop_nodes(cluster, "gateway-1")
    cluster.signal_node("agent-1")
    cluster.run("db", "password", "shop")
    stop_nodes(cluster, "controller-1", "agent-1")
    start_nodes(cluster, "agent-1", "gateway-1")
    with pytest.raises(psycopg.OperationalError, match="password has changed"):
        psycopg.connect(old_url)


def test_the_command_waits_until_the_host_has_stored_the_password(start_cluster):
    cluster = start_cluster("--gateways", "1")
    computes_path = cluster.data_directory / "nodes/agent-1/data/computes"
    create_with_row(cluster, "shop")
    [directory] = computes_path.iterdir()
    # No file can be renamed onto a directory.
    blocked_paths = [directory / "config", directory / "login-version"]
    blocked_paths[0].unlink()
    for path in blocked_paths:
        path.mkdir()
    command = cluster.make_command("db", "password", "shop")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "the old password may still work" in process.stderr.readline()
        finally:
            for path in blocked_paths:
                path.rmdir()
        new_url = process.communicate(timeout=60)[0].strip()
    assert query_value(new_url, "TABLE t") == 1
