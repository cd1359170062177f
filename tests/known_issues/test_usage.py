"""Open bugs of metering."""

import psycopg
import pytest
from control_plane_support import signal_all
from test_usage_failures import UNITS, get_billed_seconds, list_host_pids

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the compute has counted that time")
def test_time_without_an_agent_is_billed_if_the_compute_ends_first(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", UNITS, UNITS), autocommit=True) as connection:

        def get_served_seconds():
            return connection.execute("SELECT unit_seconds FROM tusker_status").fetchone()[0] / UNITS

        agent_pid, compute_pid = list_host_pids(cluster)
        signal_all([agent_pid])
        expected_seconds = get_served_seconds() + 2
        wait_until(lambda: get_served_seconds() > expected_seconds + 2)
        signal_all([compute_pid])
    cluster.run("db", "drop", "shop")
    cluster.run("node", "start", "agent-1")
    wait_until(lambda: not cluster.get_node("agent-1").get("has_unreported_usage", True))
    assert get_billed_seconds(cluster) > expected_seconds
