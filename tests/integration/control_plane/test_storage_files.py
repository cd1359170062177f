"""A storage node's files and directories are durable under their names."""

import errno
import subprocess
from pathlib import Path

from control_plane_support import create_with_row, query_value
from fault_support import FaultShim

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, wait_until


def test_commits_survive_the_removal_of_every_journal_segment(start_cluster):
    cluster = start_cluster()
    url = create_with_row(cluster, "shop")
    run_psql(url, "CREATE TABLE ticket AS SELECT 1 AS id")
    for path in cluster.data_directory.glob("nodes/storage-*/data/journal/*.segment"):
        path.unlink()
    for ticket_id in range(2, 11):
        run_psql(url, f"INSERT INTO ticket VALUES ({ticket_id})")
    cluster.run("db", "verify", "shop")
    cluster.run("down")
    cluster.run("up")
    assert query_value(url, "SELECT count(*) FROM ticket") == 10


def test_every_directory_of_a_new_cluster_is_synced_in_its_parent(start_cluster, tmp_path, monkeypatch):
    shim = FaultShim(tmp_path)
    shim.set_fault("sync-log", "")
    with monkeypatch.context() as patch:
        for name, value in shim.get_environment().items():
            patch.setenv(name, value)
        cluster = start_cluster()
    create_with_row(cluster, "shop")
    synced_paths = set(map(Path, (tmp_path / "sync-log").read_text().splitlines()))
    root = cluster.data_directory.resolve()
    directories = [*root.glob("nodes/storage-*/data/journal"), *root.glob("nodes/*/data/computes/*")]
    assert len(directories) == 7
    parents = {parent for path in directories for parent in path.parents}
    assert {parent for parent in parents if parent.is_relative_to(root.parent)} - synced_paths == set()


def test_an_archiver_syncs_the_parent_of_a_directory_that_it_has_not_created(start_cluster, tmp_path):
    cluster = start_cluster()
    url = create_with_row(cluster, "shop")
    archive_directory = (cluster.data_directory / "archive").resolve()
    wait_until(lambda: list(archive_directory.glob("*/log-*")))
    shim = FaultShim(tmp_path)
    shim.set_fault("sync-log", "")
    for node in cluster.get_nodes("storage"):
        shim.restart_node(cluster, node["name"])
    run_psql(url, "CREATE TABLE ticket AS SELECT 1 AS id")
    wait_until(lambda: str(archive_directory) in (tmp_path / "sync-log").read_text().splitlines(), 60)


def test_a_medium_error_is_not_taken_for_a_full_disk(tmp_path):
    key_path = tmp_path / "cluster.key"
    key_path.touch(mode=0o600)
    key_path.write_text("k" * 64)
    shim = FaultShim(tmp_path)
    shim.set_fault("sync-error", errno.ENODATA)
    command = [BIN_DIRECTORY / "tusker-storage", "--name", "first", "--listen", "127.0.0.1:0"]
    command += ["--data-dir", tmp_path / "data", "--cluster-key-file", key_path]
    result = subprocess.run(command, env=shim.get_environment(), capture_output=True, text=True, timeout=30)
    assert result.returncode == 1 and "No data available" in result.stderr
