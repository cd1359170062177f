"""A purge deletes no unarchived commit by itself, and a restore says what its source may lack."""

import re
import shutil

from control_plane_support import (
    create_with_row,
    list_databases,
    query_value,
    read_metric,
    start_nodes,
    stop_nodes,
)
from test_archive import IDS_SQL, get_restore_error, insert_and_archive, read_restored
from test_restore_points import list_copy_states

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


def test_latest_is_not_the_history_that_a_recovery_abandoned(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    volume_directory = directory / cluster.get_database_status("source")["id"]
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
