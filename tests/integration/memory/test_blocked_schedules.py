"""A schedule gets its units from a neighbor whose catalog or sessions hold them, if any host has room."""

import contextlib
import os
import signal

import pytest
from test_memory_progress import connect, get_value

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def create_large_catalog(connection):
    """It needs 5 or 6 units."""
    for index in range(120):
        connection.execute(f"CREATE FUNCTION f{index}() RETURNS text LANGUAGE sql"
                           f" AS $$ SELECT '{'x' * 700_000}' $$")


def create_on_host(cluster, name, host, *units):
    url = cluster.create_database(name, *units)
    cluster.run("db", "move", name, "--host", host)
    return url


def test_busy_neighbor_that_blocks_a_schedule_is_reported_and_moved(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "10")
    create_on_host(cluster, "sale", "agent-1")
    url = create_on_host(cluster, "shop", "agent-1")
    cluster.run("node", "drain", "agent-2")
    with connect(url) as connection:
        create_large_catalog(connection)
        connection.execute("CREATE TABLE seat AS SELECT 7 AS id; SET application_name = 'kept'")
        cluster.run("db", "schedule", "sale", "--at=now", "--units=10", "--for=1h")

        def get_status_under_load():
            assert get_value(connection, "TABLE seat") == 7
            return cluster.get_database_status("sale")

        wait_until(lambda: "another database" in get_status_under_load().get("schedule_risk", ""), 60)
        cluster.run("node", "undrain", "agent-2")
        wait_until(lambda: get_status_under_load()["units"] == 10, 60)
        wait_until(lambda: "schedule_risk" not in get_status_under_load())
        assert get_value(connection, "SHOW application_name") == "kept"


def test_failover_leaves_a_schedule_the_units_that_a_catalog_would_take(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "3", "--host-units", "10")
    create_on_host(cluster, "sale", "agent-2")
    create_on_host(cluster, "other", "agent-3", 3, 3)  # So that the sale's host is the least loaded.
    # Whatever its last size is, that fits beside the other database.
    with contextlib.closing(connect(create_on_host(cluster, "shop", "agent-1", 1, 7))) as connection:
        create_large_catalog(connection)
    cluster.run("db", "schedule", "sale", "--at=+1h", "--units=10", "--for=1h")
    pid = cluster.get_database_status("shop")["pid"]
    cluster.signal_node("agent-1")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: cluster.get_database_status("shop")["host"] != "agent-1", 60)
    assert cluster.get_database_status("shop")["host"] == "agent-3"
