"""The archives and records of earlier releases. ce991b7 recorded only the current name of a database."""

import datetime

import psycopg
import pytest
from test_archive import get_time, insert_and_archive, read_restored
from test_fleet_restore import replace_etcd, save_snapshot

from formats.make_archive import create_archived_database
from formats.recorded_clusters import (
    FORMAT_2_RELEASE,
    FORMAT_3_RELEASE,
    SEMANTICS_0_RELEASE,
    extract_recording,
    open_upgraded_cluster,
)
from support.clients import run_psql
from support.cluster import Cluster, wait_until

for_releases_before_0_2_0 = pytest.mark.parametrize("release", [FORMAT_2_RELEASE, SEMANTICS_0_RELEASE])


def get_exact_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat()


def wait_for_record(cluster, pattern):
    wait_until(lambda: list(cluster.data_directory.glob(f"recorded_archive/databases/{pattern}")))


def create_with_clone(cluster):
    """Returns the reference of tickets once it is renamed, and a time after its last commit."""
    url = create_archived_database(cluster, "tickets")
    run_psql(url, "CREATE TABLE seat AS SELECT 1 AS id")
    cluster.run("db", "clone", "tickets", "copy")
    for name in ("tickets", "copy"):
        wait_until(lambda: cluster.get_database_status(name)["restorable"])
    run_psql(url, "INSERT INTO seat VALUES (2)")
    return f"original.{cluster.get_database_status('tickets')['id']}", get_exact_time()


def restore_ids(cluster, reference, restore_time, expected_reference):
    """Follows the error's advice if the name is ambiguous."""
    flags = ("--at", restore_time, "--to", "restored")
    result = cluster.run("db", "restore", reference, *flags, check=False)
    if result.returncode != 0:
        assert "NAME.ID" in result.stderr and expected_reference in result.stderr
        result = cluster.run("db", "restore", expected_reference, *flags)
    with psycopg.connect(result.stdout.strip()) as connection:
        ids = connection.execute("SELECT array_agg(id ORDER BY id) FROM seat").fetchone()[0]
    cluster.drop_database("restored")
    return ids


@for_releases_before_0_2_0
@pytest.mark.parametrize("is_renamed_before_upgrade", [False, True])
def test_restore_does_not_select_a_clone_that_took_the_name_later(release, is_renamed_before_upgrade):
    def prepare(cluster):
        reference_and_time = create_with_clone(cluster)
        if is_renamed_before_upgrade:
            cluster.run("db", "rename", "tickets", "original")
        else:
            cluster.run("db", "resize", "tickets", "--max-units", "8")
        return reference_and_time

    with open_upgraded_cluster(release, prepare) as (cluster, (reference, restore_time)):
        if not is_renamed_before_upgrade:
            cluster.run("db", "rename", "tickets", "original")
        cluster.run("db", "rename", "copy", "tickets")
        assert restore_ids(cluster, "tickets", restore_time, reference) == [1, 2]


@for_releases_before_0_2_0
def test_restore_does_not_guess_after_a_swap_of_names_by_an_earlier_release(release):
    def prepare(cluster):
        reference, restore_time = create_with_clone(cluster)
        copy_id = cluster.get_database_status("copy")["id"]
        cluster.run("db", "rename", "tickets", "original")
        cluster.run("db", "rename", "copy", "tickets")
        wait_for_record(cluster, f"tickets.{copy_id}.*")
        swapped_time = get_exact_time()
        for name in ("tickets", "original"):
            cluster.run("db", "resize", name, "--max-units", "8")
        return reference, restore_time, swapped_time

    with open_upgraded_cluster(release, prepare) as (cluster, (reference, restore_time, swapped_time)):
        assert restore_ids(cluster, "tickets", restore_time, reference) == [1, 2]
        # A later change that is no rename leaves the name certain.
        assert restore_ids(cluster, "tickets", swapped_time, "no error") == [1]


@for_releases_before_0_2_0
def test_restore_ignores_a_restored_record_of_a_database_that_an_earlier_release_purged(release):
    def prepare(cluster):
        for row_id in (1, 2):
            url = create_archived_database(cluster, "source")
            run_psql(url, f"CREATE TABLE seat AS SELECT {row_id} AS id; CREATE TABLE t (id int)")
            restore_time = insert_and_archive(cluster, url, 1)
            reference = f"source.{cluster.get_database_status('source')['id']}"
            if row_id == 1:
                save_snapshot(cluster)
            cluster.drop_database("source")
            wait_for_record(cluster, f"{reference}.*.*.[1-9]*")
        return reference, restore_time

    with open_upgraded_cluster(release, prepare) as (cluster, (reference, restore_time)):
        replace_etcd(cluster, restores_snapshot=True)
        wait_until(lambda: "source" in cluster.run("db", "list", check=False).stdout)
        for moment in (restore_time, "latest"):
            assert restore_ids(cluster, "source", moment, reference) == [2]


@pytest.mark.parametrize("release", [FORMAT_2_RELEASE, SEMANTICS_0_RELEASE, FORMAT_3_RELEASE])
def test_an_empty_cluster_restores_the_archive_of_an_earlier_release(release):
    def prepare(cluster):
        run_psql(create_archived_database(cluster, "template"), "CREATE TABLE t AS SELECT 1 AS id")
        url = cluster.run("db", "clone", "template", "source").stdout.strip()
        insert_and_archive(cluster, url, 2)
        moment = get_time()
        insert_and_archive(cluster, url, 3)
        return moment

    with (extract_recording(release, prepare) as (_, _, archive_directory, moment),
          Cluster("--gateways=1", "--archive-dir", archive_directory) as empty_cluster):
        assert read_restored(empty_cluster, moment) == [1, 2]
        assert read_restored(empty_cluster, "latest") == [1, 2, 3]
