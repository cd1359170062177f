"""The copies keep unarchived log without the help of a controller."""

import os
import time

import pytest
from control_plane_support import create_with_row, read_metric, start_nodes, stop_nodes
from fault_support import FaultShim
from test_archive import get_time, insert_and_archive, list_ranges, read_restored
from test_restore_points import list_copy_states
from test_s3_archive import FILLER_SQL

from support.clients import run_psql
from support.cluster import wait_until


@pytest.mark.parametrize("restarts_copies", [False, True])
def test_no_gap_follows_the_loss_of_the_archiver_and_the_controller(start_cluster, tmp_path, monkeypatch,
                                                                    restarts_copies):
    # Log is held only while the disk has room, which must not depend on the machine that runs the test.
    shim = FaultShim(tmp_path)
    shim.set_fault("free-bytes", 20 * 2**30)
    for name, value in shim.get_environment().items() - os.environ.items():
        monkeypatch.setenv(name, value)
    limits = ("--retained-log-mib=1", "--retained-log-seconds=1", "--redo-memory-mib=16")
    cluster = start_cluster("--gateways", "1", *(f"--node-flag=storage:{limit}" for limit in limits))
    url = create_with_row(cluster, "source")
    # The other copies get their holds one round of the controller after the archiver's first task.
    wait_until(lambda: list_ranges(cluster))
    insert_and_archive(cluster, url, 2)
    archive_node, nodes = cluster.get_database_status("source")["archive_node"], cluster.get_nodes("storage")
    wait_until(lambda: not any(read_metric(node, "tusker_storage_archive_held_volumes") for node in nodes))
    stop_nodes(cluster, "controller-1", archive_node)
    other_names = [node["name"] for node in nodes if node["name"] != archive_node]
    if restarts_copies:
        stop_nodes(cluster, *other_names)
        start_nodes(cluster, *other_names)
        time.sleep(2)  # Longer than --retained-log-seconds.
    run_psql(url, "INSERT INTO t VALUES (3)")
    during_outage = get_time()
    run_psql(url, FILLER_SQL)
    run_psql(url, FILLER_SQL.replace("filler", "second_filler"))
    start_nodes(cluster, "controller-1")
    insert_and_archive(cluster, url, 4)
    assert len(list_ranges(cluster)) == 1
    assert read_restored(cluster, during_outage) == [1, 2, 3]


def test_unarchived_log_survives_the_replacement_of_every_copy(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    create_with_row(cluster, "template")
    # No copy of a clone has the log from LSN 0, so an empty one is rebuilt from pages.
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    run_psql(url, "INSERT INTO t VALUES (3)")
    unarchived_moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (4)")
    for node in cluster.get_nodes("storage"):
        cluster.run("node", "replace", node["name"])
        wait_until(lambda: list_copy_states(cluster) == ["current"] * 6, 60)
    (tmp_path / "unmounted").rename(directory)
    insert_and_archive(cluster, url, 5)
    assert read_restored(cluster, unarchived_moment) == [1, 2, 3]


def test_the_lag_continues_when_another_node_takes_over(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    run_psql(url, "INSERT INTO t VALUES (3)")
    wait_until(lambda: cluster.get_database_status("source")["archive_lag_seconds"] >= 2)
    first_name = cluster.get_database_status("source")["archive_node"]
    stop_nodes(cluster, first_name)

    def has_successor_failed():
        status = cluster.get_database_status("source")
        assert status["archive_lag_seconds"] >= 2
        return status["archive_node"] != first_name and first_name not in status["archive_error"]

    wait_until(has_successor_failed, 60)
    (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: cluster.get_database_status("source")["archive_lag_seconds"] == 0, 60)
    wait_until(lambda: "archive_error" not in cluster.get_database_status("source"))


@pytest.mark.parametrize("is_clone", [False, True])
def test_every_copy_holds_the_log_of_a_new_database(start_cluster, tmp_path, is_clone):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path / "archive")
    cluster.run("db", "create", "source", "--archive-retention", "0")
    nodes = cluster.get_nodes("storage")

    def count_holders():
        return sum(read_metric(node, "tusker_storage_archive_held_volumes") > 0 for node in nodes)

    wait_until(lambda: count_holders() == 0)
    command = ["clone", "source", "shop"] if is_clone else ["create", "shop"]
    cluster.run("db", *command, "--archive-retention", "1d")
    stop_nodes(cluster, "controller-1")
    assert count_holders() >= 4
