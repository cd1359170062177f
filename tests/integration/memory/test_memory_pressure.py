"""Concurrent work that exceeds the memory of max_units finishes, without errors and within the cap."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

SESSION_COUNT = 30
# About half of the memory that a statement can have at 2 units.
AGGREGATE = "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 6000)"


def connect(url):
    return psycopg.connect(url, autocommit=True, sslmode="disable")


def run_concurrently(url, run_session, session_count=SESSION_COUNT):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(session_count) as executor:
        connections = [stack.enter_context(connect(url)) for _ in range(session_count)]
        return list(executor.map(run_session, connections, range(session_count)))


@pytest.fixture
def connection(cluster, database_name, database_url):
    """A session of a database of 2 units, whose cap is checked until the test ends."""
    cluster.resize_database(database_name, 2, 2)
    with CapMonitor(cluster, database_name, database_url), connect(database_url) as opened:
        opened.execute("CREATE TABLE item (id int, body text)")
        yield opened


@pytest.mark.parametrize("statement", [
    f"INSERT INTO item SELECT n, CASE WHEN n = 10 THEN ({AGGREGATE}) END FROM generate_series(1, 10) n",
    "DO $$ BEGIN INSERT INTO item SELECT generate_series(1, 9); "
    f"INSERT INTO item SELECT 10, ({AGGREGATE}); EXCEPTION WHEN others THEN NULL; END $$",
], ids=["statement", "routine"])
def test_restarted_statements_write_once(connection, database_url, statement):
    run_concurrently(database_url, lambda session, _: session.execute(statement))
    assert connection.execute("SELECT count(*), sum(body::int) FROM item").fetchone() == (
        10 * SESSION_COUNT, 6_000_000 * SESSION_COUNT)


def test_concurrent_uploads(connection, database_url):
    def upload(session, index):
        body = "x" * 1_500_000
        if index % 3 == 0:
            with session.cursor().copy("COPY item FROM STDIN") as copy:
                copy.write_row((index, body))
        elif index % 3 == 1:
            session.execute("INSERT INTO item VALUES (%s, %s)", (index, body))
        else:
            session.execute("INSERT INTO item VALUES " + ",".join([f"({index}, '{'x' * 150}')"] * 10_000))

    run_concurrently(database_url, upload)
    assert connection.execute("SELECT sum(length(body)) FROM item").fetchone() == (1_500_000 * SESSION_COUNT,)


def test_statements_that_cannot_restart_each_need_most_of_the_memory(connection, database_url):
    def run_statement(session, index):
        if index % 2 == 0:
            # The first rows leave the compute before the aggregate starts.
            return session.execute(
                "SELECT repeat('x', 1000), CASE WHEN n = 200 THEN "
                "(SELECT length(string_agg(repeat('x', 1000 + n + 0 * m), '')) "
                "FROM generate_series(1, 9000) m) END FROM generate_series(1, 200) n").fetchall()[-1][1]
        values = ",".join(f"({number})" for number in range(60_000))
        return session.execute(f"SELECT 180 * count(*) FROM (VALUES {values}) list").fetchone()[0]

    assert run_concurrently(database_url, run_statement) == [10_800_000] * SESSION_COUNT


@pytest.mark.parametrize("first_bytes, later_bytes, later_length", [
    (1, 10_800_000,
     "(SELECT length(string_agg(repeat('x', 1000 + n) || CASE WHEN m = 3000 THEN pg_sleep(2.2)::text "
     "ELSE '' END, '')) FROM generate_series(1, 9000) m)"),
    (8_000_000, 12_000_000, "length(repeat('x', 11999800 + n))"),
], ids=["after_a_pause", "large_before_the_first_row"])
def test_statements_grow_after_they_have_sent_rows(
    connection, database_url, first_bytes, later_bytes, later_length
):
    query = (f"SELECT repeat('x', 1000), pg_sleep(0.002), CASE WHEN n = 200 THEN {later_length} END, "
             f"octet_length((SELECT repeat('y', {first_bytes} * k) FROM generate_series(1, 1) k)) "
             "FROM generate_series(1, 200) n")
    results = run_concurrently(
        database_url, lambda session, _: session.execute(query).fetchall(), session_count=3)
    assert [(len(rows), *rows[-1][2:]) for rows in results] == [(200, later_bytes, first_bytes)] * 3


def test_message_that_does_not_fit_fails_only_its_statement(connection):
    body = "x" * 60_000_000
    with connection.transaction():
        connection.execute("INSERT INTO item VALUES (1, '')")
        with pytest.raises(psycopg.errors.OutOfMemory), connection.transaction():
            connection.execute(f"INSERT INTO item VALUES (2, '{body}')")
        with pytest.raises(psycopg.errors.OutOfMemory), connection.transaction():
            connection.execute("INSERT INTO item VALUES (3, %s)", (body,))
        with pytest.raises(psycopg.errors.OutOfMemory), connection.transaction():
            with connection.cursor().copy("COPY item FROM STDIN"):
                connection.pgconn.put_copy_data(b"4\tfirst\n")
                connection.pgconn.put_copy_data(f"5\t{body}\n".encode())
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        connection.execute("INSERT INTO item VALUES (6, %s)", (body * 5,))
    assert connection.execute("SELECT id FROM item").fetchall() == [(1,)]


def test_lock_waiters_with_long_messages_keep_no_budget(connection, database_url):
    waiter_count = 900
    update = "UPDATE item SET id = id + 1".ljust(2000)
    connection.execute("INSERT INTO item VALUES (0, '')")
    with contextlib.ExitStack() as stack:
        waiters = [stack.enter_context(connect(database_url)).pgconn for _ in range(waiter_count)]
        with connection.transaction():
            connection.execute(update)
            for waiter in waiters:
                waiter.send_query(update.encode())
            wait_until(lambda: connection.execute(
                "SELECT count(*) FROM pg_locks WHERE NOT granted").fetchone() == (waiter_count,))
            connection.execute(update.ljust(20_000))
        for waiter in waiters:
            assert [result.command_status for result in iter(waiter.get_result, None)] == [b"UPDATE 1"]
    assert connection.execute("SELECT id FROM item").fetchone() == (waiter_count + 2,)


def test_lock_holder_gets_the_memory_of_its_waiters(connection, database_url):
    connection.execute("INSERT INTO item VALUES (0, '')")

    def update_then_aggregate(session, _):
        with session.transaction():
            session.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
            session.execute("UPDATE item SET id = id + 1 WHERE body <> (SELECT repeat('x', 12000000 + n) "
                            "FROM generate_series(1, 1) n)")
            session.execute("SELECT pg_sleep(0.02)")
            session.execute("SELECT length(repeat('x', 30000000 + id)) FROM item")

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(3) as executor:
        sessions = [stack.enter_context(connect(database_url)) for _ in range(3)]
        list(executor.map(update_then_aggregate, sessions, range(3)))
    assert connection.execute("SELECT id FROM item").fetchone() == (3,)


def test_lowered_maximum_applies_to_later_transactions(cluster, database_name, database_url):
    statement = "SELECT length(repeat('x', 100000000 + n)) FROM generate_series(0, 0) n"
    with connect(database_url) as session:
        with session.transaction():
            cluster.resize_database(database_name, 1, 1)
            assert session.execute(statement).fetchone() == (100_000_000,)
        with pytest.raises(psycopg.errors.OutOfMemory):
            session.execute(statement)
    wait_until(lambda: cluster.get_database_status(database_name)["units"] == 1)


def test_unreserved_allocations_stay_under_the_cap(connection):
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute("EXPLAIN (FORMAT JSON) " + " EXCEPT ".join(["SELECT body FROM item"] * 1300))
    with pytest.raises(psycopg.errors.InvalidTextRepresentation) as error:
        connection.execute("SELECT repeat('é', 15000000)::int")
    assert error.value.diag.message_primary.endswith("é")


def test_restart_with_a_catalog_above_the_maximum(cluster, database_name, database_url):
    columns = ", ".join(f"column_{index} text DEFAULT 'abc'" for index in range(200))
    with connect(database_url) as session:
        while session.execute("SELECT used_bytes < 45 << 20 FROM tusker_memory "
                              "WHERE consumer = 'catalog'").fetchone()[0]:
            [(suffix,)] = session.execute("SELECT txid_current()")
            session.execute(";".join(f"CREATE TABLE t{suffix}_{index} ({columns})" for index in range(20)))
    cluster.resize_database(database_name, 1, 1, wait=False)
    wait_until(lambda: "catalog" in cluster.get_database_status(database_name)["resize_reason"])
    old_pid = cluster.signal_compute(database_name)
    wait_until(lambda: cluster.get_database_status(database_name)["pid"] not in (None, old_pid))
    with connect(database_url) as session, CapMonitor(cluster, database_name, database_url):
        session.execute(f"DROP TABLE t{suffix}_0")
        assert session.execute("SELECT resize_state FROM tusker_status").fetchone() == ("delayed",)
