"""Reads of many pages on the real programs."""

import signal

import psycopg
import pytest

from integration.bulk_read_support import (
    ROW_COUNT,
    check_items,
    load_items,
    scan_until_batches_are_read,
    sum_storage_metric,
)
from support.cluster import wait_until

SLICE_FLAGS = ["--storage-nodes=9", "--node-flag=controller:--slice-above-mib=16",
               "--node-flag=controller:--slice-count=8", "--node-flag=controller:--inventory-seconds=1",
               "--node-flag=storage:--redo-memory-mib=16"]


@pytest.mark.parametrize("is_sliced", [False, True])
def test_scans_and_a_standby_read_compressed_batches(start_cluster, is_sliced):
    cluster = start_cluster("--compute-hosts=2", *(SLICE_FLAGS if is_sliced else []))
    url = cluster.create_database("items", 1, 1)
    load_items(url)
    if is_sliced:
        wait_until(lambda: cluster.get_database_status("items").get("slices", {}).get("state") == "current",
                   120)
    scan_until_batches_are_read(cluster, url)
    page_count = sum_storage_metric(cluster, "batch_pages_total")
    assert sum_storage_metric(cluster, "batch_reply_bytes_total") < page_count * 8192 / 2

    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("UPDATE items SET version = 1 WHERE id % 100 = 0")
    scan_until_batches_are_read(cluster, url, ROW_COUNT // 100)
    cluster.signal_node("storage-1", signal.SIGSTOP)
    check_items(url, ROW_COUNT // 100)
    cluster.signal_node("storage-1", signal.SIGCONT)

    cluster.resize_database("items", 8, 8)
    check_items(url, ROW_COUNT // 100)
    page_count = sum_storage_metric(cluster, "batch_pages_total")
    cluster.run("db", "resize", "items", "--min-replicas=1")
    wait_until(lambda: [replica["state"] for replica in cluster.get_database_status("items")["replicas"]]
               == ["ready"], 60)
    wait_until(lambda: sum_storage_metric(cluster, "batch_pages_total") > page_count)
