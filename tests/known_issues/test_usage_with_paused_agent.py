"""Open bugs of metering."""

import signal
import time

import psycopg
import pytest
from control_plane_support import signal_all
from test_usage_failures import UNITS, get_billed_seconds, list_host_pids

from support.cluster import wait_until


def get_served_seconds(connection):
    return connection.execute("SELECT unit_seconds FROM tusker_status").fetchone()[0] / UNITS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its connection to the compute stays open")
@pytest.mark.parametrize("is_agent_killed", [True, False])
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
