"""A statement with many writes survives many conflicts."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import psycopg
import pytest

from support.cluster import wait_until

ROW_COUNT = 4000
CONTENDED_IDS = range(2000, ROW_COUNT, 100)


@pytest.fixture
def run_beside_writers(connection, database_url):
    """Return a function that runs a statement, which meets a new commit on each of CONTENDED_IDS."""
    connection.execute(f"""CREATE TABLE seat (id int PRIMARY KEY, price int); CREATE SEQUENCE calls;
        INSERT INTO seat SELECT g, 0 FROM generate_series(1, {ROW_COUNT}) g;
        CREATE TABLE staged_seat AS TABLE seat""")

    def is_blocking(writer):
        return connection.execute("SELECT FROM pg_stat_activity WHERE %s = ANY (pg_blocking_pids(pid))",
                                  [writer.info.backend_pid]).rowcount > 0

    def run_statement(statement):
        with psycopg.connect(database_url, autocommit=True) as caller, ThreadPoolExecutor(1) as executor:
            with ExitStack() as stack:
                writers = [stack.enter_context(psycopg.connect(database_url)) for _ in CONTENDED_IDS]
                for writer, seat_id in zip(writers, CONTENDED_IDS):
                    writer.execute("UPDATE seat SET price = price + 10 WHERE id = %s", [seat_id])
                result = executor.submit(caller.execute, statement)
                for writer in writers:
                    wait_until(lambda writer=writer: result.done() or is_blocking(writer))
                    writer.commit()
            result.result()
        rows = connection.execute("SELECT price, count(*) FROM seat GROUP BY 1 ORDER BY 1").fetchall()
        assert rows == [(1, ROW_COUNT - len(CONTENDED_IDS)), (11, len(CONTENDED_IDS))]

    return run_statement


UPDATE = "UPDATE seat SET price = price + sign(nextval('calls'))"


@pytest.mark.parametrize("statement", [
    UPDATE,
    f"DO $$ BEGIN {UPDATE}; END $$",
    f"DO $$ BEGIN PERFORM sum(price) FROM seat; {UPDATE}; END $$",
    *(f"""DO $$ BEGIN PERFORM sum(price) FROM seat;
          UPDATE seat SET price = price WHERE id < {row_count}; {UPDATE}; END $$"""
      for row_count in (5, 1500)),
], ids=["alone", "nested", "after_a_read", "after_a_small_update", "after_a_large_update"])
def test_large_update_locks_its_rows_instead_of_repeating_writes(connection, run_beside_writers, statement):
    run_beside_writers(statement)
    assert connection.execute("SELECT last_value FROM calls").fetchone()[0] < 4 * ROW_COUNT


def test_large_upsert_survives_many_conflicts(run_beside_writers):
    run_beside_writers("""INSERT INTO seat SELECT * FROM staged_seat ORDER BY id
                          ON CONFLICT (id) DO UPDATE SET price = seat.price + 1""")
