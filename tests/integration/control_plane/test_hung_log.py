"""Programs whose log cannot be written."""

import contextlib
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
from test_application_gateway import ApplicationGateway, get_connection_error

from support.cluster import wait_until

STATEMENT_COUNT = 500


def test_a_compute_serves_while_writes_to_its_log_hang(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("a")
    psycopg.connect(url).close()
    status = cluster.get_database_status("a")
    [log_path] = cluster.data_directory.glob(f"nodes/*/data/computes/{status['id']}/log")
    # A full pipe blocks a write as a hung disk does.
    log_path.unlink()
    os.mkfifo(log_path)
    log = bytearray()

    def count_written_and_dropped_lines():
        log.extend(pipe.read() or b"")
        return log.count(b"SELECT 'x"), sum(map(int, re.findall(rb"dropped (\d+) lines", log)))

    with ThreadPoolExecutor(1) as executor, open(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "rb") as pipe:
        try:
            cluster.signal_compute("a")
            wait_until(lambda: cluster.get_database_status("a").get("pid") not in (None, 0, status["pid"]))
            connection = psycopg.connect(url, autocommit=True)
            connection.execute("SET log_min_duration_statement = 0")
            query = f"SELECT '{'x' * 900}'"
            executor.submit(lambda: [connection.execute(query) for _ in range(STATEMENT_COUNT)]).result(5)
            wait_until(lambda: sum(count_written_and_dropped_lines()) >= STATEMENT_COUNT)
            written_count, dropped_count = count_written_and_dropped_lines()
            assert written_count > 0 and dropped_count > 0
        finally:
            log_path.unlink()
            cluster.run("down")


def test_a_gateway_serves_while_writes_to_its_log_hang(cluster, database_url, tmp_path):
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, bytes(4096))
    os.set_blocking(write_descriptor, True)
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    gateway.urls_path.write_text(database_url)
    url = gateway.make_local_url(database_url)
    with open(read_descriptor), open(write_descriptor, "w") as log:
        with subprocess.Popen(gateway.command, stderr=log) as process:
            try:
                wait_until(lambda: not get_connection_error(url, connect_timeout=5))
            finally:
                process.kill()
