"""However many sessions wait, the owner can log in, list them and end the one that they wait for."""

import collections
import contextlib

import pytest
from psycopg import pq
from test_exhausted_memory import DECLARATIONS, open_client, run_request
from test_memory_progress import STALL_TIMEOUT_SECONDS, RequestLoop, connect, open_sessions
from wire_client import make_query

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

INSERT = "INSERT INTO ticket VALUES (1)"
# The number of sessions, and the requests of each. The last one waits.
WAITERS = {
    "deferred_check": (1000, [INSERT]),
    "deferred_check_of_commit": (1500, [f"BEGIN; {INSERT}", "COMMIT"]),
    "row_lock": (900, [f"BEGIN; {DECLARATIONS} SELECT FROM event FOR SHARE; COMMIT"]),
}


@pytest.mark.parametrize("waiter_kind", WAITERS)
def test_owner_ends_the_holder_behind_waiters_that_fill_the_memory(start_cluster, waiter_kind):
    session_count, requests = WAITERS[waiter_kind]
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()
    with CapMonitor(cluster, "shop", url), contextlib.ExitStack() as stack:
        holder = stack.enter_context(contextlib.closing(connect(url)))
        holder.execute("""
            CREATE TABLE event (id int PRIMARY KEY); INSERT INTO event VALUES (1);
            CREATE TABLE ticket (event_id int REFERENCES event DEFERRABLE INITIALLY DEFERRED)""")
        holder.execute("BEGIN; SELECT FROM event FOR UPDATE")
        timed_client = open_client(stack, url, 200)
        sessions = stack.enter_context(open_sessions(url, session_count))
        for text in requests:
            outcomes.clear()
            for session in sessions:
                loop.start(session, run_request(session, text, outcomes))
            pending_count = loop.run_until_quiet(6 if text == requests[-1] else STALL_TIMEOUT_SECONDS)
        assert pending_count == session_count
        assert timed_client.exchange(make_query("SELECT FROM event FOR SHARE")).endswith("E(57014) Z(I)")

        owner = pq.PGconn.connect(f"{url}?sslmode=disable&connect_timeout={STALL_TIMEOUT_SECONDS}".encode())
        stack.callback(owner.finish)

        def execute(text):
            owner.send_query_params(text.encode(), [])
            wait_until(lambda: owner.consume_input() or not owner.is_busy(), STALL_TIMEOUT_SECONDS)
            [result] = iter(owner.get_result, None)
            assert not result.error_message
            return result

        def fetch_value(text):
            return execute(text).get_value(0, 0).decode()

        assert fetch_value("SELECT 1") == "1"
        execute("BEGIN")
        assert execute("SELECT * FROM pg_stat_activity ORDER BY xact_start").ntuples > session_count
        assert int(fetch_value("SELECT count(*) FROM pg_locks WHERE NOT granted")) > 100
        holder_pid = fetch_value("SELECT (pg_blocking_pids(min(pid)))[1] FROM pg_stat_activity "
                                 "WHERE wait_event_type = 'Lock'")
        assert holder_pid == str(holder.info.backend_pid)
        assert fetch_value(f"SELECT pg_terminate_backend({holder_pid})") == "t"
        assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0
        assert set(outcomes) <= {b"INSERT 0 1", b"COMMIT"}
