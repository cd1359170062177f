"""The real memory of storage nodes."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import read_memory_bytes, wait_until


def load_table(url):
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, v text)")
        connection.execute("INSERT INTO t SELECT n, repeat(md5(n::text), 100) FROM generate_series(1,3000) n")


def test_freed_memory_above_the_budgets_returns_at_once(start_cluster):
    cluster = start_cluster("--node-flag", "storage:--redo-memory-mib=24",
                            "--node-flag", "storage:--page-cache-mib=16")
    urls = [cluster.create_database(f"load_{index}", max_units=1) for index in range(10)]
    with ThreadPoolExecutor(len(urls)) as executor:
        list(executor.map(load_table, urls))
    pids = [node["pid"] for node in cluster.get_nodes("storage")]
    wait_until(lambda: max(map(read_memory_bytes, pids)) < (16 + 24 * 1.75 + 8) * 2**20, 5)
