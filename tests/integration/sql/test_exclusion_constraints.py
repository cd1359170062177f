"""Concurrent writers of a table with an exclusion constraint."""

import concurrent.futures
import contextlib
import random

import psycopg
import pytest

from support.cluster import wait_until

INSERT = "INSERT INTO booking VALUES (int4range(%s, %s))"


def create_table(connection, options=""):
    connection.execute(
        f"CREATE TABLE booking (seats int4range, EXCLUDE USING gist (seats WITH &&) {options})")


@pytest.mark.parametrize("change, ending, is_refused", [
    ("INSERT INTO booking VALUES ('[1,5)')", "COMMIT", True),
    ("INSERT INTO booking VALUES ('[1,5)')", "ROLLBACK", False),
    ("DELETE FROM booking", "COMMIT", False),
    ("DELETE FROM booking", "ROLLBACK", True),
])
def test_writer_waits_only_for_an_overlapping_change(connection, database_url, change, ending, is_refused):
    create_table(connection)
    if change.startswith("DELETE"):
        connection.execute(INSERT, (1, 5))
    with (psycopg.connect(database_url, autocommit=True) as other,
          concurrent.futures.ThreadPoolExecutor() as pool):
        connection.execute(f"BEGIN; {change}")
        other.execute(INSERT, (7, 9))
        insertion = pool.submit(other.execute, INSERT, (4, 6))
        has_waited = not concurrent.futures.wait([insertion], timeout=0.2).done
        connection.execute(ending)
        assert has_waited
        with pytest.raises(psycopg.errors.ExclusionViolation) if is_refused else contextlib.nullcontext():
            insertion.result()


@pytest.mark.parametrize("ending, expected_row_count", [("COMMIT", 0), ("ROLLBACK", 1)])
def test_writer_waits_for_a_range_that_replaces_its_neighbors(
        connection, database_url, ending, expected_row_count):
    create_table(connection)
    connection.execute("INSERT INTO booking VALUES ('[3,4)'), ('[5,6)')")
    with (psycopg.connect(database_url, autocommit=True) as other,
          concurrent.futures.ThreadPoolExecutor() as pool):
        connection.execute("BEGIN; DELETE FROM booking; INSERT INTO booking VALUES ('[1,20)')")
        other.execute(INSERT, (20, 21))
        insertion = pool.submit(other.execute, f"{INSERT} ON CONFLICT DO NOTHING", (10, 11))
        has_waited = not concurrent.futures.wait([insertion], timeout=0.2).done
        connection.execute(ending)
        assert has_waited
        assert insertion.result().rowcount == expected_row_count


@pytest.mark.parametrize("isolation", ["read committed", "repeatable read"])
@pytest.mark.parametrize("is_deferred", [False, True])
def test_concurrent_writers_commit_no_overlap(connection, database_url, isolation, is_deferred):
    create_table(connection, "INITIALLY DEFERRED" if is_deferred else "")
    statement = INSERT if is_deferred else f"{INSERT} ON CONFLICT DO NOTHING"

    def book_seats(seed):
        generator = random.Random(seed)
        row_count = 0
        with psycopg.connect(database_url, autocommit=True) as session:
            session.execute(f"SET default_transaction_isolation = '{isolation}'")
            for number in range(200):
                lower = 10 * number + generator.randrange(10)
                try:
                    row_count += session.execute(statement, (lower, lower + generator.randint(1, 6))).rowcount
                except psycopg.errors.ExclusionViolation:
                    assert is_deferred
        return row_count

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        row_count = sum(pool.map(book_seats, range(8)))
    assert row_count > 100
    # Each row overlaps only itself.
    query = "SELECT count(*) FROM booking a JOIN booking b ON a.seats && b.seats"
    assert connection.execute(query).fetchone() == (row_count,)


def test_writer_waits_for_a_conflict_with_a_long_key(connection, database_url):
    connection.execute("""CREATE EXTENSION btree_gist;
        CREATE TABLE booking (hall text, seats int4range, EXCLUDE USING gist (hall WITH =, seats WITH &&))""")
    insert = "INSERT INTO booking VALUES (repeat('h', 2500), %s::int4range) ON CONFLICT DO NOTHING"
    with (psycopg.connect(database_url, autocommit=True) as other,
          concurrent.futures.ThreadPoolExecutor() as pool):
        connection.execute("BEGIN")
        connection.execute(insert, ("[1,5)",))
        assert other.execute(insert, ("[5,9)",)).rowcount == 1
        insertion = pool.submit(other.execute, insert, ("[0,2)",))
        query = f"SELECT cardinality(pg_blocking_pids({other.info.backend_pid})) > 0"
        wait_until(lambda: insertion.done() or connection.execute(query).fetchone()[0])
        connection.execute("COMMIT")
        assert insertion.result().rowcount == 0


def test_lone_function_survives_a_deleted_conflict(cluster, database_name, connection, database_url):
    cluster.resize_database(database_name, 8, 8)  # The race needs several threads.
    create_table(connection)
    connection.execute("""CREATE FUNCTION try_booking() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO booking VALUES ('[0,2)'); RETURN true;
        EXCEPTION WHEN exclusion_violation THEN RETURN false; END $$""")

    def repeat_statement(statement):
        with psycopg.connect(database_url, autocommit=True) as session:
            return {session.execute(statement).fetchone()[0] for _ in range(700)}

    statements = ["SELECT try_booking()"] * 2 + ["WITH d AS (DELETE FROM booking) SELECT true"]
    with concurrent.futures.ThreadPoolExecutor(12) as pool:
        assert set().union(*pool.map(repeat_statement, statements * 4)) == {False, True}


def test_commit_of_a_bulk_load_does_not_block_other_bookings(connection, database_url):
    create_table(connection)
    connection.execute(
        "BEGIN; INSERT INTO booking SELECT int4range(-n - 1, -n) FROM generate_series(1, 100000) n")
    with (psycopg.connect(database_url, autocommit=True) as other,
          concurrent.futures.ThreadPoolExecutor() as pool):
        other.execute("SET lock_timeout = 1")
        commit = pool.submit(connection.execute, "COMMIT")
        booking_count = 0
        while booking_count == 0 or not commit.done():
            booking_count += other.execute(INSERT, (booking_count, booking_count + 1)).rowcount
        commit.result()
    assert connection.execute("SELECT count(*) FROM booking").fetchone() == (100000 + booking_count,)
