"""A purge deletes only what the operator has given up, and a restore says what its source may lack."""

import concurrent.futures
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from control_plane_support import (
    create_with_row,
    find_leader,
    list_databases,
    make_api_caller,
    query_value,
    read_metric,
    signal_all,
    start_nodes,
    stop_nodes,
)
from test_archive import IDS_SQL, get_restore_error, get_time, insert_and_archive, read_restored
from test_fleet_restore import STORAGE_NAMES, call_etcd, replace_etcd, save_snapshot
from test_restore_clocks import set_clock_offset
from test_restore_points import insert_until_error, list_copy_states

from support.clients import run_psql
from support.cluster import wait_until


def count_volumes(cluster):
    return sum(read_metric(node, "tusker_storage_volumes") for node in cluster.get_nodes("storage"))


def test_a_purge_waits_for_the_archive_unless_the_loss_is_accepted(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    urls = {name: create_with_row(cluster, name) for name in ("forced", "source")}
    insert_and_archive(cluster, urls["source"], 2)
    wait_until(lambda: cluster.get_database_status("forced")["restorable"])
    directory.rename(tmp_path / "unmounted")
    for name, url in urls.items():
        run_psql(url, "INSERT INTO t VALUES (3)")
        cluster.drop_database(name)
    wait_until(lambda: len(list_databases(cluster, "purging")) == 2, 60)
    wait_until(lambda: "No such file" in list_databases(cluster, "purging")["source"]["waiting_for"])
    assert count_volumes(cluster) == 12

    # Only an id selects the database, so a namesake is safe.
    namesake_url = create_with_row(cluster, "forced", 4)
    assert cluster.run("db", "drop", "forced", "--purge", "--accept-data-loss", check=False).returncode == 1
    arguments = re.search(r'"tusker (db drop forced\S+ .*?)"', cluster.run("db", "list").stderr)[1].split()
    cluster.run(*arguments)
    assert query_value(namesake_url, IDS_SQL) == [4]

    (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: not list_databases(cluster, "purging"), 60)
    result = cluster.run("db", "restore", "source", "--at", "latest", "--to", "whole")
    assert query_value(result.stdout.strip(), IDS_SQL) == [1, 2, 3] and "warning" not in result.stderr
    result = cluster.run("db", "restore", arguments[2], "--at", "latest", "--to", "partial")
    assert "may have later commits" in result.stderr


def archive_a_commit_and_roll_back_its_copies(cluster, url):
    """Leaves the agent and all storage nodes stopped. Of those, only storage-1 and storage-2 have row 2."""
    old_directories = [cluster.data_directory / f"nodes/storage-{number}/data" for number in (3, 4)]
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    stop_nodes(cluster, "storage-3", "storage-4")
    for path in old_directories:
        shutil.copytree(path, path.with_name("old"))
    start_nodes(cluster, "storage-3", "storage-4")
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    stop_nodes(cluster, "storage-5", "storage-6")
    insert_and_archive(cluster, url, 2)
    stop_nodes(cluster, "agent-1", "storage-1", "storage-2", "storage-3", "storage-4")
    for path in old_directories:
        shutil.rmtree(path)
        path.with_name("old").rename(path)


def test_latest_is_not_the_history_that_a_recovery_abandoned(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    volume_directory = directory / cluster.get_database_status("source")["id"]
    archive_a_commit_and_roll_back_its_copies(cluster, url)
    start_nodes(cluster, "storage-3", "storage-4", "storage-5", "storage-6", "agent-1")
    cluster.run("db", "recover", "source", "--max-rollback-nodes", 1, "--accept-data-loss")
    assert query_value(url, IDS_SQL) == [1]
    old_images = set(volume_directory.glob("image-0-0-0-*"))
    result = cluster.run("db", "restore", "source", "--at", "latest", "--to", "first", check=False)
    assert "abandoned" in result.stderr or query_value(result.stdout.strip(), IDS_SQL) == [1]
    insert_and_archive(cluster, url, 3)
    assert read_restored(cluster, "latest") == [1, 3]

    # The cluster is lost before the image of the recovered database is complete, and so before that
    # image has superseded the gap marker.
    cluster.run("down")
    for path in set(volume_directory.glob("image-*")) - old_images:
        path.unlink()
    marker_path = next(volume_directory.glob("abandoned-*-marker"))
    marker_path.with_name(marker_path.name.replace("abandoned", "gap")).touch()
    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    abandoned_time = re.search(r"with --at (\S+)", get_restore_error(empty_cluster, "latest"))[1]
    assert read_restored(empty_cluster, abandoned_time) == [1, 2]


def test_latest_knows_of_a_recovery_while_the_storage_nodes_are_down(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    survivor_names = [f"storage-{number}" for number in (3, 4, 5, 6)]
    archive_a_commit_and_roll_back_its_copies(cluster, url)
    make_api_caller(cluster)("POST", "/v1/databases/source/recover", {"max_rollback_nodes": 1})
    assert "may have abandoned" in get_restore_error(cluster, "latest")

    # No archiver can write the abandonment marker.
    directory.rename(tmp_path / "unmounted")
    start_nodes(cluster, *survivor_names, "agent-1")
    log_path = cluster.data_directory / "nodes/controller-1/log"
    wait_until(lambda: "saved the outcome of its recovery" in log_path.read_text(), 60)
    assert query_value(url, IDS_SQL) == [1]
    stop_nodes(cluster, *survivor_names)
    (tmp_path / "unmounted").rename(directory)
    assert 'that "db recover" abandoned' in get_restore_error(cluster, "latest")

    # Once the archive has the recovered database, a restore needs none of its storage nodes.
    cluster.run("up", "--storage-nodes", "12")
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6, 60)
    wait_until(lambda: cluster.get_database_status("source")["state"] != "stalled", 60)
    insert_and_archive(cluster, url, 3)
    stop_nodes(cluster, "storage-1", "storage-2", *survivor_names)
    assert read_restored(cluster, "latest") == [1, 3]


@pytest.mark.parametrize("retention", ["7d", "0"])
def test_a_recovery_begins_only_once_the_archive_has_recorded_it(start_cluster, tmp_path, retention):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    archive_a_commit_and_roll_back_its_copies(cluster, url)
    cluster.run("db", "resize", "source", "--archive-retention", retention, "--yes")
    directory.rename(tmp_path / "unmounted")
    start_nodes(cluster, "storage-3", "storage-4", "storage-5", "storage-6", "agent-1")
    command = ("db", "recover", "source", "--max-rollback-nodes", 1, "--accept-data-loss")
    assert "the archive cannot record it" in cluster.run(*command, check=False).stderr
    assert cluster.run(*command, "--ignore-archive", check=False).returncode != 0
    assert "may open with" not in (cluster.data_directory / "nodes/controller-1/log").read_text()
    (tmp_path / "unmounted").rename(directory)
    cluster.run(*command)
    assert query_value(url, IDS_SQL) == [1]
    cluster.run("down")
    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    result = empty_cluster.run("db", "restore", "source", "--at", "latest", "--to", "copy", check=False)
    assert "abandoned" in result.stderr or query_value(result.stdout.strip(), IDS_SQL) == [1]


def test_new_databases_avoid_storage_nodes_that_have_just_died(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    url = create_with_row(cluster, "source")
    moment = insert_and_archive(cluster, url, 2)
    member_names = cluster.get_database_status("source")["storage_nodes"]
    # These have the lowest load. The controller counts them as up until their polls time out.
    pids = [node["pid"] for node in cluster.get_nodes("storage") if node["name"] not in member_names]
    signal_all(pids)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        creation = executor.submit(cluster.run, "db", "create", "other")
        assert read_restored(cluster, moment) == [1]
        creation.result()


def test_a_step_of_the_wall_clock_ends_no_grace_period_or_retention(start_cluster, tmp_path):
    shim_path, source_path = tmp_path / "clock_shim.so", Path(__file__).with_name("clock_shim.c")
    compiler_flags = ["-shared", "-fPIC", f"-DOFFSET_SECONDS={8 * 24 * 3600}"]
    subprocess.run(["cc", *compiler_flags, "-o", shim_path, source_path], check=True)
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path / "archive")
    url = create_with_row(cluster, "shop")
    cluster.run("db", "create", "other", "--archive-retention", "0")
    create_with_row(cluster, "source")
    cluster.drop_database("source")
    wait_until(lambda: list(tmp_path.glob("archive/databases/source.*.*.*.[1-9]*")), 60)
    cluster.run("db", "drop", "shop")
    stop_nodes(cluster, "controller-1", "storage-6")
    asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    environment = os.environ | {"LD_PRELOAD": str(shim_path), "ASAN_OPTIONS": asan_options}
    subprocess.run(cluster.make_command("node", "start", "controller-1"), env=environment, check=True)
    # Only a round of purges deletes the copy on a node that returns.
    cluster.drop_database("other")
    start_nodes(cluster, "storage-6")
    wait_until(lambda: read_metric(cluster.get_node("storage-6"), "tusker_storage_volumes") < 2)
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "controller-1")
    cluster.run("db", "undrop", "shop")
    assert query_value(url, IDS_SQL) == [1]
    assert read_restored(cluster, "latest") == [1]


def count_tombstones(cluster):
    return len(call_etcd(cluster, "get", "--prefix", "--keys-only", "/tusker/tombstones/").split())


def test_a_purged_copy_is_deleted_on_a_removed_node_that_returns_after_a_week(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--no-archive", "--node-flag=controller:--inventory-seconds=1")
    for name in "purged", "replaced":
        create_with_row(cluster, name)
    cluster.run("up", "--storage-nodes", "9")
    node = cluster.get_node("storage-6")
    wait_until(lambda: read_metric(node, "tusker_storage_volumes") == 2)
    stop_nodes(cluster, "storage-6")
    wait_until(lambda: cluster.get_node("storage-6")["state"] != "up")
    cluster.drop_database("purged")
    cluster.run("node", "drain", "storage-6")
    wait_until(lambda: "storage-6" not in cluster.get_database_status("replaced")["storage_nodes"], 60)
    make_api_caller(cluster)("DELETE", "/v1/nodes/storage-6")
    cluster.drop_database("replaced")
    create_with_row(cluster, "witness")
    cluster.drop_database("witness")
    wait_until(lambda: count_tombstones(cluster) == 3)
    set_clock_offset(cluster, "controller-1", 8 * 24 * 3600, tmp_path)
    wait_until(lambda: count_tombstones(cluster) < 3)
    start_nodes(cluster, "storage-6")
    make_api_caller(cluster)("POST", "/v1/nodes", {key: node[key] for key in ("name", "zone", "address")})
    wait_until(lambda: read_metric(node, "tusker_storage_volumes") == 0)
    wait_until(lambda: count_tombstones(cluster) == 0)


def test_a_snapshot_from_during_a_clone_does_not_purge_the_finished_database(start_cluster):
    flags = ("--node-flag=storage:--repair-mib-per-second=2", "--node-flag=controller:--inventory-seconds=1")
    cluster = start_cluster("--gateways", "1", *flags)
    filler_sql = "CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 8000) n"
    run_psql(create_with_row(cluster, "template"), filler_sql)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        clone = executor.submit(cluster.run, "db", "clone", "template", "shop", "--full-copy")
        wait_until(lambda: clone.done() or list_databases(cluster, "creating"))
        save_snapshot(cluster)
        url = clone.result().stdout.strip()
    run_psql(url, "DROP TABLE filler")
    cluster.drop_database("template")
    cluster.run("up", "--storage-nodes", "12")
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        list(executor.map(lambda number: cluster.run("node", "drain", f"storage-{number}"), range(1, 7)))
    old_nodes = [cluster.get_node(f"storage-{number}") for number in range(1, 7)]
    wait_until(lambda: not any(read_metric(node, "tusker_storage_volumes") for node in old_nodes), 90)
    cluster.run("db", "drop", "shop")

    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    wait_until(lambda: not list_databases(cluster, "creating"))
    cluster.run("up")  # Registers the new storage nodes.
    wait_until(lambda: "shop" in list_databases(cluster, "dropped"))
    cluster.run("db", "undrop", "shop")
    assert query_value(url, IDS_SQL) == [1]


def test_a_purge_by_name_spares_a_database_that_a_snapshot_has_as_unfinished(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=storage:--repair-mib-per-second=2")
    filler_sql = "CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 8000) n"
    run_psql(create_with_row(cluster, "template"), filler_sql)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        clone = executor.submit(cluster.run, "db", "clone", "template", "staging", "--full-copy")
        wait_until(lambda: clone.done() or list_databases(cluster, "creating"))
        save_snapshot(cluster)
        url = clone.result().stdout.strip()
    cluster.run("db", "rename", "staging", "live")
    stop_nodes(cluster, *STORAGE_NAMES)
    replace_etcd(cluster, restores_snapshot=True)
    find_leader(cluster)
    result = cluster.run("db", "drop", "staging", "--purge", "--yes", check=False)
    assert result.returncode == 1 and "purge it as staging." in result.stderr
    start_nodes(cluster, *STORAGE_NAMES)
    wait_until(lambda: "live" in list_databases(cluster))
    assert query_value(url.replace("/staging", "/live"), IDS_SQL) == [1]


def test_a_time_after_the_end_of_the_grace_period_can_be_restored(start_cluster, tmp_path):
    flags = ("--archive-dir", tmp_path, "--node-flag=controller:--drop-grace-seconds=0")
    cluster = start_cluster("--gateways", "1", *flags)
    create_with_row(cluster, "source")
    cluster.run("db", "drop", "source")
    wait_until(lambda: list(tmp_path.glob("databases/source.*.*.*.[1-9]*")), 60)
    assert read_restored(cluster, "now") == [1]


def test_a_dropped_volume_is_opened_again_if_its_nodes_do_not_know_the_last_commit(start_cluster, tmp_path):
    # Without an archive, a drop does not open the volume. A crash during that opening leaves the same state.
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "source", -1)
    acknowledged_ids = set()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        executor.submit(insert_until_error, url, 0, 1, acknowledged_ids)
        try:
            wait_until(lambda: len(acknowledged_ids) > 20)
        finally:
            cluster.run("db", "drop", "source")
    stop_nodes(cluster, "controller-1")
    cluster.run("up", "--archive-dir", tmp_path)
    arguments = ("db", "restore", "source", "--at", "now", "--to", "restored")
    restored_url = wait_until(lambda: cluster.run(*arguments, check=False).stdout.strip(), 60)
    assert acknowledged_ids <= set(query_value(restored_url, IDS_SQL))


def test_restore_does_not_take_a_namesake_for_a_database_without_an_archive(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    cluster.run("db", "create", "source", "--archive-retention", "0")
    create_with_row(cluster, "staging")
    moment = get_time()
    cluster.drop_database("source")
    cluster.run("db", "rename", "staging", "source")
    assert "no database" in get_restore_error(cluster, moment)


def test_a_grace_period_does_not_run_while_the_controller_is_paused(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=controller:--drop-grace-seconds=15")
    url = create_with_row(cluster, "shop")
    controller_pid = cluster.get_node("controller-1")["pid"]
    call_leader = make_api_caller(cluster)
    call_leader("DELETE", "/v1/databases/shop")
    time.sleep(1.5)  # A round of purges starts the timer.
    signal_all([controller_pid], signal.SIGSTOP)
    time.sleep(15)
    signal_all([controller_pid], signal.SIGCONT)
    time.sleep(3)
    cluster.run("db", "undrop", "shop")
    assert query_value(url, IDS_SQL) == [1]


def test_a_purge_does_not_take_unmounted_disks_for_an_earlier_purge(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    run_psql(url, "INSERT INTO t VALUES (3)")
    cluster.drop_database("source")
    nodes = {node["name"]: Path(node["data_dir"]) for node in cluster.get_nodes("storage")}
    stop_nodes(cluster, *nodes)
    for path in nodes.values():
        path.rename(path.with_name("unmounted"))
    (tmp_path / "unmounted").rename(directory)
    start_nodes(cluster, *nodes)
    wait_until(lambda: list_databases(cluster, "purging"))
    stop_nodes(cluster, *nodes)
    for path in nodes.values():
        shutil.rmtree(path)
        path.with_name("unmounted").rename(path)
    start_nodes(cluster, *nodes)
    wait_until(lambda: not list_databases(cluster, "purging"), 90)
    assert read_restored(cluster, "latest") == [1, 2, 3]


def test_a_repeated_purge_ends_after_a_restore_of_etcd(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "source")
    save_snapshot(cluster)
    stop_nodes(cluster, "storage-6")
    cluster.drop_database("source")
    wait_until(lambda: list(tmp_path.glob("databases/source.*.*.*.[1-9]*")), 60)
    replace_etcd(cluster, restores_snapshot=True)
    start_nodes(cluster, "storage-6")
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    cluster.run("db", "drop", "source", "--purge", "--yes")
    wait_until(lambda: count_volumes(cluster) == 0 and cluster.get_node("storage-1")["database_count"] == 0)


def test_a_repeated_purge_ends_if_the_archive_has_expired(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    cluster.run("db", "create", "source", "--archive-retention", "1s")
    directory = tmp_path / cluster.get_database_status("source")["id"]
    save_snapshot(cluster)
    cluster.drop_database("source")
    wait_until(lambda: count_volumes(cluster) == 0, 60)
    wait_until(lambda: not directory.exists() and not list(tmp_path.glob("databases/source.*")), 60)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: list(tmp_path.glob("databases/source.*")), 60)
    cluster.drop_database("source")
    wait_until(lambda: cluster.get_node("storage-1")["database_count"] == 0)


def test_a_purge_does_not_take_an_empty_archive_for_an_expired_one(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    wait_until((directory / "databases").exists)
    directory.rename(tmp_path / "unmounted")
    create_with_row(cluster, "source")
    cluster.drop_database("source")
    nodes = {node["name"]: Path(node["data_dir"]) for node in cluster.get_nodes("storage")}
    stop_nodes(cluster, *nodes)
    for path in nodes.values():
        path.rename(path.with_name("unmounted"))
    # The archive can be listed, but takes no entry.
    (tmp_path / "unmounted/databases/names").touch()
    (tmp_path / "unmounted").rename(directory)
    start_nodes(cluster, *nodes)
    wait_until(lambda: list_databases(cluster, "purging"))
    stop_nodes(cluster, *nodes)
    (directory / "databases/names").unlink()
    for path in nodes.values():
        shutil.rmtree(path)
        path.with_name("unmounted").rename(path)
    start_nodes(cluster, *nodes)
    wait_until(lambda: not list_databases(cluster, "purging"), 90)
    assert read_restored(cluster, "latest") == [1]


def test_a_clone_in_progress_does_not_make_another_restore_ambiguous(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path,
                            "--node-flag=storage:--repair-mib-per-second=2")
    create_with_row(cluster, "source")
    run_psql(cluster.create_database("other"),
             "CREATE TABLE t AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 5000) n")
    cluster.drop_database("source")
    with subprocess.Popen(cluster.make_command("db", "clone", "other", "rehearsal", "--full-copy")) as clone:
        wait_until(lambda: list_databases(cluster, "creating") or clone.poll() is not None)
        moment = get_time()
    assert read_restored(cluster, moment) == [1]
    wait_until(lambda: list(tmp_path.glob("databases/rehearsal.*[0-9]")))
    cluster.run("down")
    assert read_restored(start_cluster("--gateways", "1", "--archive-dir", tmp_path), moment) == [1]
