"""Open bugs of statements that write many rows and run again."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

# Its rerun stops at row 1 until advisory lock 1 is free.
FIRST_UPDATE = """UPDATE seat SET sold = sold + CASE WHEN id > 1 THEN 1 WHEN nextval('run_number') = 1 THEN 1
    ELSE 1 + length(pg_advisory_xact_lock(1)::text) END"""
SECOND_UPDATE = "UPDATE seat SET sold = sold + sign(nextval('row_number')) WHERE id >= 1000"


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DeadlockDetected,
                   reason="a rerun frees the rows whose versions stood for their locks, but not later ones")
def test_writers_in_one_order_do_not_deadlock(connection, database_url):
    def query_value(query):
        return connection.execute(query).fetchone()[0]

    def update_seats(statement):
        with psycopg.connect(database_url, autocommit=True) as writer:
            writer.execute(statement)

    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0);
        INSERT INTO seat SELECT generate_series(1, 2000);
        CREATE SEQUENCE run_number; CREATE SEQUENCE row_number""")
    with ThreadPoolExecutor(2) as executor, psycopg.connect(database_url) as holder:
        holder.execute("SELECT pg_advisory_lock(1); UPDATE seat SET sold = 1 WHERE id = 2000")
        calls = []
        for statement in (FIRST_UPDATE, SECOND_UPDATE):
            calls.append(executor.submit(update_seats, statement))
            wait_until(lambda: query_value("SELECT count(*) FROM pg_locks WHERE NOT granted") == len(calls))
        holder.commit()
        with contextlib.suppress(TimeoutError):  # The second statement should not get past the first.
            wait_until(lambda: query_value("SELECT last_value FROM row_number") > 10)
        holder.close()
        for call in calls:
            call.result()
