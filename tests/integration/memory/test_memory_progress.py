"""When memory is short, work that would free it can run, and every wait for it ends."""

import collections
import contextlib
import resource
import select
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import pq

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

STALL_TIMEOUT_SECONDS = 60


def connect(url, **options):
    return psycopg.connect(url, autocommit=True, sslmode="disable", **options)


def get_value(connection, text):
    return connection.execute(text).fetchone()[0]


def make_aggregate(megabytes, midway="''"):
    """A statement that needs several times `megabytes`, and evaluates `midway` when it has half of that."""
    return (f"SELECT length(string_agg(repeat('x', 1000) || CASE WHEN n = {megabytes * 500} THEN {midway} "
            f"ELSE '' END, '')) FROM generate_series(1, {megabytes * 1000}) n")


@contextlib.contextmanager
def open_sessions(url, session_count):
    """Open other connections first: psycopg waits with select(), which fails for a high descriptor."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ThreadPoolExecutor(8) as executor:
        sessions = list(executor.map(pq.PGconn.connect, [f"{url}?sslmode=disable".encode()] * session_count))
    try:
        yield sessions
    finally:
        for session in sessions:
            session.finish()


class RequestLoop:
    """Runs a generator for each session. It yields once it has sent a request, and gets the last result."""

    def __init__(self):
        self._poller = select.epoll()
        self._pending = {}

    def start(self, session, generator):
        next(generator)
        self._pending[session.socket] = (session, generator)
        self._poller.register(session.socket, select.EPOLLIN)

    def run_until_quiet(self, quiet_seconds):
        """Returns the number of generators that have not ended."""
        while self._pending and (events := self._poller.poll(quiet_seconds)):
            for descriptor, _ in events:
                session, generator = self._pending[descriptor]
                session.consume_input()
                if session.is_busy():
                    continue
                try:
                    generator.send(list(iter(session.get_result, None))[-1])
                except StopIteration:
                    del self._pending[descriptor]
                    self._poller.unregister(descriptor)
        return len(self._pending)


@pytest.mark.timeout(600)
@pytest.mark.timing
@pytest.mark.heavy
def test_open_transactions_that_fill_the_memory_send_long_messages(cluster, database_name, database_url):
    session_count = 12_000
    cluster.resize_database(database_name, 1, 1)
    loop = RequestLoop()
    open_transactions = []
    outcomes = collections.Counter()

    def begin(index, session):
        session.send_query(b"BEGIN; INSERT INTO cart VALUES (%d, '')" % index)
        result = yield
        outcomes[result.command_status or result.error_message] += 1
        open_transactions.append((index, session))

    def finish(index, session):
        session.send_query_params(b"UPDATE cart SET body = $2 WHERE id = $1", [b"%d" % index, b"x" * 3000])
        result = yield
        outcomes[result.command_status or result.error_message] += 1
        session.send_query(b"COMMIT")
        result = yield
        outcomes[result.command_status or result.error_message] += 1

    with connect(database_url) as connection, CapMonitor(cluster, database_name, database_url):
        connection.execute("CREATE TABLE cart (id int PRIMARY KEY, body text)")
        with open_sessions(database_url, session_count) as sessions:
            for index, session in enumerate(sessions):
                loop.start(session, begin(index, session))
            # Those that have not been admitted yet must finish later.
            deadline = time.monotonic() + 4 * STALL_TIMEOUT_SECONDS
            while loop.run_until_quiet(5) > 0 or open_transactions:
                assert time.monotonic() < deadline, outcomes
                while open_transactions:
                    index, session = open_transactions.pop()
                    loop.start(session, finish(index, session))
                    if index % 500 == 0:
                        loop.run_until_quiet(0)  # Each client commits promptly, as on a thread of its own.
        assert outcomes == dict.fromkeys([b"INSERT 0 1", b"UPDATE 1", b"COMMIT"], session_count)
        assert get_value(connection, "SELECT sum(length(body)) FROM cart") == 3000 * session_count


@pytest.mark.parametrize("session_count, row_count, row_bytes", [(1200, 1000, 200), (400, 4, 150_000)])
def test_concurrent_results(cluster, database_name, database_url, session_count, row_count, row_bytes):
    cluster.resize_database(database_name, 2, 2)
    loop = RequestLoop()
    outcomes = collections.Counter()

    def read_table(session):
        session.send_query(b"SELECT * FROM seat")
        result = yield
        outcomes[result.ntuples or result.error_message] += 1

    with connect(database_url) as connection, CapMonitor(cluster, database_name, database_url):
        connection.execute(
            f"CREATE TABLE seat AS SELECT repeat('x', {row_bytes}) FROM generate_series(1, {row_count})")
        with open_sessions(database_url, session_count) as sessions:
            for session in sessions:
                loop.start(session, read_table(session))
            assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0
    assert outcomes == {row_count: session_count}


def start_growing_queries(loop, sessions, outcomes, midway="abs(0 * n)", megabytes=2.5):
    """Each sends 200 KB of rows. Its last row evaluates `midway`, and needs several times `megabytes`."""
    def run_query(session):
        session.send_query(
            b"SELECT repeat('x', 1000), CASE WHEN n = 200 THEN (SELECT length(string_agg("
            b"repeat('x', 800 + n + 0 * m), '')) FROM %s, generate_series(1, %d) m) END "
            b"FROM generate_series(1, 200) n" % (midway.encode(), int(megabytes * 1000)))
        result = yield
        outcomes[result.ntuples or result.error_message] += 1

    for session in sessions:
        loop.start(session, run_query(session))


def test_hundreds_of_queries_grow_after_they_have_sent_rows(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    loop = RequestLoop()
    outcomes = collections.Counter()
    with CapMonitor(cluster, database_name, database_url), open_sessions(database_url, 400) as sessions:
        start_growing_queries(loop, sessions, outcomes)
        wait_until(lambda: loop.run_until_quiet(1) == 0 or len(outcomes) > 1, timeout_seconds=200)
    assert outcomes == {200: 400}


def read_rows(session):
    """Returns the rows of the query or COPY that `session` has sent."""
    result = session.get_result()
    rows = [(result.get_value(row, 0), result.get_value(row, 1)) for row in range(result.ntuples)]
    if result.status == pq.ExecStatus.COPY_OUT:
        while (message := session.get_copy_data(0))[0] > 0:
            rows.append(bytes(message[1]))
        result = session.get_result()
    assert result.command_status, result.error_message
    assert session.get_result() is None
    return rows


@pytest.mark.parametrize("query, row_count, hash_count", [
    ("SELECT * FROM document", 8, 62_500),
    ("COPY document TO STDOUT", 8, 62_500),
    ("SELECT * FROM document ORDER BY -id DESC", 12_000, 30),
], ids=["wide_rows", "copy", "sort"])
def test_stalled_readers_free_their_memory(
    cluster, database_name, database_url, query, row_count, hash_count
):
    cluster.resize_database(database_name, 2, 2)
    with connect(database_url) as connection, open_sessions(database_url, 25) as readers:
        connection.execute(
            "CREATE TABLE document (id int PRIMARY KEY, body text); INSERT INTO document "
            f"SELECT n, repeat(md5(n::text), {hash_count}) FROM generate_series(1, {row_count}) n")
        readers[0].send_query(query.encode())
        expected_rows = read_rows(readers[0])
        assert len(expected_rows) == row_count
        connection.execute(f"SET statement_timeout = '{STALL_TIMEOUT_SECONDS}s'")
        with CapMonitor(cluster, database_name, database_url):
            for reader in readers:
                reader.send_query(query.encode())
                assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
            assert get_value(connection, make_aggregate(9)) == 9_000_000
            connection.execute("DELETE FROM document WHERE id = 8")
            for reader in readers:
                assert read_rows(reader) == expected_rows


def expect_interruption(session, run_request, message):
    """Runs a request that waits, and cancels it unless `message` is that of a timeout."""
    if message == "statement timeout":
        with pytest.raises(psycopg.errors.QueryCanceled, match=message):
            run_request()
        return
    with ThreadPoolExecutor(1) as executor:
        request = executor.submit(run_request)
        wait_until(lambda: session.cancel() or request.done())
        with pytest.raises(psycopg.errors.QueryCanceled, match=message):
            request.result()


INTERRUPTIONS = {"statement timeout": "-c statement_timeout=300", "user request": ""}


def test_long_message_that_waits_for_admission_is_interrupted(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    body = "x" * 12_000_000
    with connect(database_url) as holder, connect(database_url) as observer, ThreadPoolExecutor() as executor:
        report = executor.submit(
            holder.execute,
            "SELECT repeat('x', 36000000 + n) < pg_sleep(300)::text FROM generate_series(0, 0) n")
        try:
            wait_until(lambda: get_value(
                observer, "SELECT used_bytes > 35000000 FROM tusker_memory WHERE consumer = 'operators'"))
            for message, options in INTERRUPTIONS.items():
                with connect(database_url, options=options) as session:
                    expect_interruption(
                        session, lambda: session.execute("SELECT length(%s)", (body,)), message)
                    session.execute("SET statement_timeout = 0")
                    assert get_value(session, "SELECT 1") == 1
        finally:
            wait_until(lambda: holder.cancel() or report.done())


@pytest.mark.timeout(60, func_only=True)
def test_request_that_waits_at_the_transaction_gate_is_interrupted(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    loop = RequestLoop()

    def open_transaction(session):
        # Each cursor takes several KiB, so that few sessions fill the memory.
        session.send_query(b"BEGIN; " + b"".join(b"DECLARE c%d CURSOR FOR SELECT 1;" % n for n in range(2)))
        yield

    with connect(database_url) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE seat (id int)")
        waiters = {
            message: stack.enter_context(connect(database_url, options=options))
            for message, options in INTERRUPTIONS.items()
        }
        with open_sessions(database_url, 2500) as sessions:
            for session in sessions:
                loop.start(session, open_transaction(session))
            assert loop.run_until_quiet(3) > 0
            for message, waiter in waiters.items():
                expect_interruption(waiter, lambda: waiter.execute("SELECT FROM seat"), message)
        for waiter in waiters.values():
            waiter.execute("SET statement_timeout = 0")
            assert get_value(waiter, "SELECT 1") == 1


def test_lock_holder_runs_while_its_waiters_take_every_stack(cluster, database_name, database_url):
    session_count = 1200
    cluster.resize_database(database_name, 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()

    def run_request(session, text):
        session.send_query(text)
        result = yield
        outcomes[result.command_status or result.error_message] += 1

    def lock_and_commit(session):
        # LOCK TABLE keeps its stack while it waits.
        yield from run_request(session, b"LOCK TABLE queue")
        yield from run_request(session, b"COMMIT")

    with connect(database_url) as holder, open_sessions(database_url, session_count) as sessions:
        holder.execute("CREATE TABLE queue (id int); CREATE TABLE own (id int PRIMARY KEY)")
        holder.execute("BEGIN; LOCK TABLE queue")
        for index, session in enumerate(sessions):
            loop.start(session, run_request(session, b"BEGIN; INSERT INTO own VALUES (%d)" % index))
        assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0
        for session in sessions:
            loop.start(session, lock_and_commit(session))
        assert loop.run_until_quiet(3) == session_count
        loop.start(holder.pgconn, run_request(holder.pgconn, b"COMMIT"))
        assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0
    assert outcomes == {
        b"INSERT 0 1": session_count, b"LOCK TABLE": session_count, b"COMMIT": session_count + 1}


def test_reads_go_on_while_writers_wait_for_the_quorum(start_cluster):
    writer_count = 1000
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=600000")
    url = cluster.create_database("shop", 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()

    def write_row(session):
        session.send_query(b"INSERT INTO note VALUES (repeat('x', 10000))")
        result = yield
        outcomes[result.command_status or result.error_message] += 1

    with connect(url) as reader, open_sessions(url, writer_count) as writers:
        reader.execute("CREATE TABLE note (body text); CREATE TABLE venue AS SELECT 1 AS id")
        names = [node["name"] for node in cluster.get_nodes("storage")][:3]
        try:
            for name in names:
                cluster.signal_node(name, signal.SIGSTOP)
            for writer in writers:
                loop.start(writer, write_row(writer))
            assert loop.run_until_quiet(2) == writer_count
            reader.pgconn.send_query(b"SELECT id FROM venue")
            assert select.select([reader.pgconn.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
            assert [result.ntuples for result in iter(reader.pgconn.get_result, None)] == [1]
        finally:
            for name in names:
                cluster.signal_node(name, signal.SIGCONT)
        assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0
        assert outcomes == {b"INSERT 0 1": writer_count}
        assert get_value(reader, "SELECT count(*) FROM note") == writer_count


def test_reads_go_on_while_writers_wait_behind_a_sequence(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=600000")
    url = cluster.create_database("shop", 1, 1)
    loop = RequestLoop()

    def run_request(session, text):
        session.send_query(text)
        assert not (yield).error_message

    with connect(url) as reader, open_sessions(url, 1000) as (loader, *writers):
        reader.execute("CREATE TABLE note (id int PRIMARY KEY, body text); CREATE SEQUENCE serial_number;"
                       "CREATE TABLE venue AS SELECT 1 AS id")
        names = [node["name"] for node in cluster.get_nodes("storage")][:3]
        try:
            for name in names:
                cluster.signal_node(name, signal.SIGSTOP)
            loop.start(loader, run_request(
                loader, b"INSERT INTO note SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n"))
            wait_until(lambda: "LogSpace" in cluster.run("db", "sessions", "shop").stdout)
            for writer in writers:
                loop.start(writer, run_request(writer, b"SELECT nextval('serial_number')"))
            assert loop.run_until_quiet(2) == 1 + len(writers)
            reader.pgconn.send_query(b"SELECT id FROM venue")
            assert select.select([reader.pgconn.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
            assert [result.ntuples for result in iter(reader.pgconn.get_result, None)] == [1]
        finally:
            for name in names:
                cluster.signal_node(name, signal.SIGCONT)
        assert loop.run_until_quiet(STALL_TIMEOUT_SECONDS) == 0


def test_databases_take_turns_on_the_units_of_their_host(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "8")
    urls = [cluster.create_database(name) for name in ("first", "second", "third")]
    barrier = threading.Barrier(len(urls))

    def run_statement(url):
        with connect(url, options=f"-c statement_timeout={STALL_TIMEOUT_SECONDS}s") as session:
            barrier.wait()
            return get_value(session, make_aggregate(60, midway="pg_sleep(1)::text"))

    with ThreadPoolExecutor(len(urls)) as executor:
        assert list(executor.map(run_statement, urls)) == [60_000_000] * len(urls)
    with connect(urls[0], options=f"-c statement_timeout={STALL_TIMEOUT_SECONDS}s") as session:
        with pytest.raises(psycopg.errors.OutOfMemory, match="larger host"):
            session.execute(make_aggregate(200))
