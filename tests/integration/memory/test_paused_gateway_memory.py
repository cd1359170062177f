"""Results that a paused gateway does not read must stay under the compute's memory cap."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY, read_memory_bytes

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

SESSION_COUNT = 300


@pytest.mark.heavy
def test_results_for_a_paused_gateway_stay_under_the_cap(start_cluster):
    cluster = start_cluster("--gateways", "1")
    gateway_pid = cluster.get_node("gateway-1")["pid"]
    # The queries must begin before the pause and produce their rows in it. Later rounds allow more time.
    for delay_seconds in (1, 2, 3, 4, 4, 4, 4, 4, 4, 4):
        name = cluster.make_database_name()
        url = cluster.create_database(name, 1, 1)
        sql = (f"SELECT repeat('z', 30000), CASE WHEN n = 1 THEN pg_sleep({delay_seconds})::text END "
               "FROM generate_series(1, 10) n")
        with contextlib.ExitStack() as stack, ThreadPoolExecutor(SESSION_COUNT) as executor:
            sessions = [
                stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(SESSION_COUNT)]
            sessions[0].execute(
                "CREATE TABLE note AS SELECT repeat(md5(n::text), 20) FROM generate_series(1, 60000) n")
            status = cluster.get_database_status(name)
            row_counts = executor.map(lambda session: session.execute(sql).rowcount, sessions)
            time.sleep(delay_seconds / 2)
            os.kill(gateway_pid, signal.SIGSTOP)
            try:
                deadline = time.monotonic() + delay_seconds / 2 + 2.5
                while time.monotonic() < deadline:
                    assert read_memory_bytes(status["pid"]) <= status["memory_cap_bytes"], delay_seconds
                    time.sleep(0.002)
            finally:
                os.kill(gateway_pid, signal.SIGCONT)
            assert list(row_counts) == [10] * SESSION_COUNT
