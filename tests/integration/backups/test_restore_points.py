"""A restore has exactly the commits and sequence changes of its moment, whatever happened to its source."""

import concurrent.futures
import contextlib
import datetime
import itertools
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pytest
from control_plane_support import (
    call_api,
    create_with_row,
    list_databases,
    query_value,
    read_metric,
    start_nodes,
    stop_nodes,
)
from test_archive import IDS_SQL, get_restore_error, get_time, insert_and_archive, list_ranges, read_restored

from support.clients import run_psql
from support.cluster import wait_until

# An image of FILLER_SQL's table then takes a minute, unless it is a seeding's.
SLOW_IMAGES_FLAG = "--node-flag=storage:--scrub-mib-per-second=1"
FILLER_SQL = "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 60000)"


def get_volume_directory(cluster, archive_directory):
    return archive_directory / cluster.get_database_status("source")["id"]


def list_copy_states(cluster):
    return [copy["state"] for copy in cluster.get_database_status("source")["copies"]]


def test_the_first_seconds_survive_the_archiving_node(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    first_moment = get_time()
    directory = get_volume_directory(cluster, tmp_path)
    archive_node = cluster.get_database_status("source")["archive_node"]
    pid = cluster.get_node(archive_node)["pid"]
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        load = executor.submit(run_psql, url, FILLER_SQL)
        deadline = time.monotonic() + 60
        while not any(path.suffix == "" for path in directory.glob("log-*")):
            assert time.monotonic() < deadline
        os.kill(pid, signal.SIGKILL)
        load.result()
    cluster.run("node", "start", archive_node)
    insert_and_archive(cluster, url, 2)
    assert read_restored(cluster, first_moment) == [1]


def test_a_restore_has_the_sequence_changes_before_its_time_only(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    run_psql(url, "CREATE SEQUENCE s")
    run_psql(url, "SELECT setval('s', 100)")
    before_reset = get_time()
    run_psql(url, "BEGIN; DELETE FROM t; SELECT setval('s', 1, false); COMMIT")
    before_use = get_time()
    run_psql(url, "SELECT max(nextval('s')) FROM generate_series(1, 1000)")
    insert_and_archive(cluster, url, 2)

    def read_state(restored_url):
        return query_value(restored_url, IDS_SQL), query_value(restored_url, "SELECT nextval('s')")

    assert read_restored(cluster, before_reset, read_state) == ([1], 101)
    assert read_restored(cluster, before_use, read_state) == (None, 1)


def insert_until_error(url, first_id, step, acknowledged_ids):
    with contextlib.suppress(psycopg.Error), psycopg.connect(url, autocommit=True) as connection:
        for row_id in itertools.count(first_id, step):
            connection.execute(f"INSERT INTO t VALUES ({row_id})")
            acknowledged_ids.add(row_id)


@pytest.mark.parametrize("drop_flags", [[], ["--purge", "--yes"]])
def test_a_drop_under_load_archives_every_commit(start_cluster, tmp_path, drop_flags):
    cluster = start_cluster("--archive-dir", tmp_path)
    url = create_with_row(cluster, "source", -1)
    acknowledged_ids = set()
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        for index in range(4):
            executor.submit(insert_until_error, url, index, 4, acknowledged_ids)
        try:
            wait_until(lambda: len(acknowledged_ids) > 200)
        finally:
            cluster.run("db", "drop", "source", *drop_flags)
    for moment in ("latest", "now"):
        assert acknowledged_ids - set(read_restored(cluster, moment)) == set()


def test_the_timeout_of_a_purge_excludes_downtime(start_cluster, tmp_path):
    shim_path, source_path = tmp_path / "clock_shim.so", Path(__file__).with_name("clock_shim.c")
    compiler_flags = ["-shared", "-fPIC", "-DOFFSET_SECONDS=700"]
    subprocess.run(["cc", *compiler_flags, "-o", shim_path, source_path], check=True)
    (tmp_path / "archive").mkdir()
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path / "archive")
    run_psql(create_with_row(cluster, "source"), "INSERT INTO t VALUES (2)")
    node = cluster.get_node("storage-6")
    wait_until(lambda: read_metric(node, "tusker_storage_volumes") == 1)
    node_names = [f"storage-{number}" for number in range(1, 5)]
    stop_nodes(cluster, *node_names)
    cluster.drop_database("source")
    stop_nodes(cluster, "controller-1")
    asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    environment = os.environ | {"LD_PRELOAD": str(shim_path), "ASAN_OPTIONS": asan_options}
    subprocess.run(cluster.make_command("node", "start", "controller-1"), env=environment, check=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    time.sleep(3)  # Several rounds of purges.
    assert read_metric(node, "tusker_storage_volumes") == 1
    start_nodes(cluster, *node_names)
    wait_until(lambda: read_metric(node, "tusker_storage_volumes") == 0, 90)
    assert read_restored(cluster, "latest") == [1, 2]


def test_a_full_copy_can_be_restored_to_its_first_moments(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path, SLOW_IMAGES_FLAG)
    run_psql(create_with_row(cluster, "template"), FILLER_SQL)
    url = cluster.run("db", "clone", "template", "source", "--full-copy").stdout.strip()
    first_moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (2)")
    before_drop = get_time()
    run_psql(url, "DROP TABLE t")
    assert read_restored(cluster, before_drop) == [1, 2]
    assert read_restored(cluster, first_moment) == [1]


@pytest.mark.parametrize("flags", [[], ["--full-copy"]])
def test_a_clone_does_not_need_the_archive(start_cluster, tmp_path, flags):
    directory = tmp_path / "archive"
    cluster = start_cluster("--archive-dir", directory)
    create_with_row(cluster, "template")
    wait_until(lambda: list_ranges(cluster, "template"))
    directory.rename(tmp_path / "unmounted")
    url = cluster.run("db", "clone", "template", "source", *flags).stdout.strip()
    assert query_value(url, IDS_SQL) == [1]
    if not flags:  # A full copy has attempted its first image before it serves.
        wait_until(lambda: cluster.get_database_status("source").get("archive_error"))
    assert "No such file" in cluster.get_database_status("source")["archive_error"]


def test_a_cancelled_clone_leaves_nothing_in_the_archive(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path, "--node-flag=storage:--repair-mib-per-second=8")
    run_psql(create_with_row(cluster, "source"), FILLER_SQL)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        clone = executor.submit(cluster.run, "db", "clone", "source", "copy", "--full-copy", check=False)
        directory = tmp_path / wait_until(lambda: list_databases(cluster, "creating").get("copy"))["id"]
        wait_until(directory.exists, 120)
        cluster.run("db", "drop", "copy")
        assert clone.result().returncode == 1
    wait_until(lambda: not directory.exists())


def test_latest_is_the_moment_before_a_gap_until_an_image_follows(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    flags = [f"--node-flag=storage:{flag}" for flag in ("--retained-log-mib=0", "--redo-memory-mib=16")]
    cluster = start_cluster("--archive-dir", directory, SLOW_IMAGES_FLAG, *flags)
    url = create_with_row(cluster, "source")
    before_last_commit = insert_and_archive(cluster, url, 2)
    volume_directory = get_volume_directory(cluster, directory)
    before_outage = get_time()
    directory.rename(tmp_path / "unmounted")
    run_psql(url, FILLER_SQL)
    (tmp_path / "unmounted").rename(directory)
    old_logs = set(volume_directory.glob("log-*[0-9]"))
    row_ids = itertools.count(3)

    def insert_and_list_new_logs():
        run_psql(url, f"INSERT INTO t VALUES ({next(row_ids)})")
        return set(volume_directory.glob("log-*[0-9]")) - old_logs

    wait_until(insert_and_list_new_logs)
    cluster.run("down")

    cluster = start_cluster("--archive-dir", directory)
    result = cluster.run("db", "restore", "source", "--at", "latest", "--to", "restored")
    assert query_value(result.stdout.strip(), IDS_SQL) == [1, 2]
    assert "gap" in result.stderr
    parse_time = datetime.datetime.fromisoformat
    restored_time = parse_time(re.search(r"as of (\S+Z)", result.stderr)[1])
    assert parse_time(before_last_commit) < restored_time < parse_time(before_outage)


def test_latest_fails_if_the_last_log_object_is_lost(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    directory = get_volume_directory(cluster, tmp_path)
    earlier_logs = set(directory.glob("log-*[0-9]"))
    end_lsn = max(int(path.name.split("-")[6]) for path in earlier_logs)
    insert_and_archive(cluster, url, 3)
    wait_until(lambda: any(int(path.name.split("-")[3]) > end_lsn for path in directory.glob("end-*-marker")))
    cluster.run("down")
    for path in set(directory.glob("log-*[0-9]")) - earlier_logs:
        path.unlink()
    assert "lacks the objects" in get_restore_error(start_cluster("--archive-dir", tmp_path), "latest")


def test_an_emptied_archive_is_filled_again_while_the_database_is_idle(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--archive-dir", directory)
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    volume_directory = get_volume_directory(cluster, directory)
    (tmp_path / "empty" / "databases").mkdir(parents=True)
    directory.rename(tmp_path / "failed")
    (tmp_path / "empty").rename(directory)
    wait_until(lambda: list(directory.glob("databases/source.*[0-9]")), 60)
    wait_until(lambda: list(volume_directory.glob("image-*[0-9]")))
    cluster.run("down")
    assert read_restored(start_cluster("--archive-dir", directory), "latest") == [1, 2]


def test_a_rebuilt_archiving_node_reads_the_log_from_its_peers(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--archive-dir", directory, "--node-flag=storage:--retained-log-seconds=600")
    create_with_row(cluster, "template")
    # No copy of a clone has the log from LSN 0, so an empty one is rebuilt from pages.
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    run_psql(url, "INSERT INTO t VALUES (3)")
    unarchived_moment = get_time()
    replaced_names = set()
    # The controller chooses another node if it notices the restart.
    while len(replaced_names) < 4:
        node_name = cluster.get_database_status("source")["archive_node"]
        if node_name in replaced_names:
            break
        replaced_names.add(node_name)
        cluster.run("node", "replace", node_name)
        wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    (tmp_path / "unmounted").rename(directory)
    insert_and_archive(cluster, url, 4)
    assert len(list_ranges(cluster)) == 1
    assert read_restored(cluster, unarchived_moment) == [1, 2, 3]


def test_a_forced_recovery_of_its_source_ends_a_clone(start_cluster):
    cluster = start_cluster("--node-flag=storage:--repair-mib-per-second=1")
    run_psql(create_with_row(cluster, "source"), FILLER_SQL)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        clone = executor.submit(cluster.run, "db", "clone", "source", "copy", "--full-copy", check=False)
        wait_until(lambda: list_databases(cluster, "creating"))
        stop_nodes(cluster, "agent-1")
        call_api(cluster, "POST", "/v1/databases/source/recover", {"max_rollback_nodes": 1})
        assert "db recover" in clone.result().stderr


def test_a_clone_reads_no_copy_of_an_abandoned_history(start_cluster):
    cluster = start_cluster()
    url = create_with_row(cluster, "source")
    old_directories = [cluster.data_directory / f"nodes/storage-{number}/data" for number in (3, 4)]
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    stop_nodes(cluster, "storage-3", "storage-4")
    for directory in old_directories:
        shutil.copytree(directory, directory.with_name("old"))
    start_nodes(cluster, "storage-3", "storage-4")
    wait_until(lambda: list_copy_states(cluster) == ["current"] * 6)
    stop_nodes(cluster, "storage-5", "storage-6")
    run_psql(url, "UPDATE t SET id = 2; CREATE TABLE lost AS SELECT generate_series(1, 100000)")
    run_psql(url, "DELETE FROM t")  # Tells the nodes that the previous transaction has committed.
    stop_nodes(cluster, "agent-1", "storage-1", "storage-2", "storage-3", "storage-4")
    for directory in old_directories:
        shutil.rmtree(directory)
        directory.with_name("old").rename(directory)
    start_nodes(cluster, "storage-3", "storage-4", "storage-5", "storage-6", "agent-1")
    cluster.run("db", "recover", "source", "--max-rollback-nodes", 1, "--accept-data-loss")
    run_psql(url, "UPDATE t SET id = 3")
    start_nodes(cluster, "storage-1", "storage-2")
    for name, flags in [("copy", ["--full-copy"]), ("branch", [])]:
        assert query_value(cluster.run("db", "clone", "source", name, *flags).stdout.strip(), IDS_SQL) == [3]
