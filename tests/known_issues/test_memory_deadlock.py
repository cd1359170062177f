"""Open bugs of statements that cannot be undone. The README's known issues describe them."""

import collections
import time

import pytest
from test_memory_progress import RequestLoop, connect, get_value, open_sessions, start_growing_queries

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="their stacks take the memory that one needs")
def test_hundreds_of_queries_send_rows_then_wait_and_then_grow(start_cluster):
    session_count = 250
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()
    with connect(url) as holder, open_sessions(url, session_count) as sessions:
        start_growing_queries(loop, sessions[:1], outcomes, megabytes=8)
        if loop.run_until_quiet(60) > 0 or not outcomes.pop(200, 0):
            pytest.fail(f"one query does not fit by itself: {outcomes}")
        holder.execute("SELECT pg_advisory_lock(0)")
        start_growing_queries(loop, sessions, outcomes, "pg_advisory_xact_lock_shared(0 * n)", megabytes=8)
        waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: loop.run_until_quiet(0.1) and get_value(holder, waiter_query) == session_count, 60)
        holder.execute("SELECT pg_advisory_unlock(0)")
        deadline = time.monotonic() + 120
        while loop.run_until_quiet(1) > 0:
            if time.monotonic() > deadline:
                pytest.fail(f"the deadlock has not ended: {outcomes}")
    assert outcomes == {200: session_count}
