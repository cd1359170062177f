"""Moving a database between hosts while its sessions stay open."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import get_other_host, list_databases, move_database

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "2", "--compute-hosts", "2")


def test_session_state_survives(two_hosts):
    url = two_hosts.create_database("a")
    with psycopg.connect(url, autocommit=True) as first, psycopg.connect(url, autocommit=True) as second:
        first.execute(
            "CREATE SEQUENCE s; SET application_name = 'kept'; SELECT nextval('s'), pg_advisory_lock(7)"
        )
        first.execute(f"PREPARE large AS SELECT length('{'x' * 3_000_000}')")
        query = "SELECT %s + currval('s'), current_setting('application_name'), pg_backend_pid()"
        expected = first.execute(query, [1], prepare=True).fetchone()
        for _ in range(2):
            move_database(two_hosts, "a")
            assert second.execute("SELECT pg_try_advisory_lock(7)").fetchone() == (False,)
            assert first.execute(query, [1], prepare=True).fetchone() == expected
            assert first.execute("EXECUTE large").fetchone() == (3_000_000,)
        assert first.execute("SELECT pg_advisory_unlock(7)").fetchone() == (True,)


def test_move_waits_for_an_open_transaction(two_hosts):
    with psycopg.connect(two_hosts.create_database("a")) as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS id")
        command = two_hosts.make_command("db", "move", "a", "--host", get_other_host(two_hosts, "a"))
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
            assert f"pid {connection.info.backend_pid} has a transaction" in move.stderr.readline()
            connection.commit()
            assert move.wait() == 0
        assert connection.execute("SELECT id FROM t").fetchall() == [(1,)]


def test_moves_under_load_lose_nothing_and_keep_locks_exclusive(two_hosts):
    url = two_hosts.create_database("a", min_units=4)
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE counter AS SELECT 0 AS value")
    is_stopping = threading.Event()

    def increment_until_stopped():
        count = 0
        with psycopg.connect(url, autocommit=True) as connection:
            while not is_stopping.is_set():
                # Only the advisory lock keeps this read and write together.
                if connection.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0]:
                    (value,) = connection.execute("SELECT value FROM counter").fetchone()
                    connection.execute("UPDATE counter SET value = %s", [value + 1])
                    assert connection.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)
                    count += 1
        return count

    def reconnect_until_stopped():
        while not is_stopping.is_set():
            with psycopg.connect(url) as connection:
                assert connection.execute("SELECT length(%s)", ["x" * 50_000]).fetchone() == (50_000,)
        return 0

    with ThreadPoolExecutor(8) as pool:
        futures = [pool.submit(increment_until_stopped) for _ in range(6)] + [
            pool.submit(reconnect_until_stopped)
        ]
        try:
            for _ in range(12):
                move_database(two_hosts, "a")
        finally:
            is_stopping.set()
        total = sum(future.result() for future in futures)
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT value FROM counter").fetchone() == (total,) and total > 0


def test_drained_host_ends_up_empty(two_hosts):
    connections = [
        psycopg.connect(two_hosts.create_database(f"d{index}"), autocommit=True) for index in range(6)
    ]
    two_hosts.run("node", "drain", "agent-1")
    assert {database["host"] for database in two_hosts.run_json("db", "list")["databases"]} == {"agent-2"}
    for connection in connections:
        assert connection.execute("SELECT 1").fetchone() == (1,)
        connection.close()


def test_move_finishes_although_slow_transactions_always_overlap(two_hosts):
    url = two_hosts.create_database("a")
    is_stopping = threading.Event()

    def run_slow_transactions(duration_seconds):
        with psycopg.connect(url) as connection:
            while not is_stopping.is_set():
                connection.execute("SELECT pg_sleep(%s)", [duration_seconds])
                connection.commit()

    with ThreadPoolExecutor(12) as pool:
        futures = [pool.submit(run_slow_transactions, 0.4 + index / 37) for index in range(12)]
        try:
            wait_until(lambda: two_hosts.get_database_status("a")["session_count"] == len(futures))
            move_database(two_hosts, "a")
        finally:
            is_stopping.set()
        for future in futures:
            future.result()


def test_new_compute_is_prewarmed(two_hosts):
    with psycopg.connect(two_hosts.create_database("a", 8, 8), autocommit=True) as connection:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, padding text)")
        connection.execute("INSERT INTO t SELECT n, repeat('x', 1000) FROM generate_series(1, 14000) n")
        lookups = "SELECT sum(length((SELECT padding FROM t WHERE id = n)))"
        lookups += " FROM generate_series(1, 14000, 7) n"
        for _ in range(3):
            connection.execute(lookups)

        def read_status(column):
            return connection.execute(f"SELECT {column} FROM tusker_status").fetchone()[0]

        move_database(two_hosts, "a")
        wait_until(lambda: read_status("buffer_pool_bytes") > 14_000_000)
        miss_count = read_status("page_misses")
        assert connection.execute(lookups).fetchone() == (2_000_000,)
        assert read_status("page_misses") - miss_count < 500


def test_idle_neighbor_moves_off_a_short_host(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "16")
    busy_url = cluster.create_database("busy")
    with psycopg.connect(cluster.create_database("idle", 10, 10), autocommit=True) as idle:
        idle.execute("SELECT pg_advisory_lock(7)")
        cluster.run("up", "--compute-hosts", 2)
        with psycopg.connect(busy_url, autocommit=True) as busy:
            cluster.resize_database("busy", 16, 16)
            assert busy.execute("SELECT units FROM tusker_status").fetchone() == (16,)
        assert idle.execute("SELECT pg_advisory_unlock(7), units FROM tusker_status").fetchone() == (True, 10)
    hosts = {name: database["host"] for name, database in list_databases(cluster).items()}
    assert hosts == {"busy": "agent-1", "idle": "agent-2"}


def test_sequences_and_heaviest_statement_statistics_survive(two_hosts):
    with psycopg.connect(two_hosts.create_database("a"), autocommit=True) as connection:
        connection.execute("CREATE EXTENSION pg_stat_statements; CREATE TABLE invoice (id serial)")
        for _ in range(5):
            connection.execute("INSERT INTO invoice SELECT nextval('invoice_id_seq') FROM pg_sleep(0.1)")
        for index in range(200):
            connection.execute(f"SELECT /* {'x' * 900} */ 1 AS column_{index}")
        move_database(two_hosts, "a")
        *counters, entry_count = connection.execute(
            "SELECT nextval('invoice_id_seq'), sum(calls) FILTER (WHERE query LIKE 'INSERT%'), count(*)"
            " FROM pg_stat_statements").fetchone()
        assert counters == [6, 5]
        assert 50 < entry_count < 100
