"""Known issues of storage. Those that need a simulated disk are expected failures in tests/simulation."""

import secrets
import time

from control_plane_support import create_with_row, read_metric
from fault_support import FaultShim
from test_archive import insert_and_archive
from test_encryption import FILLER_SQL, list_files_with_rows

from support.clients import run_psql
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue

RETENTION_SECONDS = 4


@expect_known_issue("objects expire only after an image, and only by the time of the last commit")
def test_unencrypted_objects_of_an_idle_database_expire(start_cluster, tmp_path):
    key_path, archive_directory = tmp_path / "data.key", tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", archive_directory)
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL.format("plain", 100))
    insert_and_archive(cluster, url, 2)
    assert list_files_with_rows("plain", archive_directory)
    cluster.run("db", "resize", "source", "--archive-retention", f"{RETENTION_SECONDS}s", "--yes")
    cluster.run("down")
    key_path.write_text(secrets.token_hex(32))
    cluster.run("up", "--data-key-file", key_path)
    for node in cluster.get_nodes("storage"):
        wait_until(lambda: read_metric(node, "tusker_storage_archives_with_old_key") == 0, 120)
    time.sleep(4 * RETENTION_SECONDS)
    paths = list_files_with_rows("plain", archive_directory)
    check_known_issue(bool(paths), f"{len(paths)} unencrypted objects have outlived the retention")


@expect_known_issue("only a write of the journal counts as hung, and a node with only slices writes none")
def test_a_node_with_only_slices_counts_as_down_while_its_disk_hangs(start_cluster, tmp_path):
    flags = ["controller:--slice-above-mib=4", "controller:--slice-count=6", "storage:--redo-memory-mib=16"]
    cluster = start_cluster("--gateways=1", "--storage-nodes=9", *[f"--node-flag={flag}" for flag in flags])
    url = cluster.create_database("shop", 2, 2)
    run_psql(url, "CREATE TABLE seat AS SELECT id, repeat('x', 500) note FROM generate_series(1, 40000) id")

    def get_slices():
        return cluster.get_database_status("shop").get("slices", {})

    def wait_until_current():
        wait_until(lambda: get_slices().get("state") == "current", 120)

    wait_until_current()
    log_members = cluster.get_database_status("shop")["storage_nodes"]
    name = next(node["name"] for node in cluster.get_nodes("storage") if node["name"] not in log_members)
    shim = FaultShim(tmp_path)
    shim.restart_node(cluster, name)
    wait_until_current()
    shim.set_fault("sync-delay", 2_000_000_000)
    shim.set_fault("sync-log", "")
    run_psql(url, "UPDATE seat SET note = repeat('y', 500)")
    wait_until((tmp_path / "sync-log").read_text, 90)
    time.sleep(40)  # A hung write of the journal counts after 30 s.
    check_known_issue(cluster.get_node(name)["state"] == "up", f"{name} is up although its disk hangs")
