"""Usage survives the loss of etcd's newer data, and that of an agent's newer file."""

import time

import pytest
from test_fleet_reports import get_unit_seconds, wait_for_standby
from test_fleet_restore import replace_etcd, save_snapshot
from test_restore_clocks import set_clock_offset

from support.cluster import wait_until

FLAGS = ("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")


def get_hourly_usage(cluster):
    result = cluster.run("usage", "shop", "--json", check=False)
    return cluster.run_json("usage", "shop")["usage"] if result.returncode == 0 else []


def list_running_hours(cluster):
    """An hour that begins during a test can have a row with only stored bytes."""
    return [row for row in get_hourly_usage(cluster) if row["unit_seconds"]]


@pytest.mark.parametrize("restores_snapshot", [True, False])
def test_a_closed_hour_survives_the_loss_of_etcd(start_cluster, tmp_path, restores_snapshot):
    cluster = start_cluster(*FLAGS, "--node-flag", "controller:--inventory-seconds=1")
    save_snapshot(cluster)
    cluster.create_database("shop", 8, 8)
    # The size is that of the last checkpoint. The first is due after 30 s, or 60 s if the volume is not idle.
    wait_until(lambda: any(row["unit_seconds"] and row["stored_bytes"] for row in get_hourly_usage(cluster)),
               timeout_seconds=90)
    cluster.drop_database("shop")  # Nothing adds to its totals afterwards.
    set_clock_offset(cluster, "agent-1", 3600, tmp_path)
    directory = cluster.data_directory / "nodes/agent-1/data"
    # The agent has closed the hour once its file no longer has the totals.
    wait_until(lambda: b"shop" not in (directory / "usage").read_bytes())
    wait_until(lambda: any(path.name.isdigit() for path in directory.glob("usage-backup/*")))
    expected_rows = list_running_hours(cluster)
    assert expected_rows
    for _ in range(2):
        replace_etcd(cluster, restores_snapshot)
        wait_until(lambda: list_running_hours(cluster) == expected_rows)


def test_usage_is_billed_after_a_restart_from_an_older_usage_file(start_cluster):
    cluster = start_cluster(*FLAGS)
    usage_path = cluster.data_directory / "nodes/agent-1/data/usage"
    old_contents = usage_path.read_bytes()  # As on a disk that takes no more writes.
    cluster.create_database("shop", 64, 64)
    wait_until(lambda: get_unit_seconds(cluster) > 200)
    cluster.run("db", "resize", "shop", "--min-units=1", "--max-units=1", "--wait")
    start_time = time.monotonic()
    pid = cluster.get_database_status("shop")["pid"]
    cluster.run("db", "restart", "shop")  # The counter of the first process is then gone.
    wait_until(lambda: cluster.get_database_status("shop")["pid"] not in (pid, None))
    cluster.run("node", "stop", "agent-1")
    first_total = get_unit_seconds(cluster)
    usage_path.write_bytes(old_contents)
    cluster.run("node", "start", "agent-1")
    wait_until(lambda: get_unit_seconds(cluster) > first_total + 4)
    # At most the last two reports of the first process can have been missing from `first_total`.
    assert get_unit_seconds(cluster) <= first_total + time.monotonic() - start_time + 2 * 64


def test_a_restore_of_etcd_starts_no_replica_of_a_purged_database(start_cluster):
    def list_compute_directories(database):
        return list(cluster.data_directory.glob(f"nodes/agent-*/data/computes/{database['id']}"))

    cluster = start_cluster(*FLAGS, "--compute-hosts", "2")
    cluster.run("db", "create", "shop", "--min-replicas", 1, "--archive-retention", 0)
    wait_for_standby(cluster)
    database = cluster.get_database_status("shop")
    assert len(list_compute_directories(database)) == 2
    save_snapshot(cluster)
    cluster.drop_database("shop")
    wait_until(lambda: not list_compute_directories(database))
    wait_until(lambda: not cluster.run_json("db", "list")["databases"])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: all(node["state"] == "up" for node in cluster.get_nodes("agent")))
    cluster.run("db", "create", "other", "--min-replicas", 1)  # Both hosts apply their updates in order.
    wait_until(lambda: len(list_compute_directories(cluster.get_database_status("other"))) == 2)
    assert list_compute_directories(database) == []
