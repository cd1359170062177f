"""Known issues of storage. Those that need a simulated disk are expected failures in tests/simulation."""

import time

from fault_support import FaultShim

from support.clients import run_psql
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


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
