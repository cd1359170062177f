"""The size follows the working set of a replica."""

import random

import pytest
from test_memory_progress import connect

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

ROW_COUNT = 100_000  # 88 MiB.


def test_replica_reads_grow_the_database(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with connect(cluster.create_database("shop")) as connection:
        connection.execute("CREATE TABLE seat (id int PRIMARY KEY, note text); INSERT INTO seat"
                           f" SELECT id, repeat('x', 900) FROM generate_series(1, {ROW_COUNT}) id")
    cluster.resize_database("shop", 1, 1)
    cluster.run("db", "restart", "shop")
    cluster.run("db", "resize", "shop", "--max-units", "64", "--min-replicas", "1")

    def get_status():
        return cluster.get_database_status("shop")

    def is_table_cached():
        for _ in range(2000):
            reader.execute("SELECT length(note) FROM seat WHERE id = %s", [generator.randint(1, ROW_COUNT)])
        status = get_status()
        return status["working_set_bytes"] > 48 << 20 and status["replicas"][0]["units"] >= 4

    generator = random.Random(1)
    wait_until(lambda: [replica["state"] for replica in get_status().get("replicas", [])] == ["ready"])
    with connect(cluster.run("db", "url", "shop", "--read-only").stdout.strip()) as reader:
        wait_until(is_table_cached, 90)
