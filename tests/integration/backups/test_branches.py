"""db clone as a copy-on-write branch."""

import contextlib
import secrets
import shutil
from pathlib import Path

import psycopg
import pytest
from control_plane_support import create_with_row, query_value, read_metric, start_nodes, stop_nodes
from test_archive import get_time, list_ranges
from transfer_load import TransferLoad, create_accounts, read_transfer_counts

from support.clients import run_psql
from support.cluster import wait_until

ACCOUNT_COUNT = 4000
BALLAST_SQL = "CREATE TABLE ballast AS SELECT md5(n::text) FROM generate_series(1, 150000) n"
SLICE_FLAGS = ["--storage-nodes=9", *(f"--node-flag=controller:{flag}" for flag in (
    "--slice-above-mib=1", "--slice-count=4", "--inventory-seconds=1"))]


def list_run_files(cluster):
    return set(Path(cluster.data_directory).glob("nodes/storage-*/data/pages/*.run"))


def measure_run_files(cluster):
    """Returns the bytes of all run files, and of those that have several links."""
    files = {}
    for path in list_run_files(cluster):
        with contextlib.suppress(FileNotFoundError):
            attributes = path.stat()
            files[attributes.st_ino] = attributes
    return (sum(file.st_size for file in files.values()),
            sum(file.st_size for file in files.values() if file.st_nlink > 1))


def create_clone(cluster, source_name, name, *flags):
    result = cluster.run("db", "clone", source_name, name, *flags)
    assert "making a full copy" not in result.stderr
    return result.stdout.strip()


def wait_for_copies(cluster, name, is_sliced):
    def are_copies_current():
        status = cluster.get_database_status(name)
        are_slices_current = status.get("slices", {}).get("state") == "current"
        return str(status["copies"]).count("current") == 6 and are_slices_current == is_sliced
    wait_until(are_copies_current, 120)


def verify_database(cluster, name, url, expected_counts, is_sliced):
    wait_for_copies(cluster, name, is_sliced)
    cluster.run("db", "verify", name)
    assert read_transfer_counts(url, ACCOUNT_COUNT) == expected_counts
    assert query_value(url, "SELECT count(DISTINCT md5) FROM ballast") == 150000


@pytest.mark.heavy
@pytest.mark.parametrize("is_sliced", [False, True], ids=["whole", "sliced"])
def test_an_encrypted_branch_shares_files_and_outlives_its_source(start_cluster, tmp_path, is_sliced):
    key_path, first_key, second_key = tmp_path / "data.key", secrets.token_hex(32), secrets.token_hex(32)
    key_path.write_text(first_key)
    cluster = start_cluster("--gateways=1", f"--archive-dir={tmp_path / 'archive'}",
                            f"--data-key-file={key_path}", *(SLICE_FLAGS if is_sliced else []))
    url = cluster.create_database("source", min_units=2)
    create_accounts(url, ACCOUNT_COUNT)
    run_psql(url, BALLAST_SQL)
    wait_for_copies(cluster, "source", is_sliced)

    with TransferLoad(url, ACCOUNT_COUNT) as load, psycopg.connect(url) as uncommitted:
        uncommitted.execute("INSERT INTO accounts SELECT -n, 1 FROM generate_series(1, 5000) n")
        load.wait_for_commits()
        acknowledged_counts = load.get_acknowledged_counts()
        branch_url = create_clone(cluster, "source", "branch")
        first_moment = get_time()
        uncommitted.rollback()
        first_counts = read_transfer_counts(branch_url, ACCOUNT_COUNT)
        load.wait_for_commits()
    assert all(count >= acknowledged for count, acknowledged in zip(first_counts, acknowledged_counts))
    nodes = cluster.get_nodes("storage")
    assert all(read_metric(node, "tusker_storage_linked_file_bytes_total") > 0 for node in nodes)
    assert measure_run_files(cluster)[1] > 0
    with TransferLoad(branch_url, ACCOUNT_COUNT) as branch_load:
        branch_load.wait_for_commits()
    branch_counts = branch_load.get_acknowledged_counts()

    # The first image is written beside the writer, and yet has the pages of the creation.
    wait_until(lambda: list_ranges(cluster, "branch"), 60)
    restore = cluster.run("db", "restore", "branch", "--at", first_moment, "--to", "restored")
    assert read_transfer_counts(restore.stdout.strip(), ACCOUNT_COUNT) == first_counts
    cluster.drop_database("restored")

    create_clone(cluster, "branch", "second")
    cluster.run("down")
    key_path.write_text(f"{second_key}\n{first_key}")
    shutil.rmtree(nodes[0]["data_dir"])
    paths_with_old_key = list_run_files(cluster)
    cluster.run("up")
    wait_until(lambda: not paths_with_old_key & list_run_files(cluster), 180)
    verify_database(cluster, "source", url, load.get_acknowledged_counts(), is_sliced)
    third_url = create_clone(cluster, "second", "third")
    for name in ("source", "second"):
        cluster.drop_database(name)
    for name, name_url in [("branch", branch_url), ("third", third_url)]:
        verify_database(cluster, name, name_url, branch_counts, is_sliced)
        cluster.drop_database(name)
    wait_until(lambda: measure_run_files(cluster)[0] == 0, 120)


def test_a_branch_moves_and_a_full_copy_shares_nothing(start_cluster):
    cluster = start_cluster("--gateways=1", "--no-archive", "--storage-nodes=9")
    url = create_with_row(cluster, "source")
    run_psql(url, BALLAST_SQL)
    copy_url = create_clone(cluster, "source", "copy", "--full-copy")
    assert measure_run_files(cluster)[1] == 0
    branch_url = create_clone(cluster, "source", "branch")
    names = {name: {copy["node"] for copy in cluster.get_database_status(name)["copies"]}
             for name in ("source", "branch")}
    assert names["source"] == names["branch"]
    cluster.run("node", "drain", min(names["source"]))
    for name, name_url in [("source", url), ("branch", branch_url), ("copy", copy_url)]:
        wait_for_copies(cluster, name, is_sliced=False)
        cluster.run("db", "verify", name)
        assert query_value(name_url, "SELECT count(*) FROM ballast") == 150000
        cluster.drop_database(name)


def test_a_source_with_three_copies_is_copied_to_other_nodes(start_cluster):
    cluster = start_cluster("--gateways=1", "--no-archive", "--storage-nodes=9")
    create_with_row(cluster, "source")
    create_clone(cluster, "source", "first")  # The storage nodes then know the last commit.
    wait_for_copies(cluster, "source", is_sliced=False)
    zones = {node["name"]: node["zone"] for node in cluster.get_nodes("storage")}
    copies = cluster.get_database_status("source")["copies"]
    stopped_names = list({zones[copy["node"]]: copy["node"] for copy in copies}.values())
    stop_nodes(cluster, *stopped_names)
    result = cluster.run("db", "clone", "source", "rescued")
    assert "making a full copy, because fewer than 4 copies" in result.stderr
    assert query_value(result.stdout.strip(), "TABLE t") == 1
    start_nodes(cluster, *stopped_names)
