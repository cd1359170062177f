"""A table that exceeds the pool of one unit, and the storage nodes' counts of its reads."""

import psycopg

from integration.control_plane_support import read_metric
from support.cluster import Cluster

ROW_COUNT = 120_000


def load_items(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, version int, body text)")
        connection.execute("INSERT INTO items SELECT id, 0, repeat(md5(id::text), 12) "
                           f"FROM generate_series(1, {ROW_COUNT}) id")


def check_items(url: str, version_sum: int = 0) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute(
            "SELECT count(*), sum(version), count(*) FILTER (WHERE body = repeat(md5(id::text), 12)) "
            "FROM items"
        ).fetchone() == (ROW_COUNT, version_sum, ROW_COUNT)


def sum_storage_metric(cluster: Cluster, name: str) -> float:
    return sum(read_metric(node, f"tusker_storage_{name}") or 0 for node in cluster.get_nodes("storage"))


def scan_until_batches_are_read(cluster: Cluster, url: str, version_sum: int = 0) -> None:
    """On an overloaded machine, a scan may be too slow to start the bulk reader."""
    start_count = sum_storage_metric(cluster, "batch_pages_total")
    for _ in range(50):
        check_items(url, version_sum)
        if sum_storage_metric(cluster, "batch_pages_total") > start_count + 3000:
            return
    raise AssertionError("50 scans have read at most 3000 pages in batches")
