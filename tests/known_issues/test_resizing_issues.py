"""The open bugs of resizing and memory, which the README lists."""

import contextlib

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def connect(url):
    return psycopg.connect(url, autocommit=True, sslmode="disable")


@expect_known_issue("the stacks of hundreds of waiting procedures leave no room for one that fits alone")
def test_hundreds_of_procedures_that_fit_alone_finish_together(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    block = b"""DO $$ BEGIN COMMIT; PERFORM pg_advisory_xact_lock_shared(0);
                PERFORM repeat(repeat('x', 1000), 12000 + (random() * 0)::int); END $$"""
    with contextlib.ExitStack() as stack:
        holder, *sessions = (stack.enter_context(contextlib.closing(connect(url))) for _ in range(401))
        holder.execute(block)
        holder.execute("SELECT pg_advisory_lock(0)")
        for session in sessions:
            session.pgconn.send_query(block)
        wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount == len(sessions))
        holder.execute("SELECT pg_advisory_unlock(0)")
        sqlstates = {session.pgconn.get_result().error_field(ord("C")) for session in sessions}
    assert None in sqlstates and sqlstates <= {None, b"40P01", b"53200"}
    check_known_issue(sqlstates != {None}, str(sqlstates))


@expect_known_issue("a waiting procedure's small values are not swapped out")
def test_procedures_with_many_small_values_finish_together(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    block = b"""DO $$ BEGIN COMMIT;
                  PERFORM array_agg(CASE WHEN n = 8000 THEN wait_and_grow()
                  ELSE repeat('a', 1000 + n * 0) END) IS NULL FROM generate_series(1, 8000) n;
                END $$"""
    with contextlib.ExitStack() as stack:
        holder, *sessions = (stack.enter_context(contextlib.closing(connect(url))) for _ in range(4))
        holder.execute("""CREATE FUNCTION wait_and_grow() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
            PERFORM pg_advisory_xact_lock_shared(0);
            PERFORM repeat(repeat('b', 1000), 24000 + (random() * 0)::int) < 'a'; RETURN ''; END $$""")
        holder.execute(block)
        holder.execute("SELECT pg_advisory_lock(0)")
        for count, session in enumerate(sessions, 1):
            session.pgconn.send_query(block)
            wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount == count)
        holder.execute("SELECT pg_advisory_unlock(0)")
        sqlstates = {session.pgconn.get_result().error_field(ord("C")) for session in sessions}
    assert None in sqlstates and sqlstates <= {None, b"40P01", b"53200"}
    check_known_issue(sqlstates != {None}, str(sqlstates))
