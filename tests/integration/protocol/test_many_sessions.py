"""20,000 sessions: idle, and all waiting for one lock, at 2 units."""
import contextlib
import multiprocessing
import os
import re
import resource
import threading

import psycopg
import pytest
from psycopg import pq

from support.cap_monitor import CapMonitor
from support.cluster import read_memory_bytes, wait_until

SESSION_COUNT = 20_000
PROCESS_COUNT = 8
STATEMENT_COUNT = 20
CAP_AT_2_UNITS_BYTES = 56 << 20

pytestmark = pytest.mark.skipif("san" in os.environ.get("TUSKER_BIN_DIR", ""), reason="measures real memory")


def read_results(connection):
    while (result := connection.get_result()) is not None:
        assert result.status != pq.ExecStatus.FATAL_ERROR, result.error_message


def serve_commands(url, pipe):
    """Opens this process's share of the sessions, and runs each query string from the pipe in all of them."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    connections = [pq.PGconn.connect(url.encode()) for _ in range(SESSION_COUNT // PROCESS_COUNT)]
    while text := pipe.recv():
        for connection in connections:
            connection.send_query(text.encode())
        for connection in connections:
            read_results(connection)
        pipe.send(True)


class SessionGroup:
    def __init__(self, url):
        self.pipes = []
        self.processes = []
        context = multiprocessing.get_context("spawn")
        for _ in range(PROCESS_COUNT):
            pipe, child_pipe = context.Pipe()
            self.pipes.append(pipe)
            self.processes.append(context.Process(target=serve_commands, args=(url, child_pipe)))
            self.processes[-1].start()
            child_pipe.close()

    def start_query(self, text):
        for pipe in self.pipes:
            pipe.send(text)

    def finish_query(self):
        assert all(pipe.recv() for pipe in self.pipes)

    def run_query(self, text):
        self.start_query(text)
        self.finish_query()

    def close(self):
        for process in self.processes:
            process.kill()
            process.join()


@contextlib.contextmanager
def expect_memory_below(pid, limit_bytes):
    samples = []
    has_ended = threading.Event()

    def sample_memory():
        while not has_ended.wait(0.01):
            samples.append(read_memory_bytes(pid))

    thread = threading.Thread(target=sample_memory)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
    assert max(samples) <= limit_bytes


def get_value(connection, text):
    return connection.execute(text).fetchone()[0]


def get_settled_status(cluster, database_name):
    """Returns the status once a shrink to 2 units is done or delayed."""
    status = cluster.get_database_status(database_name)
    return status["target_units"] == 2 and status["resize_state"] in ("stable", "delayed") and status


def queue_all_sessions_for_one_row(connection, sessions):
    """Returns with the row locked by `connection`, once every session waits for it."""
    connection.execute("BEGIN; UPDATE t SET sold = 0 WHERE id = 1")
    sessions.start_query("UPDATE t SET sold = sold + 1 WHERE id = 1")
    wait_until(
        lambda: get_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") == SESSION_COUNT,
        timeout_seconds=120,
    )


def release_row(connection, sessions):
    connection.execute("COMMIT")
    sessions.finish_query()
    assert get_value(connection, "SELECT sold FROM t WHERE id = 1") == SESSION_COUNT


def send_requests_that_exceed_the_cap(connection, sessions):
    connection.execute("CREATE SEQUENCE request_number")
    # State that leaves less room than the first KiB of every request takes.
    for index in range(8):
        connection.pgconn.prepare(b"large_%d" % index, b"SELECT %d -- %s" % (index, b"x" * (1 << 20)))
    # Just below a session's initial credit, and above it.
    for size_bytes in (1000, 1700):
        sessions.run_query("SELECT nextval('request_number')".rjust(size_bytes))
    assert get_value(connection, "SELECT nextval('request_number')") == 2 * SESSION_COUNT + 1


@pytest.mark.timeout(600)
@pytest.mark.timing
@pytest.mark.heavy
def test_20000_sessions(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    pid = cluster.get_database_status(database_name)["pid"]
    with psycopg.connect(database_url, autocommit=True) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, sold int, filler text)")
        with expect_memory_below(pid, CAP_AT_2_UNITS_BYTES):
            # More than the pool holds.
            connection.execute(
                "INSERT INTO t SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 40000) n"
            )
            sessions = stack.enter_context(
                contextlib.closing(SessionGroup(database_url + "?sslmode=disable"))
            )
            queue_all_sessions_for_one_row(connection, sessions)
            release_row(connection, sessions)
            sessions.run_query(
                ";".join(
                    f"PREPARE s{index} AS SELECT sold + {index} FROM t WHERE id = pg_backend_pid() % 40000"
                    for index in range(STATEMENT_COUNT)
                )
            )
            sessions.run_query("EXECUTE s1")
        assert get_value(connection, "SELECT session_count FROM tusker_status") == SESSION_COUNT + 1
        session_bytes = get_value(
            connection, "SELECT used_bytes FROM tusker_memory WHERE consumer = 'sessions'"
        )
        assert session_bytes <= 512 * SESSION_COUNT

        cluster.resize_database(database_name, 2, 64)
        queue_all_sessions_for_one_row(connection, sessions)
        with CapMonitor(cluster, database_name, database_url):
            cluster.resize_database(database_name, 2, 2, wait=False)
            status = wait_until(lambda: get_settled_status(cluster, database_name))
            assert status["units"] == 2 or re.search("sessions|links|locks|stacks", status["resize_reason"])
            release_row(connection, sessions)

        cluster.resize_database(database_name, 2, 2)
        assert read_memory_bytes(pid) <= CAP_AT_2_UNITS_BYTES
        sessions.run_query("EXECUTE s2")

        with expect_memory_below(pid, CAP_AT_2_UNITS_BYTES):
            send_requests_that_exceed_the_cap(connection, sessions)
