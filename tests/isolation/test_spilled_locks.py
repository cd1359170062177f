"""Row locks that have moved from memory to pages are released when those in memory are."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

SEAT_COUNT = 3000


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute(f"""CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0);
        INSERT INTO seat SELECT generate_series(1, {SEAT_COUNT});
        CREATE TABLE total (value int); INSERT INTO total VALUES (0)""")


def wait_for_lock_wait(connection, lock_type_pattern):
    wait_until(lambda: connection.execute(
        "SELECT FROM pg_locks WHERE NOT granted AND locktype ~ %s", [lock_type_pattern]).rowcount > 0)


def list_locked_seats(connection):
    return [seat_id for (seat_id,) in connection.execute(
        "SELECT id FROM seat EXCEPT SELECT * FROM (SELECT id FROM seat FOR UPDATE SKIP LOCKED) s ORDER BY 1")]


def start_rerun(connection, database_url, executor, caller, body):
    """Runs `body` in `caller`: first with old_value = 0 until it updates total, and then again with 1."""
    with psycopg.connect(database_url) as writer:
        writer.execute("UPDATE total SET value = 1")
        call = executor.submit(
            caller.execute, f"DO $$ DECLARE old_value int := (SELECT value FROM total); BEGIN {body} END $$")
        wait_for_lock_wait(connection, "tuple|transactionid")
    return call


@pytest.mark.parametrize("statement", ["PERFORM FROM seat FOR UPDATE",
                                       "PERFORM FROM seat FOR UPDATE; UPDATE seat SET sold = 1"])
def test_exception_block_releases_the_many_row_locks_of_an_earlier_run(connection, database_url, statement):
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        caller.execute("SELECT FROM seat WHERE id <= 1500 FOR KEY SHARE")
        with psycopg.connect(database_url, autocommit=True) as gate:
            gate.execute("SELECT pg_advisory_lock(1)")
            call = start_rerun(connection, database_url, executor, caller, f"""
                BEGIN
                  {statement};
                  UPDATE total SET value = old_value + 1;
                  RAISE 'sold out';
                EXCEPTION WHEN raise_exception THEN
                END;
                PERFORM pg_advisory_xact_lock(1);""")
            wait_for_lock_wait(connection, "advisory")
            assert list_locked_seats(connection) == list(range(1, 1501))
        call.result()
        assert list_locked_seats(connection) == list(range(1, 1501))
        assert connection.execute("SELECT FROM seat FOR SHARE NOWAIT").rowcount == SEAT_COUNT


def test_statement_keeps_only_the_row_locks_of_its_last_run(connection, database_url):
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        start_rerun(connection, database_url, executor, caller, """
            PERFORM FROM seat WHERE old_value = 0 OR id % 2 = 0 ORDER BY id DESC FOR UPDATE;
            UPDATE total SET value = old_value + 1;""").result()
        assert list_locked_seats(connection) == list(range(2, SEAT_COUNT + 1, 2))
        caller.execute("SAVEPOINT s; SELECT FROM seat FOR UPDATE")
        assert len(list_locked_seats(connection)) == SEAT_COUNT
        caller.execute("ROLLBACK TO s")
        assert list_locked_seats(connection) == list(range(2, SEAT_COUNT + 1, 2))
