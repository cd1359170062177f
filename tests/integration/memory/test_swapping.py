"""Statements that cannot be undone, and that each fit alone, all finish: those that wait are swapped out."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from test_memory_progress import connect, get_value, open_sessions

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

# It holds one value, waits for lock 0, needs another value, and then returns the hash of the first.
SCHEMA = """
    CREATE TABLE visit (seed text, hash text);
    CREATE FUNCTION hash_after_wait(seed text, first_kb int, second_kb int) RETURNS text
    LANGUAGE plpgsql AS $$
    DECLARE first text; second text;
    BEGIN
      first := repeat(repeat(md5(seed), 32), first_kb);
      PERFORM pg_advisory_xact_lock_shared(0);
      second := repeat(repeat(md5(seed), 32), second_kb);
      RETURN md5(first);
    END $$;
    CREATE TABLE upload (seed text, first_kb int, second_kb int, hash text);
    CREATE FUNCTION fill_hash() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN NEW.hash := hash_after_wait(NEW.seed, NEW.first_kb, NEW.second_kb); RETURN NEW; END $$;
    CREATE TRIGGER fill_hash BEFORE INSERT ON upload FOR EACH ROW EXECUTE FUNCTION fill_hash();
    CREATE PROCEDURE commit_and_hash(seed text, first_kb int, second_kb int, INOUT hash text)
    LANGUAGE plpgsql AS $$
    BEGIN INSERT INTO visit VALUES (seed); COMMIT;
      hash := hash_after_wait(seed, first_kb, second_kb);
    END $$"""
# It takes the memory of a waiter that holds as much, and keeps it.
SLEEPER_BLOCK = """DO $$ DECLARE first text; BEGIN
      COMMIT; first := repeat(repeat('x', 1024), 16000 + (random() * 0)::int);
      INSERT INTO visit VALUES ('sleeper'); COMMIT; PERFORM pg_sleep(600);
    END $$"""


def compute_hash(seed, first_kb):
    return hashlib.md5(hashlib.md5(seed.encode()).hexdigest().encode() * 32 * first_kb).hexdigest()


def call_procedure(connection, seed, first_kb, second_kb):
    return get_value(connection, f"CALL commit_and_hash('{seed}', {first_kb}, {second_kb}, NULL)")


def copy_row(connection, seed, first_kb, second_kb):
    with connection.cursor().copy("COPY upload (seed, first_kb, second_kb) FROM STDIN") as copy:
        copy.write_row((seed, first_kb, second_kb))
    return get_value(connection, f"SELECT hash FROM upload WHERE seed = '{seed}'")


def fetch_from_cursor(connection, seed, first_kb, second_kb):
    with connection.transaction():
        connection.execute(f"""DECLARE rows CURSOR FOR SELECT CASE WHEN n = 2
            THEN hash_after_wait('{seed}', {first_kb}, {second_kb}) END FROM generate_series(1, 3) n""")
        connection.execute("FETCH rows")
        return get_value(connection, "FETCH rows")


def run_statement(url, run, *arguments):
    with connect(url) as connection:
        return run(connection, *arguments)


def wait_for_lock_waiters(holder, waiter_count):
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: get_value(holder, query) == waiter_count, 60)


@pytest.fixture
def holder(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    with connect(database_url) as connection, CapMonitor(cluster, database_name, database_url):
        connection.execute(SCHEMA)
        connection.execute("SELECT pg_advisory_lock(0)")
        yield connection


@pytest.mark.parametrize("run, session_count, first_kb", [
    (call_procedure, 2, 13_000), (call_procedure, 4, 5000),
    (copy_row, 4, 5000), (fetch_from_cursor, 4, 5000)])
def test_statements_that_fit_alone_finish_together(database_url, holder, run, session_count, first_kb):
    second_kb = 13_000
    seeds = [f"seed {index}" for index in range(session_count)]
    with ThreadPoolExecutor(session_count) as executor:
        calls = [executor.submit(run_statement, database_url, run, seed, first_kb, second_kb)
                 for seed in seeds]
        try:
            wait_for_lock_waiters(holder, session_count)
        finally:
            holder.execute("SELECT pg_advisory_unlock(0)")
    assert [call.result() for call in calls] == [compute_hash(seed, first_kb) for seed in seeds]


# Each keeps megabytes in small allocations while it calls wait_and_grow.
SMALL_ALLOCATION_QUERIES = {
    "array": """SELECT md5(array_agg(CASE WHEN n = 4000 THEN wait_and_grow()
        ELSE repeat(md5(n::text), 32) END)::text) FROM generate_series(1, 4000) n""",
    "hash_table": """SELECT sum(hashtext(value))::text FROM (SELECT DISTINCT CASE WHEN n = 4000
        THEN wait_and_grow() ELSE repeat(md5((n % 3000)::text), 32) END AS value
        FROM generate_series(1, 4000) n) AS distinct_values""",
    "json_variable": "hash_json_after_wait()",
}


@pytest.mark.parametrize("query", SMALL_ALLOCATION_QUERIES.values(), ids=SMALL_ALLOCATION_QUERIES)
def test_procedures_with_many_small_values_finish_together(database_url, holder, query):
    session_count = 5
    holder.execute(f"""
        CREATE FUNCTION wait_and_grow() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_advisory_xact_lock_shared(0);
          PERFORM repeat(repeat('b', 1000), 33000 + (random() * 0)::int) < 'a'; RETURN ''; END $$;
        CREATE FUNCTION hash_json_after_wait() RETURNS text LANGUAGE plpgsql AS $$ DECLARE value jsonb; BEGIN
          value := (SELECT jsonb_agg(jsonb_build_object('n', n, 'hash', md5(n::text)))
                    FROM generate_series(1, 15000) n);
          RETURN wait_and_grow() || md5(value::text); END $$;
        CREATE PROCEDURE commit_and_query(INOUT result text) LANGUAGE plpgsql AS $$
        BEGIN COMMIT; result := ({query}); END $$""")
    call_text = "CALL commit_and_query(NULL)"
    expected_result = get_value(holder, call_text)
    with ThreadPoolExecutor(session_count) as executor:
        calls = []
        try:
            for _ in range(session_count):
                calls.append(executor.submit(run_statement, database_url, get_value, call_text))
                wait_for_lock_waiters(holder, len(calls))
        finally:
            holder.execute("SELECT pg_advisory_unlock(0)")
    assert [call.result() for call in calls] == [expected_result] * session_count


def test_procedures_that_keep_half_of_the_cap_in_small_values_finish_together(database_url, holder):
    block = b"""DO $$ BEGIN COMMIT;
                  PERFORM array_agg(CASE WHEN n = 8000 THEN wait_and_grow()
                  ELSE repeat('a', 1000 + n * 0) END) IS NULL FROM generate_series(1, 8000) n;
                END $$"""
    holder.execute("""CREATE FUNCTION wait_and_grow() RETURNS text LANGUAGE plpgsql AS $$ BEGIN
        PERFORM pg_advisory_xact_lock_shared(0);
        PERFORM repeat(repeat('b', 1000), 24000 + (random() * 0)::int) < 'a'; RETURN ''; END $$""")
    with open_sessions(database_url, 3) as sessions:
        for count, session in enumerate(sessions, 1):
            session.send_query(block)
            wait_for_lock_waiters(holder, count)
        holder.execute("SELECT pg_advisory_unlock(0)")
        assert {session.get_result().error_message for session in sessions} == {b""}


@pytest.mark.heavy
def test_hundreds_of_procedures_that_fit_alone_finish_together(database_url, holder):
    block = b"""DO $$ BEGIN COMMIT; PERFORM pg_advisory_xact_lock_shared(0);
                PERFORM repeat(repeat('x', 1000), 12000 + (random() * 0)::int); END $$"""
    with open_sessions(database_url, 400) as sessions:
        for session in sessions:
            session.send_query(block)
        wait_for_lock_waiters(holder, len(sessions))
        holder.execute("SELECT pg_advisory_unlock(0)")
        assert {session.get_result().error_message for session in sessions} == {b""}


def test_lock_holder_gets_the_unused_stacks_of_its_waiters(database_url, holder):
    with open_sessions(database_url, 400) as sessions:
        for session in sessions:
            session.send_query(b"DO $$ BEGIN COMMIT; PERFORM pg_advisory_xact_lock_shared(0); END $$")
        wait_for_lock_waiters(holder, len(sessions))
        assert call_procedure(holder, "holder", 11_000, 1) == compute_hash("holder", 11_000)
        holder.execute("SELECT pg_advisory_unlock(0)")
        assert {session.get_result().error_message for session in sessions} == {b""}


def test_lock_timeout_of_a_swapped_statement_does_not_wait_for_memory(database_url, holder):
    with connect(database_url) as waiter, connect(database_url) as other, ThreadPoolExecutor() as executor:
        waiter.execute("SET lock_timeout = '4s'")
        call = executor.submit(call_procedure, waiter, "waiter", 16_000, 1)
        wait_for_lock_waiters(holder, 1)
        sleep = executor.submit(other.execute, SLEEPER_BLOCK)
        try:
            assert isinstance(call.exception(60), psycopg.errors.LockNotAvailable)
            assert not sleep.done()
        finally:
            other.cancel()


def test_lock_holder_gets_the_memory_of_its_waiter(database_url, holder):
    with ThreadPoolExecutor() as executor:
        call = executor.submit(run_statement, database_url, call_procedure, "waiter", 16_000, 1)
        try:
            wait_for_lock_waiters(holder, 1)
            assert call_procedure(holder, "holder", 16_000, 1) == compute_hash("holder", 16_000)
        finally:
            holder.execute("SELECT pg_advisory_unlock(0)")
    assert call.result() == compute_hash("waiter", 16_000)


@pytest.mark.parametrize("is_canceled", [False, True])
def test_error_during_a_swap_leaves_variables_or_ends_the_statement(database_url, holder, is_canceled):
    block = """DO $$ DECLARE first text; BEGIN
                 COMMIT; first := repeat(repeat(md5('waiter'), 32), 16000 + (random() * 0)::int);
                 BEGIN PERFORM pg_advisory_xact_lock_shared(0);
                 EXCEPTION WHEN lock_not_available THEN INSERT INTO visit VALUES ('waiter', md5(first)); END;
               END $$"""
    with connect(database_url) as waiter, connect(database_url) as other, ThreadPoolExecutor() as executor:
        waiter.execute(f"SET lock_timeout = '{0 if is_canceled else 4}s'")
        waiter.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 7")
        call = executor.submit(waiter.execute, block)
        wait_for_lock_waiters(holder, 1)
        executor.submit(other.execute, SLEEPER_BLOCK)
        try:
            wait_until(lambda: get_value(holder, "SELECT count(*) FROM visit WHERE seed = 'sleeper'"))
            (waiter if is_canceled else other).cancel()
            error = call.exception(60)
        finally:
            waiter.cancel()
            other.cancel()
        assert isinstance(error, psycopg.errors.QueryCanceled) if is_canceled else error is None
        assert get_value(waiter, "FETCH held") == 7
        hashes = waiter.execute("SELECT hash FROM visit WHERE seed = 'waiter'").fetchall()
        assert hashes == ([] if is_canceled else [(compute_hash("waiter", 16_000),)])


@pytest.mark.parametrize("is_fetch", [False, True], ids=["copy", "fetch"])
def test_cancel_during_a_swap_keeps_the_cursors_that_it_has_not_used(database_url, holder, is_fetch):
    with connect(database_url) as waiter, connect(database_url) as other, ThreadPoolExecutor() as executor:
        waiter.execute("""BEGIN;
            DECLARE idle CURSOR FOR SELECT repeat(n::text, 100000) FROM generate_series(1, 2) n; FETCH idle;
            DECLARE fetched CURSOR FOR SELECT CASE WHEN n = 2 THEN hash_after_wait('waiter', 16000, 1) END
              FROM generate_series(1, 3) n; FETCH fetched;
            SAVEPOINT attempt""")
        call = (executor.submit(waiter.execute, "FETCH fetched") if is_fetch
                else executor.submit(copy_row, waiter, "waiter", 16_000, 1))
        wait_for_lock_waiters(holder, 1)
        sleep = executor.submit(other.execute, SLEEPER_BLOCK)
        try:
            wait_until(lambda: get_value(holder, "SELECT count(*) FROM visit WHERE seed = 'sleeper'"))
            waiter.cancel()
            assert isinstance(call.exception(60), psycopg.errors.QueryCanceled)
        finally:
            waiter.cancel()
            wait_until(lambda: other.cancel() or sleep.done())
        waiter.execute("ROLLBACK TO attempt")
        names = {name for name, in waiter.execute("SELECT name FROM pg_cursors")}
        assert names == ({"idle"} if is_fetch else {"idle", "fetched"})
        assert get_value(waiter, "FETCH idle") == "2" * 100_000


def test_databases_on_a_short_host_finish_together(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "8")
    urls = [cluster.create_database(name) for name in ("shop", "neighbor")]
    with ThreadPoolExecutor() as executor:
        with connect(urls[0]) as holder, connect(urls[1]) as other_holder:
            for connection in holder, other_holder:
                connection.execute(SCHEMA)
                connection.execute("SELECT pg_advisory_lock(0)")
            calls = [executor.submit(run_statement, url, copy_row, "seed", 35_000, 45_000) for url in urls]
            for connection in holder, other_holder:
                wait_for_lock_waiters(connection, 1)
    assert [call.result() for call in calls] == [compute_hash("seed", 35_000)] * 2
