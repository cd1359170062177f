"""A statement that has written many rows keeps their locks while it runs again."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

# Its value is 1. A rerun stops at row 1 until advisory lock 1 is free.
GATED_ONE = """CASE WHEN id > 1 THEN 1 WHEN nextval('run_number') = 1 THEN 1
    ELSE 1 + length(pg_advisory_xact_lock(1)::text) END"""
UPDATE = f"UPDATE seat SET sold = sold + {GATED_ONE}"


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0);
        INSERT INTO seat SELECT generate_series(1, 2000); CREATE SEQUENCE run_number""")


def execute_statement(database_url, statement):
    with psycopg.connect(database_url, autocommit=True) as writer:
        writer.execute(statement)


def wait_for_lock_waits(connection, wait_count, lock_type_pattern="."):
    query = "SELECT FROM pg_locks WHERE NOT granted AND locktype ~ %s"
    wait_until(lambda: connection.execute(query, [lock_type_pattern]).rowcount == wait_count)


def count_free_seats(connection, mode):
    return connection.execute(f"SELECT FROM seat WHERE id < 2000 FOR {mode} SKIP LOCKED").rowcount


def test_writers_in_one_order_do_not_deadlock(connection, database_url):
    with ThreadPoolExecutor(2) as executor, psycopg.connect(database_url) as holder:
        holder.execute("SELECT pg_advisory_lock(1); UPDATE seat SET sold = 1 WHERE id = 2000")
        calls = [executor.submit(execute_statement, database_url, UPDATE)]
        wait_for_lock_waits(connection, 1)
        holder.commit()
        wait_for_lock_waits(connection, 1, "advisory")
        calls.append(executor.submit(
            execute_statement, database_url, "UPDATE seat SET sold = sold + 1 WHERE id > 1000"))
        wait_for_lock_waits(connection, 2)
        holder.close()
        for call in calls:
            call.result()
    assert connection.execute("SELECT sum(sold) FROM seat").fetchone() == (1 + 2000 + 1000,)


def test_writer_that_waits_before_a_rerun_does_not_deadlock_with_it(connection, database_url):
    with ThreadPoolExecutor(2) as executor, psycopg.connect(database_url) as holder:
        holder.execute("UPDATE seat SET sold = 1 WHERE id = 2000")
        calls = []
        for first_id in (1, 1000):
            calls.append(executor.submit(
                execute_statement, database_url, f"UPDATE seat SET sold = sold + 1 WHERE id >= {first_id}"))
            wait_for_lock_waits(connection, len(calls))
        holder.commit()
        for call in calls:
            call.result()
    assert connection.execute("SELECT sum(sold) FROM seat").fetchone() == (1 + 2000 + 1001,)


@pytest.mark.parametrize(("statement", "key_share_count"), [
    (UPDATE, 1999),
    (f"DO $$ BEGIN {UPDATE}; END $$", 1999),
    (f"""DO $$ BEGIN PERFORM sum(sold) FROM seat;
         FOR seat_id IN 1..2000 LOOP {UPDATE} WHERE id = seat_id; END LOOP; END $$""", 1999),
    (f"DELETE FROM seat WHERE {GATED_ONE} = 1", 0),
    (f"UPDATE seat SET id = -id * {GATED_ONE}", 0),
], ids=["update", "nested", "loop", "delete", "key_change"])
def test_rerun_keeps_written_rows_locked_in_their_mode(connection, database_url, statement, key_share_count):
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as holder:
        holder.execute("SELECT pg_advisory_lock(1); UPDATE seat SET sold = 1 WHERE id = 2000")
        call = executor.submit(execute_statement, database_url, statement)
        wait_for_lock_waits(connection, 1)
        holder.commit()
        wait_for_lock_waits(connection, 1, "advisory")
        assert count_free_seats(connection, "SHARE") == 0
        assert count_free_seats(connection, "KEY SHARE") == key_share_count
        assert connection.execute("SELECT FROM pg_locks WHERE locktype = 'tuple'").rowcount <= 512
        holder.close()
        call.result()


def test_rows_that_only_an_undone_run_has_written_are_released(connection, database_url):
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        with psycopg.connect(database_url) as holder:
            holder.execute("UPDATE seat SET sold = 1 WHERE id = 2000")
            call = executor.submit(
                caller.execute, "UPDATE seat SET sold = 2 WHERE id % (SELECT 1 + sum(sold) FROM seat) = 0")
            wait_for_lock_waits(connection, 1)
        assert call.result().rowcount == 1000
        free_rows = connection.execute("SELECT id FROM seat ORDER BY id FOR UPDATE SKIP LOCKED").fetchall()
        assert free_rows == [(seat_id,) for seat_id in range(1, 2000, 2)]


@pytest.mark.parametrize("write", [
    "UPDATE seat SET sold = sold + 1 FROM locked WHERE seat.id = locked.id",
    "DELETE FROM seat USING locked WHERE seat.id = locked.id",
    "INSERT INTO seat SELECT -id FROM locked",
], ids=["update", "delete", "insert"])
def test_write_from_a_locking_subquery_succeeds_after_many_conflicts(connection, database_url, write):
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        holders = [stack.enter_context(psycopg.connect(database_url)) for _ in range(20)]
        for index, holder in enumerate(holders):
            holder.execute("UPDATE seat SET sold = 1 WHERE id = %s", [1500 + 20 * index])
        writer = psycopg.connect(database_url, autocommit=True)
        call = executor.submit(
            writer.execute, f"WITH locked AS (SELECT id FROM seat ORDER BY id LIMIT 2000 FOR UPDATE) {write}")
        for holder in holders:
            query = f"SELECT {holder.info.backend_pid} = ANY (pg_blocking_pids({writer.info.backend_pid}))"
            wait_until(lambda: call.done() or connection.execute(query).fetchone()[0])
            holder.commit()
        assert call.result().rowcount == 2000
        writer.close()


def test_insert_from_a_locking_subquery_runs_a_lock_pass(connection, database_url):
    write = "INSERT INTO seat SELECT -id, CASE WHEN id = 1 THEN nextval('run_number') END FROM locked"
    test_write_from_a_locking_subquery_succeeds_after_many_conflicts(connection, database_url, write)
    # Two conflicts, the pass, and the final run.
    assert connection.execute("SELECT sold FROM seat WHERE id = -1").fetchone() == (4,)
