"""Open bugs of clients that stop reading. The README's known issues describe them."""

import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from fault_support import FaultShim


# Not strict, because the result is spilled only if memory becomes short during the pause.
@pytest.mark.xfail(raises=psycopg.errors.ConfigurationLimitExceeded,
                   reason="the whole remaining result is spilled, whatever the disk has room for")
def test_a_paused_reader_whose_result_exceeds_the_disk_gets_every_row(start_cluster, tmp_path):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    shim.restart_node(cluster, "agent-1")
    url = cluster.create_database("a", min_units=2, max_units=2)
    shim.set_fault("free-bytes", 20 * 2**20)

    def run_large_statements(deadline):
        with psycopg.connect(url, autocommit=True) as connection:
            while time.monotonic() < deadline:
                connection.execute("SELECT length(repeat(md5(random()::text), 250000)), pg_sleep(0.1)")

    with psycopg.connect(url, autocommit=True, sslmode="disable") as reader:
        rows = reader.cursor().stream("SELECT repeat(md5(n::text), 6250) FROM generate_series(1, 500) n")
        next(rows)
        with ThreadPoolExecutor(6) as executor:
            for _ in range(6):
                executor.submit(run_large_statements, time.monotonic() + 4)
        assert sum(1 for _ in rows) == 499
