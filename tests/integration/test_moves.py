"""Moving a database between hosts while its sessions stay open."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "2", "--compute-hosts", "2")


def get_other_host(cluster, name):
    return {"agent-1": "agent-2", "agent-2": "agent-1"}[cluster.get_database_status(name)["host"]]


def move_database(cluster, name):
    host = get_other_host(cluster, name)
    cluster.run("db", "move", name, "--host", host)
    assert cluster.get_database_status(name)["host"] == host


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
            assert "transaction" in move.stderr.readline()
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
