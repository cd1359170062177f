"""Lost or damaged objects are found and replaced without a command, and `restorable` never includes them."""

import datetime
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import create_with_row, query_value, stop_nodes
from test_archive import IDS_SQL, get_restore_error, insert_and_archive, list_ranges, read_restored
from test_fleet_restore import STORAGE_NAMES, replace_etcd, save_snapshot

from support.clients import run_psql
from support.cluster import wait_until


def damage_file(path):
    contents = path.read_bytes()
    path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))


def test_every_object_of_the_catalog_is_written_again(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    for name in ("first", "second", "third"):
        create_with_row(cluster, name)
    wait_until(lambda: len(list(tmp_path.glob("databases/*.*[0-9]"))) == 3)
    entry_paths = sorted(tmp_path.glob("databases/*.*[0-9]"), key=lambda path: path.name.split(".")[1])
    history_path = tmp_path / "databases/names" / entry_paths[0].name.split(".")[1]
    contents = {path: path.read_bytes() for path in (history_path, *entry_paths)}
    history_path.unlink()
    damage_file(entry_paths[1])
    entry_paths[2].unlink()
    assert "is damaged" in cluster.get_database_status(entry_paths[1].name.split(".")[0])["archive_error"]
    wait_until(lambda: all(path.exists() and path.read_bytes() == contents[path] for path in contents), 60)


def test_a_database_without_an_entry_is_restored_by_its_id(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "other")
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    wait_until(lambda: list_ranges(cluster, "other"))
    database_id = cluster.get_database_status("source")["id"]
    cluster.run("db", "restore", "other", "--at", "latest", "--to", "rehearsal", "--archive-retention", "0")
    cluster.run("down")
    next(tmp_path.glob("databases/source.*")).unlink()

    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    assert f"source.{database_id}" in get_restore_error(empty_cluster, "latest")
    for reference, name, ids in ((f"source.{database_id}", "source", [1, 2]), ("other", "other", [1])):
        result = empty_cluster.run("db", "restore", reference, "--at", "latest", "--to", name)
        assert query_value(result.stdout.strip(), IDS_SQL) == ids and "may have later" in result.stderr


@pytest.mark.parametrize("fault", ["missing", "damaged"])
def test_an_idle_database_replaces_an_unusable_image(start_cluster, tmp_path, fault):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "template")
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    cluster.drop_database("template")
    lost_moment = insert_and_archive(cluster, url, 2)
    directory = tmp_path / cluster.get_database_status("source")["id"]
    path = next(directory.glob("pages-*"))
    if fault == "missing":
        path.unlink()
    else:
        damage_file(path)
    wait_until(lambda: len(list(directory.glob("image-*[0-9]"))) == 2, 120)
    [time_range] = list_ranges(cluster)
    parse_time = datetime.datetime.fromisoformat
    assert parse_time(time_range["start_time"]) > parse_time(lost_moment)
    cluster.run("down")
    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    assert read_restored(empty_cluster, time_range["start_time"]) == [1, 2]
    assert read_restored(empty_cluster, "latest") == [1, 2]


def test_a_restore_waits_for_the_directory_and_passes_over_a_damaged_image(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    # An image is due after half of it. The first expires only once a later one is older than all of it.
    cluster.run("db", "resize", "source", "--archive-retention", "30s", "--yes")

    def commit_and_list_images():
        run_psql(url, "UPDATE t SET id = id")
        return len(list(directory.glob("*/image-*[0-9]"))) > 1

    wait_until(commit_and_list_images, 90)
    cluster.run("down")
    for path in directory.glob("*/pages-*[0-9]"):
        damage_file(path)
    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    assert "the next restore uses an earlier image" in get_restore_error(empty_cluster, "latest")
    directory.rename(tmp_path / "unmounted")
    with ThreadPoolExecutor(1) as executor:
        restore = executor.submit(read_restored, empty_cluster, "latest")
        time.sleep(2)
        (tmp_path / "unmounted").rename(directory)
        assert restore.result() == [1, 2]


@pytest.mark.parametrize("is_lost, empties_etcd", [(False, False), (True, False), (False, True)])
def test_a_new_leader_does_not_replace_an_unmounted_archive(start_cluster, tmp_path, is_lost, empties_etcd):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    create_with_row(cluster, "source")
    wait_until(lambda: list(directory.glob("databases/source.*[0-9]")))
    stop_nodes(cluster, "controller-1", *STORAGE_NAMES)
    directory.rename(tmp_path / "unmounted")
    directory.mkdir()
    if empties_etcd:
        replace_etcd(cluster, restores_snapshot=False)
    cluster.run("up")
    wait_until(lambda: any(directory.iterdir())
               or "mount the archive" in cluster.run("status", check=False).stderr)
    assert not any(directory.iterdir())
    if is_lost:
        (directory / "databases").mkdir()
    else:
        (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: list(directory.glob("databases/source.*[0-9]")) and list_ranges(cluster), 60)
    assert read_restored(cluster, "latest") == [1]


def test_the_retention_of_an_etcd_snapshot_is_not_applied(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    url = cluster.run("db", "create", "source", "--archive-retention", "2s").stdout.strip()
    save_snapshot(cluster)
    cluster.run("db", "resize", "source", "--archive-retention", "7d")
    run_psql(url, "CREATE TABLE t (id int)")
    for row_id in (1, 2):
        insert_and_archive(cluster, url, row_id)
    paused_pid = cluster.get_node(cluster.get_database_status("source")["archive_node"])["pid"]
    image_paths = set(tmp_path.glob("*/image-*"))
    # Its timeout delays the adoption of the newer record. With the old retention, an image would be due.
    os.kill(paused_pid, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor, psycopg.connect(url, autocommit=True) as session:
        restore = executor.submit(lambda: (replace_etcd(cluster, restores_snapshot=True), time.sleep(6)))
        while not restore.done():
            session.execute("INSERT INTO t VALUES (3)")
            time.sleep(0.1)
        restore.result()
    os.kill(paused_pid, signal.SIGCONT)
    assert set(tmp_path.glob("*/image-*")) == image_paths
