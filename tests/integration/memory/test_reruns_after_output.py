"""A deadlock on memory between queries that have sent rows ends by running some of them again."""

import collections
import hashlib
import time

import pytest
from test_memory_progress import RequestLoop, connect, get_value, open_sessions

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

SESSION_COUNT = 250
ROW_COUNT = 300
# Both differ in a second run. The function hides that, since it is declared STABLE.
CHANGING_VALUE = "get_time()"
LOCK_COUNT = "(SELECT count(*) FROM pg_locks)"
# It sends 200 KB of rows, waits for a lock, and then needs more memory than the others leave.
QUERY = (
    "SELECT n, repeat(md5({value}::text), 30), CASE WHEN n = 200 THEN "
    "repeat('x', 24000000 + length(pg_advisory_xact_lock_shared(0 * n)::text)) < n::text END "
    f"FROM generate_series(1, {ROW_COUNT}) n")


@pytest.mark.timing
@pytest.mark.heavy
def test_hundreds_of_queries_send_rows_then_wait_and_then_grow(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()
    expected_rows = [
        (b"%d" % n, hashlib.md5(b"%d" % n).hexdigest().encode() * 30) for n in range(1, ROW_COUNT + 1)]

    def run_query(session, index):
        value = {23: LOCK_COUNT, 24: CHANGING_VALUE}.get(index % 25, "n")
        text = QUERY.format(value=value).encode()
        session.send_query_params(text, []) if index % 3 else session.send_query(text)
        result = yield
        rows = [(result.get_value(row, 0), result.get_value(row, 1)) for row in range(result.ntuples)]
        if result.error_message:
            outcomes[value, result.error_field(ord("C"))] += 1
        else:
            assert rows == expected_rows if value == "n" else len(rows) == ROW_COUNT
            outcomes[value, result.command_status] += 1

    with connect(database_url) as holder, CapMonitor(cluster, database_name, database_url):
        holder.execute("CREATE FUNCTION get_time() RETURNS timestamptz STABLE LANGUAGE plpgsql"
                       " AS 'BEGIN RETURN clock_timestamp(); END'")
        holder.execute("SELECT pg_advisory_lock(0)")
        with open_sessions(database_url, SESSION_COUNT) as sessions:
            for index, session in enumerate(sessions):
                loop.start(session, run_query(session, index))
            waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
            wait_until(
                lambda: loop.run_until_quiet(0.1) and get_value(holder, waiter_query) == SESSION_COUNT, 60)
            holder.execute("SELECT pg_advisory_unlock(0)")
            deadline = time.monotonic() + 240
            while loop.run_until_quiet(1) > 0:
                assert time.monotonic() < deadline, outcomes
    command_status = b"SELECT %d" % ROW_COUNT
    assert outcomes.pop(("n", command_status)) == SESSION_COUNT - 20
    assert outcomes.pop((LOCK_COUNT, command_status)) == 10
    # The rows of two different runs must never make up one result.
    error_count = outcomes.pop((CHANGING_VALUE, b"40P01"))
    assert error_count + outcomes.pop((CHANGING_VALUE, command_status), 0) == 10
