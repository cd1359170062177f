"""No 40001 comes from an undone bulk insert, the stamp of a session's own lock, or merged reads."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("CREATE TABLE event (id int PRIMARY KEY, sold int); INSERT INTO event VALUES (1, 0)")


def test_increment_succeeds_after_a_bulk_insert_is_rolled_back(connection, database_url):
    connection.execute("""CREATE TABLE ticket (id serial PRIMARY KEY, price int);
        INSERT INTO ticket (price) SELECT generate_series(1, 20000)""")
    with psycopg.connect(database_url) as writer:
        writer.execute(
            "SAVEPOINT s; INSERT INTO ticket (price) SELECT generate_series(1, 5000); ROLLBACK TO s")
        connection.execute("INSERT INTO ticket DEFAULT VALUES; UPDATE event SET sold = sold + 1")
        assert writer.execute("UPDATE event SET sold = sold + 1 WHERE id = 1").rowcount == 1


@pytest.mark.parametrize("lock", ["pg_advisory_xact_lock(1)", "pg_advisory_lock(1), pg_advisory_unlock(1)"])
def test_lock_that_only_one_session_takes_causes_no_conflict(connection, database_url, lock):
    stop_event = threading.Event()

    def run_increments():
        with psycopg.connect(database_url, autocommit=True) as writer:
            while not stop_event.is_set():
                writer.execute("UPDATE event SET sold = sold + 1 WHERE id = 1")

    with ThreadPoolExecutor(4) as executor:
        calls = [executor.submit(run_increments) for _ in range(4)]
        query = f"SELECT sold FROM event; SELECT {lock}"
        try:
            while connection.execute(query).fetchone()[0] < 5000:
                assert not any(call.done() for call in calls)
        finally:
            stop_event.set()


@pytest.mark.parametrize("level", ["repeatable read", "serializable"])
@pytest.mark.parametrize("changed_id", [None, 2, 2000, 3998])
def test_many_lookups_conflict_only_with_their_rows(connection, database_url, level, changed_id):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, price int);
        INSERT INTO seat SELECT generate_series(1, 4000), 0""")
    lookups = [f"SELECT price FROM seat WHERE id = {2 * number}" for number in range(2000)]
    increment = "UPDATE event SET sold = sold + 1 WHERE id = 1"
    with psycopg.connect(database_url, autocommit=True) as reader:
        reader.execute("; ".join([f"BEGIN ISOLATION LEVEL {level}", *lookups]))
        connection.execute("UPDATE seat SET price = 1 WHERE id %% 2 = 1 OR id = %s", [changed_id])
        connection.execute(increment)
        with pytest.raises(psycopg.errors.SerializationFailure) if changed_id else contextlib.nullcontext():
            reader.execute(f"{increment}; COMMIT")


def test_exact_reads_of_an_idle_transaction_do_not_delay_a_shrink(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", 64, 64)) as reader:
        wait_until(lambda: cluster.get_database_status("shop")["units"] == 64)
        reader.execute("""CREATE TABLE seat (code text PRIMARY KEY); DO $$BEGIN FOR n IN 1..40000 LOOP
            PERFORM FROM seat WHERE code = rpad(n::text, 1000); END LOOP; END$$""")
        cluster.run("db", "resize", "shop", "--min-units", "1", "--max-units", "1")
        wait_until(lambda: cluster.get_database_status("shop")["units"] == 1)
