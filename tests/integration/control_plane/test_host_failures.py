"""Hosts whose agent, worker or links fail while the rest of them runs."""

import contextlib
import os
import re
import signal
import time

import psycopg
import pytest
from control_plane_support import (
    call_api,
    create_with_row,
    find_leader,
    list_databases,
    query_value,
    signal_all,
    start_nodes,
    stop_nodes,
)
from fault_support import FaultShim, Proxy, find_thread, stop_thread

from support.cluster import wait_until

FAILOVER_DELAY_SECONDS = 5  # Twice the timeout of heartbeats.


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


@pytest.fixture
def shim(tmp_path):
    return FaultShim(tmp_path)


def get_compute_address(cluster, name):
    return re.findall(r"serving database \S+ at (\S+)", cluster.run("db", "logs", name).stdout)[-1]


def create_on_second_host(cluster):
    """The first agent also supervises the gateway."""
    url = create_with_row(cluster, "a")
    cluster.run("db", "move", "a", "--host", "agent-2")
    time.sleep(1.5)  # The agent's next heartbeats report the compute.
    return url


def test_a_new_connection_reaches_a_compute_whose_agent_is_down(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_on_second_host(cluster)
    stop_nodes(cluster, "gateway-1")
    start_nodes(cluster, "gateway-1")
    cluster.signal_node("agent-2")
    assert query_value(url, "SELECT id FROM t") == 1


def test_a_new_leader_keeps_a_compute_whose_agent_is_down(two_hosts):
    with psycopg.connect(create_on_second_host(two_hosts), autocommit=True) as connection:
        two_hosts.signal_node("agent-2")
        stop_nodes(two_hosts, "controller-1")
        start_nodes(two_hosts, "controller-1")
        find_leader(two_hosts)
        time.sleep(FAILOVER_DELAY_SECONDS)
        assert connection.execute("SELECT id FROM t").fetchone() == (1,)


def test_a_resumed_gateway_does_not_report_an_earlier_pause_of_an_agent(two_hosts):
    with psycopg.connect(create_on_second_host(two_hosts), autocommit=True) as connection:
        agent_pid, gateway_pid = (two_hosts.get_node(name)["pid"] for name in ("agent-2", "gateway-1"))
        connection.execute("BEGIN; INSERT INTO t VALUES (2)")
        for _ in range(2):
            os.kill(agent_pid, signal.SIGSTOP)
            time.sleep(3)
            os.kill(gateway_pid, signal.SIGSTOP)
            os.kill(agent_pid, signal.SIGCONT)
            time.sleep(2.5)
            os.kill(gateway_pid, signal.SIGCONT)
            time.sleep(2)
        assert "is unreachable" not in two_hosts.data_directory.joinpath("nodes/controller-1/log").read_text()


def test_a_returning_host_does_not_hide_a_running_compute(two_hosts):
    url = create_on_second_host(two_hosts)
    stop_nodes(two_hosts, "agent-2")
    wait_until(lambda: list_databases(two_hosts).get("a", {}).get("host") == "agent-1")
    with psycopg.connect(url, autocommit=True) as connection:
        time.sleep(1.5)
        two_hosts.run("up")
        time.sleep(1)
        two_hosts.signal_node("agent-1")
        time.sleep(FAILOVER_DELAY_SECONDS)
        assert connection.execute("SELECT id FROM t").fetchone() == (1,)


@pytest.mark.heavy
def test_a_compute_with_a_stuck_worker_is_replaced(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    with psycopg.connect(url) as connection, stop_thread(cluster.get_database_status("a")["pid"], "worker-0"):
        with pytest.raises(psycopg.OperationalError, match="compute process ended"):
            connection.execute("SELECT id FROM t")
        connection.rollback()
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
    assert "a worker hangs" in (cluster.data_directory / "nodes/agent-1/log").read_text()


def test_a_host_that_only_the_gateways_cannot_reach_fails_over(two_hosts, shim):
    url = create_with_row(two_hosts, "a")
    addresses = (two_hosts.get_node("agent-1")["address"], get_compute_address(two_hosts, "a"))
    # A proxy delivers the bytes that it holds when it closes, so the partition lasts for this block.
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(address)) for address in addresses]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(two_hosts, "gateway-1")
        with psycopg.connect(url, autocommit=True) as connection:
            for proxy in proxies:
                proxy.is_open.clear()
            with pytest.raises(psycopg.OperationalError, match="compute process ended"):
                connection.execute("INSERT INTO t VALUES (2)")
        assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
        assert two_hosts.get_database_status("a")["host"] == "agent-2"
        assert two_hosts.get_node("agent-1")["state"] == "unreachable"
    wait_until(lambda: two_hosts.get_node("agent-1")["state"] == "up")


def test_a_database_fails_over_although_another_compute_has_taken_its_address(two_hosts, shim):
    url = create_with_row(two_hosts, "a")
    create_with_row(two_hosts, "b")
    assert [list_databases(two_hosts)[name]["host"] for name in "ab"] == ["agent-1", "agent-2"]
    lost_port, other_port = (get_compute_address(two_hosts, name).rpartition(":")[2] for name in "ab")
    shim.set_fault(f"port-{lost_port}", other_port)
    shim.restart_node(two_hosts, "controller-1")
    wait_until(lambda: {node["state"] for node in call_api(two_hosts, "GET", "/v1/nodes")["nodes"]} == {"up"})
    signal_all([two_hosts.get_node("agent-1")["pid"], two_hosts.get_database_status("a")["pid"]])
    assert query_value(url, "SELECT id FROM t") == 1


def count_wakeups(thread):
    return int(re.search(r"^voluntary_ctxt_switches:\s*(\d+)", (thread / "status").read_text(), re.M)[1])


def wait_until_idle(thread, idle_seconds):
    def is_idle():
        wakeup_count = count_wakeups(thread)
        time.sleep(idle_seconds)
        return count_wakeups(thread) == wakeup_count

    wait_until(is_idle)


def test_a_new_leader_does_not_wake_an_idle_writer(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("idle")
    pid = cluster.get_database_status("idle")["pid"]
    writer_thread = find_thread(pid, "volume")
    # The size controller runs every second until it has returned the unused memory grant, 5 s after the last
    # work. The report of that and the agent's following check wake writer_thread.
    wait_until_idle(find_thread(pid, "tusker-compute"), idle_seconds=3)

    stop_nodes(cluster, "controller-1")
    wait_until_idle(writer_thread, idle_seconds=1.5)
    first_count = count_wakeups(writer_thread)
    start_nodes(cluster, "controller-1")
    find_leader(cluster)
    wait_until_idle(writer_thread, idle_seconds=1.5)
    # A probe of the nodes takes at least three: for the notice, the replies and the monitor. The agent's
    # health check takes one every 4 to 5 s.
    assert count_wakeups(writer_thread) - first_count < 3
