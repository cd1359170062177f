"""What is billed when a host fails or is cut off."""

import signal
import time

import psycopg
import pytest
from control_plane_support import call_api, query_value, signal_all, start_nodes, stop_nodes

from support.cluster import wait_until

UNITS = 8


def get_billed_seconds(cluster):
    return sum(row["unit_seconds"] for row in cluster.run_json("usage")["usage"]) / UNITS


def get_served_seconds(connection):
    return connection.execute("SELECT unit_seconds FROM tusker_status").fetchone()[0] / UNITS


def wait_until_served(url, seconds):
    wait_until(lambda: query_value(url, "SELECT unit_seconds FROM tusker_status") > seconds * UNITS, 60)


def list_host_pids(cluster):
    status = cluster.get_database_status("shop")
    return [cluster.get_node(status["host"])["pid"], status["pid"]]


@pytest.mark.parametrize("is_controller_lost", [False, True])
@pytest.mark.timing
def test_usage_since_the_last_report_survives_the_failure_of_a_host(start_cluster, is_controller_lost):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", UNITS, UNITS)
    pids = list_host_pids(cluster)
    if is_controller_lost:
        stop_nodes(cluster, "controller-1")
    wait_until_served(url, 8)
    signal_all(pids)
    if is_controller_lost:
        start_nodes(cluster, "controller-1")
        cluster.drop_database("shop")
        start_nodes(cluster, "agent-1")
    wait_until(lambda: get_billed_seconds(cluster) > 4)


@pytest.mark.timing
def test_a_host_does_not_bill_the_time_after_its_database_failed_over(start_cluster):
    flags = ("--compute-hosts", "2", "--node-flag", "agent:--usage-report-seconds=1")
    cluster = start_cluster("--gateways", "1", *flags)
    start_time = time.monotonic()
    url = cluster.create_database("shop", UNITS, UNITS)
    old_host, pids = cluster.get_database_status("shop")["host"], list_host_pids(cluster)
    signal_all(pids, signal.SIGSTOP)
    try:
        wait_until(lambda: cluster.get_database_status("shop")["host"] != old_host, 60)
        wait_until_served(url, time.monotonic() - start_time + 5)
        # A later change of the generation must not count as the old one's end.
        cluster.run("db", "rename", "shop", "store")
    finally:
        signal_all(pids[::-1], signal.SIGCONT)  # The agent ends the compute as soon as it runs.

    def has_reported():
        nodes = call_api(cluster, "GET", "/v1/nodes")["nodes"]
        node = next(node for node in nodes if node["name"] == old_host)
        return node["state"] == "up" and not node["has_unreported_usage"]

    wait_until(has_reported)
    assert 0 < get_billed_seconds(cluster) <= time.monotonic() - start_time


@pytest.mark.timing
def test_time_without_an_agent_is_billed_if_the_compute_ends_first(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", UNITS, UNITS), autocommit=True) as connection:
        agent_pid, compute_pid = list_host_pids(cluster)
        signal_all([agent_pid])
        expected_seconds = get_served_seconds(connection) + 2
        wait_until(lambda: get_served_seconds(connection) > expected_seconds + 2)
        signal_all([compute_pid])
    cluster.run("db", "drop", "shop")
    cluster.run("node", "start", "agent-1")
    wait_until(lambda: not cluster.get_node("agent-1").get("has_unreported_usage", True))
    assert get_billed_seconds(cluster) > expected_seconds


@pytest.mark.parametrize("is_agent_killed", [True, False])
@pytest.mark.timing
def test_the_time_of_a_paused_agent_is_billed_as_it_was_served(start_cluster, is_agent_killed):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", UNITS, UNITS), autocommit=True) as connection:
        agent_pid, compute_pid = list_host_pids(cluster)
        signal_all([agent_pid], signal.SIGSTOP)
        time.sleep(6 if is_agent_killed else 0)
        served_seconds = get_served_seconds(connection)
        signal_all([compute_pid])
    time.sleep(0 if is_agent_killed else 6)
    signal_all([agent_pid], signal.SIGKILL if is_agent_killed else signal.SIGCONT)
    cluster.run("db", "drop", "shop")
    if is_agent_killed:
        cluster.run("node", "start", "agent-1")
    wait_until(lambda: not cluster.get_node("agent-1").get("has_unreported_usage", True))
    assert abs(get_billed_seconds(cluster) - served_seconds) < 3


@pytest.mark.parametrize("is_compute_killed", [True, False])
@pytest.mark.timing
def test_an_agent_that_resumes_bills_what_was_served_during_its_pause(start_cluster, is_compute_killed):
    cluster = start_cluster("--gateways", "1")
    start_time = time.monotonic()
    with psycopg.connect(cluster.create_database("shop", UNITS, UNITS), autocommit=True) as connection:
        agent_pid, compute_pid = list_host_pids(cluster)
        signal_all([agent_pid], signal.SIGSTOP)
        time.sleep(6)
        served_seconds = get_served_seconds(connection)
    outage_seconds = 4 if is_compute_killed else 0
    if is_compute_killed:
        signal_all([compute_pid])
    time.sleep(outage_seconds)
    signal_all([agent_pid], signal.SIGCONT)
    cluster.run("db", "drop", "shop")
    max_seconds = time.monotonic() - start_time - outage_seconds
    wait_until(lambda: not cluster.get_node("agent-1").get("has_unreported_usage", True))
    assert served_seconds - 3 < get_billed_seconds(cluster) < max_seconds + 1


@pytest.mark.parametrize("is_agent_killed", [True, False])
@pytest.mark.timing
def test_an_idle_compute_that_ends_early_in_a_pause_of_its_agent_is_billed(start_cluster, is_agent_killed):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", 1, 1), autocommit=True) as connection:
        if is_agent_killed:  # The compute must also watch an agent that has adopted it.
            signal_all(list_host_pids(cluster)[:1])
            start_nodes(cluster, "agent-1")
            wait_until(lambda: cluster.get_database_status("shop").get("units"))
        agent_pid, compute_pid = list_host_pids(cluster)
        signal_all([agent_pid], signal.SIGSTOP)
        time.sleep(4.5)
        served_seconds = UNITS * get_served_seconds(connection)
        signal_all([compute_pid])
    signal_all([agent_pid], signal.SIGKILL if is_agent_killed else signal.SIGCONT)
    cluster.run("db", "drop", "shop")
    if is_agent_killed:
        cluster.run("node", "start", "agent-1")
    wait_until(lambda: not cluster.get_node("agent-1").get("has_unreported_usage", True))
    assert UNITS * get_billed_seconds(cluster) > served_seconds - 2.5


@pytest.mark.timing
def test_a_period_that_starts_before_the_retained_hours_is_refused(cluster):
    assert "usage" in cluster.run_json("usage", "--from=-34d")
    for arguments in ([], ["shop"]):
        result = cluster.run("usage", *arguments, "--from=-36d", check=False)
        assert result.returncode == 1 and "--usage-retention-days is 35" in result.stderr
