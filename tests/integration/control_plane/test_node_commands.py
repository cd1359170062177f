"""node replace, drain and remove, and concurrent commands on a local cluster."""

import select
import signal
import subprocess
import time

import psycopg
import pytest
from control_plane_support import create_with_row, query_value, signal_all, stop_nodes

from support.clients import run_psql
from support.cluster import wait_until


def start_command(cluster, *arguments):
    return subprocess.Popen(cluster.make_command(*arguments), stderr=subprocess.PIPE, text=True)


def count_empty_copies(cluster):
    return [copy["state"] for copy in cluster.get_database_status("shop")["copies"]].count("rebuilding")


def is_waiting_for_copies(process):
    return select.select([process.stderr], [], [], 0)[0] and "needs its copy" in process.stderr.readline()


def test_concurrent_replacements_keep_the_data(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    processes = [start_command(cluster, "node", "replace", f"storage-{number}") for number in range(1, 7)]
    try:
        # A command is refused while the node of another restarts.
        errors = [process.communicate(timeout=120)[1] for process in processes]
    finally:
        for process in processes:
            process.kill()
    assert all(process.returncode == 0 or "is down" in error for process, error in zip(processes, errors))
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_replace_keeps_the_copies_that_a_database_needs(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    wait_until(lambda: all(node.get("trusted_volume_count") for node in cluster.get_nodes("storage")))
    stop_nodes(cluster, "agent-1")  # No writer rebuilds a copy.

    def interrupt_replacement(name, is_erased):
        empty_count = count_empty_copies(cluster)
        with start_command(cluster, "node", "replace", name) as process:
            try:
                if is_erased:
                    wait_until(lambda: count_empty_copies(cluster) > empty_count)
                else:
                    wait_until(lambda: is_waiting_for_copies(process), description="the command waits")
            finally:
                process.kill()

    interrupt_replacement("storage-1", is_erased=True)
    interrupt_replacement("storage-2", is_erased=False)
    # The disk of a stopped node may be broken, so it is erased while four copies remain.
    for name in ("storage-2", "storage-3"):
        stop_nodes(cluster, name)
        interrupt_replacement(name, is_erased=name == "storage-2")
    cluster.run("up")
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_drain_counts_the_copy_of_a_pending_change(start_cluster):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "shop")
    cluster.run("up", "--storage-nodes", 7)
    stop_nodes(cluster, "agent-1")  # No writer finishes the change.
    with start_command(cluster, "node", "drain", "storage-1") as process:
        try:
            wait_until(lambda: cluster.get_node("storage-7")["database_count"] == 1)
        finally:
            process.kill()


@pytest.mark.parametrize("name", ["gateway-2", "agent-2"])
def test_a_node_is_not_forgotten_while_it_serves(start_cluster, name):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2")
    cluster.run("node", "drain", "agent-2")
    old_url = cluster.create_database("shop")
    assert "is running" in cluster.run("node", "remove", name, check=False).stderr

    pid = cluster.get_node(name)["pid"]
    signal_all([pid], signal.SIGSTOP)
    wait_until(lambda: cluster.run("node", "remove", name, check=False).returncode == 0)
    url = cluster.run("db", "password", "shop").stdout.strip()
    signal_all([pid], signal.SIGCONT)
    cluster.run("up")
    for _ in range(20):
        run_psql(url, "SELECT 1")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(old_url)


def test_a_new_leader_does_not_forget_a_node_that_has_yet_to_register(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.run("node", "stop", "controller-1")
    cluster.run("node", "stop", "agent-1")  # To the new leader, it is like one that is slow to register.
    start_time = time.monotonic()
    cluster.run("node", "start", "controller-1")
    cluster.run("node", "remove", "agent-1")
    assert time.monotonic() - start_time >= 2.5  # The heartbeat timeout.


def test_concurrent_starts_lose_no_process(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.run("down")
    for process in [start_command(cluster, "up") for _ in range(4)]:
        process.communicate()
        assert process.returncode == 0
    assert [node["name"] for node in cluster.get_nodes() if node["state"] != "up"] == []
