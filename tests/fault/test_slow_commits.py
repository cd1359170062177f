"""An operator can see where the time of a stalled commit went."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import wait_until


def test_a_stalled_commit_is_listed_with_its_parts(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("orders")
    nodes = cluster.get_nodes("storage")
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor() as executor:
        connection.execute("create table orders (id int)")

        def stall_commit():
            try:
                for node in nodes:
                    os.kill(node["pid"], signal.SIGSTOP)
                insert = executor.submit(connection.execute, "insert into orders values (1)")
                time.sleep(0.6)
            finally:
                for node in nodes:
                    os.kill(node["pid"], signal.SIGCONT)
            insert.result()
            return connection.execute("select from tusker_slow_commits where total_ms > 300").rowcount > 0

        # On a loaded machine, an insert may arrive only after the pause.
        wait_until(stall_commit, 30)
        total_ms, sum_ms, node_name, is_recent = connection.execute(
            "select total_ms, send_wait_ms + compute_pause_ms + transfer_ms + node_wait_ms "
            "+ journal_write_ms, node, committed_at between now() - interval '5 min' and now() "
            "from tusker_slow_commits order by total_ms desc").fetchone()
    assert abs(total_ms - sum_ms) < 0.01
    assert node_name in [node["name"] for node in nodes]
    assert is_recent
