"""The locks that a rerun keeps cause no deadlock between statements that write rows in one order."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import wait_until

# The second run of all stops before row 1 until advisory lock 1 is free.
UPSERT = """INSERT INTO seat SELECT id, CASE WHEN id > 1 THEN 1 WHEN nextval('run_number') <> 2 THEN 1
    ELSE 1 + length(pg_advisory_xact_lock(1)::text) END FROM staged_seat ORDER BY id
    ON CONFLICT (id) DO UPDATE SET sold = seat.sold + 1"""


def test_upserts_in_one_order_do_not_deadlock(connection, database_url):
    def wait_for_lock_wait(lock_type):
        query = "SELECT FROM pg_locks WHERE NOT granted AND locktype = %s"
        wait_until(lambda: connection.execute(query, [lock_type]).rowcount > 0)

    def upsert_seats():
        with psycopg.connect(database_url, autocommit=True) as writer:
            writer.execute(UPSERT)

    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, sold int); INSERT INTO seat VALUES (2, 0);
        CREATE TABLE staged_seat (id int PRIMARY KEY); INSERT INTO staged_seat VALUES (1), (2);
        CREATE SEQUENCE run_number""")
    with ThreadPoolExecutor(2) as executor, psycopg.connect(database_url) as holder:
        holder.execute("SELECT pg_advisory_lock(1); UPDATE seat SET sold = 1")
        calls = [executor.submit(upsert_seats)]
        wait_for_lock_wait("tuple")
        holder.commit()
        wait_for_lock_wait("advisory")
        calls.append(executor.submit(upsert_seats))
        wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount == 2)
        holder.close()
        for call in calls:
            call.result()


def test_conditional_updates_in_one_order_do_not_deadlock(connection, database_url):
    def wait_until_blocked_by(blocker):
        query = f"SELECT {blocker.info.backend_pid} = ANY (pg_blocking_pids({seller.info.backend_pid}))"
        wait_until(lambda: connection.execute(query).fetchone()[0])

    connection.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, n int); INSERT INTO stock VALUES (1, 0), (2, 1)")
    with psycopg.connect(database_url, autocommit=True) as seller, ThreadPoolExecutor(1) as executor:
        with psycopg.connect(database_url) as holder, psycopg.connect(database_url) as supplier:
            holder.execute("UPDATE stock SET n = 2 WHERE id = 2")
            call = executor.submit(seller.execute, "UPDATE stock SET n = n - 1 WHERE n > 0")
            wait_until_blocked_by(holder)
            connection.execute("UPDATE stock SET n = 1 WHERE id = 1")
            supplier.execute("UPDATE stock SET n = 5 WHERE id = 1")
            holder.commit()
            wait_until_blocked_by(supplier)
            supplier.execute("UPDATE stock SET n = 5 WHERE id = 2")
        assert call.result().rowcount == 2
