"""ce991b7 recorded only the current name of a database."""

import datetime

import psycopg
import pytest
from test_archive import get_time, insert_and_archive, read_restored
from test_fleet_restore import replace_etcd, save_snapshot

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, Cluster, wait_until
from upgrade.test_earlier_releases import (  # noqa: F401
    DATABASE_NAME,
    FORMAT_2_DIRECTORY,
    FORMAT_3_DIRECTORY,
    OLD_DIRECTORY,
    MixedCluster,
    pytestmark,
)


@pytest.fixture(params=[FORMAT_2_DIRECTORY, OLD_DIRECTORY], ids=["format_2", "previous"])
def old_directory(request):
    return request.param


@pytest.mark.parametrize("is_renamed_before_upgrade", [False, True])
def test_restore_does_not_select_a_clone_that_took_the_name_later(
    tmp_path, old_directory, is_renamed_before_upgrade
):
    with MixedCluster("--gateways", "1", "--archive-dir", tmp_path, bin_directory=old_directory) as cluster:
        database_id = cluster.get_database_status(DATABASE_NAME)["id"]
        run_psql(cluster.url, "CREATE TABLE seat AS SELECT 1 AS id")
        cluster.run("db", "clone", DATABASE_NAME, "copy")
        for name in (DATABASE_NAME, "copy"):
            wait_until(lambda: cluster.get_database_status(name)["restorable"])
        run_psql(cluster.url, "INSERT INTO seat VALUES (2)")
        restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        if is_renamed_before_upgrade:
            cluster.run("db", "rename", DATABASE_NAME, "original")
        else:
            cluster.run("db", "resize", DATABASE_NAME, "--max-units", "8")
        cluster.run("down")
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("up")
        if not is_renamed_before_upgrade:
            cluster.run("db", "rename", DATABASE_NAME, "original")
        cluster.run("db", "rename", "copy", DATABASE_NAME)

        flags = ("--at", restore_time, "--to", "restored")
        result = cluster.run("db", "restore", DATABASE_NAME, *flags, check=False)
        # A previous release that records name histories leaves no ambiguity.
        if result.returncode != 0:
            assert "NAME.ID" in result.stderr and f"original.{database_id}" in result.stderr
            result = cluster.run("db", "restore", f"original.{database_id}", *flags)
        with psycopg.connect(result.stdout.strip()) as connection:
            assert connection.execute("SELECT id FROM seat ORDER BY id").fetchall() == [(1,), (2,)]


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


def test_restore_does_not_guess_after_a_swap_of_names_by_the_previous_release(tmp_path, old_directory):
    with MixedCluster("--gateways", "1", "--archive-dir", tmp_path, bin_directory=old_directory) as cluster:
        reference = f"original.{cluster.get_database_status(DATABASE_NAME)['id']}"
        run_psql(cluster.url, "CREATE TABLE seat AS SELECT 1 AS id")
        cluster.run("db", "clone", DATABASE_NAME, "copy")
        copy_id = cluster.get_database_status("copy")["id"]
        for name in (DATABASE_NAME, "copy"):
            wait_until(lambda: cluster.get_database_status(name)["restorable"])
        run_psql(cluster.url, "INSERT INTO seat VALUES (2)")
        restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        cluster.run("db", "rename", DATABASE_NAME, "original")
        cluster.run("db", "rename", "copy", DATABASE_NAME)
        wait_until(lambda: list(tmp_path.glob(f"databases/{DATABASE_NAME}.{copy_id}.*")))
        swapped_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        for name in (DATABASE_NAME, "original"):
            cluster.run("db", "resize", name, "--max-units", "8")
        cluster.run("down")
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("up")
        assert restore_ids(cluster, DATABASE_NAME, restore_time, reference) == [1, 2]
        # A later change that is no rename leaves the name certain.
        assert restore_ids(cluster, DATABASE_NAME, swapped_time, "no error") == [1]


def test_restore_ignores_a_restored_record_of_a_database_that_the_previous_release_purged(
    tmp_path, old_directory
):
    with MixedCluster("--gateways", "1", "--archive-dir", tmp_path, bin_directory=old_directory) as cluster:
        for row_id in (1, 2):
            url = cluster.create_database("source")
            run_psql(url, f"CREATE TABLE seat AS SELECT {row_id} AS id; CREATE TABLE t (id int)")
            restore_time = insert_and_archive(cluster, url, 1)
            reference = f"source.{cluster.get_database_status('source')['id']}"
            if row_id == 1:
                save_snapshot(cluster)
            cluster.drop_database("source")
            wait_until(lambda: list(tmp_path.glob(f"databases/{reference}.*.*.[1-9]*")))
        cluster.bin_directory = BIN_DIRECTORY
        replace_etcd(cluster, restores_snapshot=True)
        wait_until(lambda: "source" in cluster.run("db", "list", check=False).stdout)
        for moment in (restore_time, "latest"):
            assert restore_ids(cluster, "source", moment, reference) == [2]


def test_a_rename_waits_for_a_compute_that_records_login_names():
    with MixedCluster("--gateways", "1") as cluster, psycopg.connect(cluster.url, autocommit=True):
        for name in (*(f"storage-{number}" for number in range(1, 7)), "controller-1", "agent-1"):
            cluster.restart_node(name)
        cluster.bin_directory = BIN_DIRECTORY
        wait_until(lambda: cluster.get_database_status(DATABASE_NAME)["state"] == "ready")
        arguments = ("db", "rename", DATABASE_NAME, "retired")
        if (result := cluster.run(*arguments, check=False)).returncode != 0:
            assert "tusker upgrade" in result.stderr
            cluster.run("upgrade")
            cluster.run(*arguments)
        assert "is not free" in cluster.run("db", "create", DATABASE_NAME, check=False).stderr


@pytest.mark.parametrize("release_directory", [FORMAT_2_DIRECTORY, OLD_DIRECTORY, FORMAT_3_DIRECTORY],
                         ids=["ce991b7", "c96bea4", "3571bf99"])
def test_an_empty_cluster_restores_the_archive_of_an_earlier_release(tmp_path, release_directory):
    flags = ("--gateways", "1", "--archive-dir", tmp_path)
    with Cluster(*flags, bin_directory=release_directory) as cluster:
        run_psql(cluster.create_database("template"), "CREATE TABLE t AS SELECT 1 AS id")
        url = cluster.run("db", "clone", "template", "source").stdout.strip()
        insert_and_archive(cluster, url, 2)
        moment = get_time()
        insert_and_archive(cluster, url, 3)
    with Cluster(*flags) as empty_cluster:
        assert read_restored(empty_cluster, moment) == [1, 2]
        assert read_restored(empty_cluster, "latest") == [1, 2, 3]
