"""A statement that runs again several times keeps the row locks that its earlier runs have held in memory."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import wait_until

# A run that starts after setval('gate', 1000) stops at row 1 until advisory lock 1 is free.
UPDATE = """UPDATE seat SET sold = sold + CASE WHEN id > 1 THEN 1 WHEN nextval('gate') < 1000 THEN 1
    ELSE 1 + length(pg_advisory_xact_lock(1)::text) END"""


def test_second_rerun_keeps_the_first_rows_locked(connection, database_url):
    def wait_for_blocker(blocker):
        query = "SELECT FROM pg_stat_activity WHERE %s = ANY (pg_blocking_pids(pid))"
        wait_until(lambda: connection.execute(query, [blocker.info.backend_pid]).rowcount > 0)

    def update_seats():
        with psycopg.connect(database_url, autocommit=True) as writer:
            writer.execute(UPDATE)

    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, sold int DEFAULT 0); CREATE SEQUENCE gate;
                          INSERT INTO seat SELECT generate_series(1, 450)""")
    with (ThreadPoolExecutor(1) as executor,
          psycopg.connect(database_url) as first, psycopg.connect(database_url) as second):
        first.execute("SELECT pg_advisory_lock(1); UPDATE seat SET sold = 1 WHERE id = 400")
        second.execute("UPDATE seat SET sold = 1 WHERE id = 450")
        call = executor.submit(update_seats)
        wait_for_blocker(first)
        first.commit()
        wait_for_blocker(second)
        connection.execute("SELECT setval('gate', 1000)")
        second.commit()
        wait_for_blocker(first)
        free_rows = connection.execute("SELECT id FROM seat WHERE id < 400 FOR UPDATE SKIP LOCKED").fetchall()
        first.close()
        call.result()
    assert free_rows == []
    assert connection.execute("SELECT sum(sold) FROM seat").fetchone() == (452,)
