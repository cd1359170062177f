"""Cursors that are never closed fail with 53200 before they take the memory that closing them needs."""

import contextlib

import psycopg
import pytest
from test_memory_progress import STALL_TIMEOUT_SECONDS, connect, get_value
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


@pytest.mark.parametrize("is_in_block, query", [
    (False, "WITH HOLD FOR SELECT 1"),
    (False, "WITH HOLD FOR SELECT repeat('x', 100) FROM generate_series(1, 100)"),
    (True, "FOR SELECT generate_series(1, 10)"),
], ids=["held", "held_with_rows", "in_block"])
def test_leaked_cursors_leave_room_for_other_statements(
        cluster, database_name, database_url, is_in_block, query):
    cluster.resize_database(database_name, 1, 1)
    options = f"-c statement_timeout={STALL_TIMEOUT_SECONDS}s"
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(contextlib.closing(connect(database_url, options=options)))
                    for _ in range(8)]
        with pytest.raises(psycopg.errors.OutOfMemory, match="sessions and their cursors"):
            for session in sessions:
                if is_in_block:
                    session.execute("BEGIN")
                for index in range(900):
                    session.execute(f"DECLARE c{index} CURSOR {query}; FETCH c{index}")
        with connect(database_url, options=options) as observer:
            assert get_value(observer, "SELECT count(*) FROM pg_stat_activity") > len(sessions)
        sessions[0].execute("CLOSE ALL")
        sessions[0].execute(f"DECLARE c CURSOR {query}")


def test_leaked_portals_leave_room_for_other_statements(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)

    def open_portals(client):
        """Yields their errors."""
        client.exchange(make_query(f"BEGIN; SET statement_timeout = '{STALL_TIMEOUT_SECONDS}s'"))
        client.exchange(make_parse("rows", "SELECT generate_series(1, 10)") + SYNC)
        for index in range(900):
            client.send(make_bind(f"p{index}", "rows") + make_execute(f"p{index}", 1) + SYNC)
            yield from (body for message_type, body in client.read_messages("Z", 1) if message_type == "E")

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(8)]
        error = next(error for client in clients for error in open_portals(client))
        assert b"C53200" in error and b"sessions and their cursors" in error
        with connect(database_url, options=f"-c statement_timeout={STALL_TIMEOUT_SECONDS}s") as observer:
            assert get_value(observer, "SELECT count(*) FROM pg_stat_activity") > len(clients)
