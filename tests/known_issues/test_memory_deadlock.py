"""Open bugs of statements that cannot be undone. The README's known issues describe them."""

import pytest
from test_memory_progress import RequestLoop, connect, get_value, open_sessions
from test_reruns_after_output import QUERY, SESSION_COUNT

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a second run gives other rows")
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
        wait_until(lambda: loop.run_until_quiet(1) == 0, 120)
