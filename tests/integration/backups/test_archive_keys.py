"""After a change of keys, the archive ceases to need the old key, and to have unencrypted objects."""

import contextlib

import pytest
from control_plane_support import create_with_row, read_metric
from test_archive import insert_and_archive, read_restored
from test_encryption import FILLER_SQL, list_files_with_rows

from support.clients import run_psql
from support.cluster import wait_until

OLD_KEY, NEW_KEY = "a" * 64, "b" * 64


def wait_for_rotation(cluster):
    for node in cluster.get_nodes("storage") * 2:
        wait_until(lambda: read_metric(node, "tusker_storage_archives_with_old_key") == 0, 120)


def has_only_encrypted_objects(directory):
    with contextlib.suppress(FileNotFoundError):  # The object has just expired.
        return not list_files_with_rows("plain", directory)


def test_unencrypted_objects_of_an_idle_database_expire(start_cluster, tmp_path):
    key_path, directory = tmp_path / "data.key", tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL.format("plain", 100))
    moment = insert_and_archive(cluster, url, 2)
    cluster.run("down")
    key_path.write_text(NEW_KEY)
    cluster.run("up", "--data-key-file", key_path)
    wait_for_rotation(cluster)
    assert list_files_with_rows("plain", directory) and read_restored(cluster, moment) == [1]
    cluster.run("db", "resize", "source", "--archive-retention", "4s", "--yes")
    volume_directory = directory / cluster.get_database_status("source")["id"]
    wait_until(lambda: len(list(volume_directory.glob("image-*"))) == 1)
    wait_until(lambda: has_only_encrypted_objects(volume_directory))
    assert read_restored(cluster, "latest") == [1, 2]


@pytest.mark.parametrize("old_key", [OLD_KEY, ""], ids=["replaced", "enabled"])
def test_a_finished_rotation_covers_a_database_that_is_no_longer_archived(start_cluster, tmp_path, old_key):
    key_path, directory = tmp_path / "data.key", tmp_path / "archive"
    flags, key_flags = ("--gateways", "1", "--archive-dir", directory), ("--data-key-file", key_path)
    key_path.write_text(old_key)
    cluster = start_cluster(*flags, *(key_flags if old_key else ()))
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL.format("plain", 100))
    moment = insert_and_archive(cluster, url, 2)
    cluster.run("db", "resize", "source", "--archive-retention", "0", "--yes")
    cluster.run("down")
    key_path.write_text(f"{NEW_KEY}\n{old_key}")
    cluster.run("up", *key_flags)
    wait_for_rotation(cluster)
    cluster.run("down")
    assert not list_files_with_rows("plain", directory)
    key_path.write_text(NEW_KEY)
    empty_cluster = start_cluster(*flags, *key_flags)
    assert read_restored(empty_cluster, moment) == [1]
    assert read_restored(empty_cluster, "latest") == [1, 2]
