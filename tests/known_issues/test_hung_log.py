"""Open bugs of a compute whose log cannot be written."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="the thread that has a message writes it")
def test_a_compute_serves_while_writes_to_its_log_hang(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("a")
    database_id = cluster.get_database_status("a")["id"]
    psycopg.connect(url).close()
    [log_path] = cluster.data_directory.glob(f"nodes/*/data/computes/{database_id}/log")
    # A full pipe blocks a write as a hung disk does.
    log_path.unlink()
    os.mkfifo(log_path)
    with ThreadPoolExecutor(1) as executor, open(os.open(log_path, os.O_RDWR), "rb"):
        cluster.signal_compute("a")
        time.sleep(1)
        connection = psycopg.connect(url, autocommit=True)
        connection.execute("SET log_min_duration_statement = 0")
        query = f"SELECT '{'x' * 900}'"
        statements = executor.submit(lambda: [connection.execute(query) for _ in range(500)])
        try:
            statements.result(timeout=5)
        finally:
            log_path.unlink()
            cluster.run("down")
