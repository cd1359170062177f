"""The open bugs of resizing and memory, which the README lists."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from fault_support import FaultShim

from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def connect(url):
    return psycopg.connect(url, autocommit=True, sslmode="disable")


def run_together(url, block, session_count):
    """Returns the SQLSTATEs of sessions that all go on with `block` once they have got lock 0."""
    with contextlib.ExitStack() as stack:
        holder, *sessions = (
            stack.enter_context(contextlib.closing(connect(url))) for _ in range(session_count + 1))
        holder.execute(block)
        holder.execute("SELECT pg_advisory_lock(0)")
        for session in sessions:
            session.pgconn.send_query(block)
            while session.pgconn.flush():
                time.sleep(0.001)
        waiter_query = "SELECT FROM pg_locks WHERE NOT granted"
        wait_until(lambda: holder.execute(waiter_query).rowcount == session_count, 60)
        holder.execute("SELECT pg_advisory_unlock(0)")
        return {session.pgconn.get_result().error_field(ord("C")) for session in sessions}


@expect_known_issue("a waiting procedure keeps its text, its plans and about 45 KiB of other memory")
@pytest.mark.parametrize("session_count, literal_bytes", [(400, 1), (4, 600_000)])
def test_procedures_that_need_most_of_the_cap_finish_together(start_cluster, session_count, literal_bytes):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    block = b"""DO $$ BEGIN COMMIT; PERFORM repeat(repeat('x', 1000),
                31000 + length(pg_advisory_xact_lock_shared(0)::text))
                < '%s'; END $$""" % (b"x" * literal_bytes)
    sqlstates = run_together(url, block, session_count)
    assert None in sqlstates and sqlstates <= {None, b"40P01", b"53200"}
    check_known_issue(sqlstates != {None}, str(sqlstates))


@expect_known_issue("a statement whose spill file has no room sends its rows, and then cannot be rerun")
def test_locking_read_without_room_to_spill_gets_no_conflict(start_cluster, tmp_path):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    shim.restart_node(cluster, "agent-1")
    url = cluster.create_database("shop", 1, 1)
    shim.set_fault("free-bytes", 100 * 2**20)
    with connect(url) as reader, ThreadPoolExecutor(1) as executor, connect(url) as writer:
        writer.execute("CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0);"
                       " INSERT INTO seat SELECT generate_series(1, 1000)")
        writer.execute("BEGIN; UPDATE seat SET sold = 1 WHERE id = 1000")
        read = executor.submit(reader.execute, "SELECT sold, repeat(md5(id::text), 3125)"
                                               " FROM seat ORDER BY id FOR UPDATE")
        wait_until(lambda: read.done() or writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
        writer.execute("COMMIT")
        check_known_issue(isinstance(read.exception(), psycopg.errors.SerializationFailure), "40001")
        assert [sold for sold, _ in read.result()] == [0] * 999 + [1]
