"""db clone --copy-on-write."""

from pathlib import Path

import psycopg
import pytest
from control_plane_support import signal_all, start_nodes
from transfer_load import TransferLoad, create_accounts, read_transfer_counts

from support.cluster import wait_until

ACCOUNT_COUNT = 40000


def measure_run_files(cluster):
    """Returns the bytes of all run files, and of those that have several links."""
    files = {}
    for node in cluster.get_nodes("storage"):
        for path in Path(node["data_dir"]).glob("pages/*.run"):
            try:
                attributes = path.stat()
            except FileNotFoundError:
                continue
            files[attributes.st_ino] = attributes
    return (
        sum(file.st_size for file in files.values()),
        sum(file.st_size for file in files.values() if file.st_nlink > 1),
    )


def create_clone(cluster, source_name, name):
    return cluster.run("db", "clone", source_name, name, "--copy-on-write").stdout.strip()


def are_copies_current(cluster, name, is_sliced):
    status = cluster.get_database_status(name)
    are_slices_current = status.get("slices", {}).get("state") == "current"
    return str(status["copies"]).count("current") == 6 and are_slices_current == is_sliced


@pytest.mark.parametrize("is_sliced", [False, True])
def test_a_clone_shares_files_and_outlives_its_source(start_cluster, tmp_path, is_sliced):
    slice_flags = ["--slice-above-mib=1", "--slice-count=4", "--inventory-seconds=1"]
    flags = ["--storage-nodes=9", *(f"--node-flag=controller:{flag}" for flag in slice_flags)]
    cluster = start_cluster(
        f"--archive-dir={tmp_path / 'archive'}",
        "--node-flag=storage:--redo-memory-mib=16",
        *(flags if is_sliced else []),
    )
    url = cluster.create_database("source", min_units=2)
    create_accounts(url, ACCOUNT_COUNT)
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE ballast AS SELECT md5(n::text) FROM generate_series(1, 200000) n")
    wait_until(lambda: are_copies_current(cluster, "source", is_sliced), 90)

    signal_all([cluster.get_node("storage-1")["pid"]])
    with TransferLoad(url, ACCOUNT_COUNT) as load, psycopg.connect(url) as uncommitted:
        uncommitted.execute("INSERT INTO accounts SELECT -n, 1 FROM generate_series(1, 5000) n")
        load.wait_for_commits()
        acknowledged_counts = load.get_acknowledged_counts()
        clone_url = create_clone(cluster, "source", "clone")
        total_bytes, shared_bytes = measure_run_files(cluster)
        uncommitted.rollback()
        counts = read_transfer_counts(clone_url, ACCOUNT_COUNT)
        load.wait_for_commits()
    assert shared_bytes > total_bytes / 2
    assert all(count >= acknowledged for count, acknowledged in zip(counts, acknowledged_counts))
    assert read_transfer_counts(clone_url, ACCOUNT_COUNT) == counts

    start_nodes(cluster, "storage-1")
    with TransferLoad(clone_url, ACCOUNT_COUNT) as clone_load:
        clone_load.wait_for_commits()
    assert read_transfer_counts(url, ACCOUNT_COUNT) == load.get_acknowledged_counts()
    cluster.drop_database("source")
    wait_until(lambda: measure_run_files(cluster)[1] == 0, 60)
    wait_until(lambda: are_copies_current(cluster, "clone", is_sliced), 90)
    cluster.run("db", "verify", "clone")

    wait_until(lambda: cluster.get_database_status("clone").get("restorable"), 60)
    restored_url = cluster.run("db", "restore", "clone", "--at", "-0s", "--to", "restored").stdout.strip()
    second_url = create_clone(cluster, "clone", "second")
    cluster.drop_database("clone")
    for name, copy_url in [("restored", restored_url), ("second", second_url)]:
        assert read_transfer_counts(copy_url, ACCOUNT_COUNT) == clone_load.get_acknowledged_counts()
        cluster.drop_database(name)
    wait_until(lambda: measure_run_files(cluster)[0] == 0, 60)
