"""The archive, and db restore. TUSKER_RESTORE_COUNT sets the number of random moments."""

import datetime
import os
import random
import time

import pytest
from control_plane_support import (
    create_with_row,
    find_leader,
    list_databases,
    query_value,
    read_metric,
    start_nodes,
)
from transfer_load import TransferLoad, create_accounts, read_transfer_counts

from support.clients import run_psql
from support.cluster import wait_until

ACCOUNT_COUNT = 5000
IDS_SQL = "SELECT array_agg(id ORDER BY id) FROM t"


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


def get_time():
    return format_time(time.time())


def list_ranges(cluster, name="source"):
    return cluster.get_database_status(name)["restorable"]


def read_counts(url):
    return read_transfer_counts(url, ACCOUNT_COUNT)


def read_restored(cluster, moment, read=lambda url: query_value(url, IDS_SQL)):
    result = read(cluster.run("db", "restore", "source", "--at", moment, "--to", "restored").stdout.strip())
    cluster.drop_database("restored")
    return result


def get_restore_error(cluster, moment):
    result = cluster.run("db", "restore", "source", "--at", moment, "--to", "restored", check=False)
    assert result.returncode == 1 and result.stdout == "" and "restored" not in list_databases(cluster)
    return result.stderr


def insert_and_archive(cluster, url, value):
    """Returns a time just before the commit."""
    moment = get_time()
    # The login may wait for a compute, whose own first commit is then later than `moment`.
    insert_time = query_value(url, f"INSERT INTO t VALUES ({value}) RETURNING clock_timestamp()")
    parse_time = datetime.datetime.fromisoformat
    wait_until(lambda: any(parse_time(row["end_time"]) >= insert_time for row in list_ranges(cluster)))
    return moment


def test_restores_under_load_and_faults_have_exactly_the_earlier_commits(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    # A clone has no log from LSN 0, so its archive starts with an image.
    create_accounts(cluster.create_database("template", min_units=4), ACCOUNT_COUNT)
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    with TransferLoad(url, ACCOUNT_COUNT) as load:
        wait_until(lambda: list_ranges(cluster))
        start_time = time.time()
        for name in (cluster.get_database_status("source")["archive_node"], "controller-1"):
            load.wait_for_commits()
            cluster.signal_compute("source")
            cluster.signal_node(name)
            time.sleep(2)
            start_nodes(cluster, name)
        load.wait_for_commits()
    end_time = time.time()

    commit_times = [end for commits in load.commits for _, _, end in commits if end > start_time]
    for moment in [end_time, *random.choices(commit_times, k=int(os.environ.get("TUSKER_RESTORE_COUNT", 8)))]:
        counts = read_restored(cluster, format_time(moment), read_counts)
        for count, commits in zip(counts, load.commits):
            assert all(number < count for number, _, end in commits if end <= moment)
            assert all(number >= count for number, start, _ in commits if start > moment)
    assert len(list_ranges(cluster)) == 1


def test_restore_of_a_dropped_database_and_into_an_empty_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    before_creation = get_time()
    url = create_with_row(cluster, "source")
    cluster.resize_database("source", 2, 3)
    before_delete = get_time()
    run_psql(url, "DELETE FROM t; INSERT INTO t VALUES (2)")
    assert read_restored(cluster, "now") == [2]
    assert read_restored(cluster, before_delete) == [1]
    assert "that existed at that time" in get_restore_error(cluster, before_creation)
    assert "in the future" in get_restore_error(cluster, "+1h")
    cluster.run("db", "drop", "source")
    assert read_restored(cluster, before_delete) == [1]
    cluster.drop_database("source")
    assert read_restored(cluster, "Latest") == [2]
    insert_and_archive(cluster, create_with_row(cluster, "source", 3), 4)
    newer_id = cluster.get_database_status("source")["id"]
    cluster.run("down")

    empty_cluster = start_cluster("--archive-dir", tmp_path)
    assert read_restored(empty_cluster, "latest") == [3, 4]
    assert "it can restore" in get_restore_error(empty_cluster, "now")
    next(tmp_path.glob(f"databases/source.{newer_id}.*")).unlink()
    assert f"{newer_id} is missing" in get_restore_error(empty_cluster, "latest")
    url = empty_cluster.run("db", "restore", "source", "--at", before_delete, "--to", "source").stdout.strip()
    assert query_value(url, IDS_SQL) == [1]
    assert empty_cluster.get_database_status("source")["max_units"] == 3


@pytest.mark.parametrize("fault", ["damaged", "missing"])
def test_a_damaged_or_missing_object_is_an_error(start_cluster, tmp_path, fault):
    cluster = start_cluster("--archive-dir", tmp_path)
    create_with_row(cluster, "template")
    # Before the leader has created the catalog, a clone's first image fails, and can leave an unused object.
    wait_until((tmp_path / "databases").exists)
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    wait_until(lambda: list_ranges(cluster))
    insert_and_archive(cluster, url, 2)
    paths = list((tmp_path / cluster.get_database_status("source")["id"]).glob("*[0-9]"))
    moment = insert_and_archive(cluster, url, 3)
    assert {path.name.partition("-")[0] for path in paths} == {"image", "pages", "log"}
    for path in paths:
        contents = path.read_bytes()
        if fault == "missing":
            path.unlink()
        else:
            path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
        error = get_restore_error(cluster, moment)
        assert f"{path.name} is {fault}" in error or (fault == "missing" and "lacks the objects" in error)
        path.write_bytes(contents)
    assert read_restored(cluster, moment) == [1, 2]


def test_an_outage_is_reported_and_leaves_a_gap(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    flags = [f"--node-flag=storage:{flag}" for flag in ("--retained-log-mib=0", "--redo-memory-mib=16")]
    cluster = start_cluster("--archive-dir", directory, *flags)
    leader = find_leader(cluster)
    url = create_with_row(cluster, "source")
    before_outage = insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    create_accounts(url, 30000)
    during_outage = get_time()
    wait_until(lambda: read_metric(leader, "tusker_controller_archives_behind") == 1)
    assert "No such file" in cluster.run("db", "status", "source").stdout
    wait_until(lambda: read_metric(leader, "tusker_controller_archive_gaps_total"))

    (tmp_path / "unmounted").rename(directory)
    wait_until(lambda: len(list_ranges(cluster)) == 2)
    wait_until(lambda: read_metric(leader, "tusker_controller_archives_behind") == 0)
    assert "after a gap" in get_restore_error(cluster, during_outage)
    assert read_restored(cluster, before_outage) == [1]
    assert not any(read_restored(cluster, "now", lambda url: read_transfer_counts(url, 30000)))


def test_images_are_incremental_and_old_objects_expire(start_cluster, tmp_path):
    cluster = start_cluster("--archive-dir", tmp_path)
    cluster.run("db", "create", "unarchived", "--archive-retention", "0")
    url = cluster.run("db", "create", "source", "--archive-retention", "4s").stdout.strip()
    directory = tmp_path / cluster.get_database_status("source")["id"]
    create_accounts(url, ACCOUNT_COUNT)
    expired_time = get_time()
    with TransferLoad(url, 40) as load:
        first_log = wait_until(lambda: list(directory.glob("log-0-0-0-*[0-9]")))[0]
        first_pages = wait_until(lambda: list(directory.glob("pages-*-0")))[0]
        wait_until(lambda: not first_log.exists(), 60)
        # That needs only the first image. The next one has the changed pages, and keeps the first one's.
        later_pages = wait_until(lambda: set(directory.glob("pages-*-0")) - {first_pages}, 60)
        assert min(path.stat().st_size for path in later_pages) < first_pages.stat().st_size / 2
    counts = read_restored(cluster, "now", read_counts)
    assert counts == load.get_acknowledged_counts()
    assert "it can restore" in get_restore_error(cluster, expired_time)
    assert list_ranges(cluster, "unarchived") == []
    cluster.drop_database("source")
    wait_until(lambda: not directory.exists() and not list(tmp_path.glob("databases/source.*")))


def test_a_new_cluster_has_backups(cluster, database):
    name, url = database
    assert cluster.run_json("status")["archive"] == str(cluster.data_directory.resolve() / "archive")
    run_psql(url, "CREATE TABLE t AS SELECT 1 AS id")
    moment = get_time()
    run_psql(url, "DROP TABLE t")
    cluster.run("db", "restore", name, "--at", moment, "--in-place")
    assert query_value(url, IDS_SQL) == [1]


def test_a_cluster_without_an_archive_keeps_that_choice_and_reports_it(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    cluster.run("down")
    cluster.run("up")
    assert "has no backups" in cluster.run("status").stderr
    assert "--archive-dir" in get_restore_error(cluster, "now")
