"""Queries that a rerun would not repeat do not all send rows before they wait, so none deadlocks."""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_memory_progress import RequestLoop, connect, get_value, open_sessions
from test_reruns_after_output import QUERY, ROW_COUNT, SESSION_COUNT

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


@pytest.mark.timing
@pytest.mark.heavy
def test_hundreds_of_volatile_queries_send_rows_then_wait_and_then_grow(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    loop = RequestLoop()

    def run_query(session):
        session.send_query(QUERY.format(value="random()").encode())
        result = yield
        assert not result.error_message

    with connect(url) as holder, open_sessions(url, SESSION_COUNT) as sessions:
        holder.execute("SELECT pg_advisory_lock(0)")
        for session in sessions:
            loop.start(session, run_query(session))
        waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: loop.run_until_quiet(0.1) and get_value(holder, waiter_query) == SESSION_COUNT, 60)
        holder.execute("SELECT pg_advisory_unlock(0)")
        start_time = time.monotonic()
        while loop.run_until_quiet(1) > 0:
            assert time.monotonic() - start_time < 120


@pytest.mark.heavy
def test_copies_send_rows_then_wait_and_then_grow(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    values = ["n", "n", "n", "random()"] * 50
    expected_rows = [
        (str(n), hashlib.md5(b"%d" % n).hexdigest() * 30) for n in range(1, ROW_COUNT + 1)]

    def run_copy(value):
        with connect(database_url) as reader:
            with reader.cursor().copy(f"COPY ({QUERY.format(value=value)}) TO STDOUT") as copy:
                rows = [row[:2] for row in copy.rows()]
        assert rows == expected_rows if value == "n" else len(rows) == ROW_COUNT

    with ThreadPoolExecutor(len(values)) as executor:
        with connect(database_url) as holder:
            holder.execute("SELECT pg_advisory_lock(0)")
            calls = [executor.submit(run_copy, value) for value in values]
            waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
            wait_until(lambda: get_value(holder, waiter_query) == len(values), 60)
        for call in calls:
            call.result()
