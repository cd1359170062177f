"""A stall early in a load is not the end of a job."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

SESSION_COUNT = 8


def insert_orders(url, hash_count, stop_event):
    sql = f"INSERT INTO sale SELECT max(md5(n::text)) FROM generate_series(1, {hash_count}) n"
    with psycopg.connect(url, autocommit=True) as connection:
        while not stop_event.is_set():
            connection.execute(sql)


@pytest.mark.parametrize("paused_names, hash_count", [
    (["storage-1", "storage-2", "storage-3"], 200_000),
    (["gateway-1"], 3000),
])
def test_a_stall_does_not_shrink_a_database_under_load(start_cluster, paused_names, hash_count):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 8)
    pids = [cluster.get_node(name)["pid"] for name in paused_names]
    stop_event = threading.Event()
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(SESSION_COUNT) as executor:
        connection.execute("CREATE TABLE sale (code text)")
        futures = [executor.submit(insert_orders, url, hash_count, stop_event) for _ in range(SESSION_COUNT)]
        try:
            if "gateway-1" not in paused_names:
                # Long statements followed by 0.2 s without a request are a finished job. The open
                # transaction prevents that if this process gets no CPU before the stall.
                connection.execute("BEGIN")
            wait_until(lambda: connection.execute("SELECT units > 1 FROM tusker_status").fetchone()[0])
            time.sleep(1.5)
            connection.rollback()
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(1)
            reasons = connection.execute("SELECT reason FROM tusker_resize_history WHERE reason ~ 'job'")
        finally:
            stop_event.set()
        assert reasons.fetchall() == []
    for future in futures:
        future.result()
