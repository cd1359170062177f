"""LISTEN, NOTIFY and temporary tables across sessions, moves and a lost quorum."""

import concurrent.futures
import contextlib
import select
import signal
import threading

import psycopg
import pytest
from control_plane_support import move_database, signal_all

from support.cluster import wait_until

COUNT_TEMPORARY_SCHEMAS = r"SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'pg\_temp%'"


class Listener:
    def __init__(self, url):
        self.connection = psycopg.connect(url, autocommit=True)
        self.notifications = []
        self.connection.add_notify_handler(self.notifications.append)
        self.connection.execute("LISTEN jobs")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.connection.close()

    def receive_payloads(self, count, timeout_seconds=20):
        """Sends nothing to the server. Returns fewer than `count` payloads after the timeout."""
        payloads = [notification.payload for notification in self.notifications]
        self.notifications.clear()
        while len(payloads) < count and select.select([self.connection], [], [], timeout_seconds)[0]:
            self.connection.pgconn.consume_input()
            payloads += [each.extra.decode() for each in iter(self.connection.pgconn.notifies, None)]
        return payloads


@contextlib.contextmanager
def pause_quorum(cluster):
    pids = [cluster.get_node(name)["pid"] for name in ("storage-1", "storage-3", "storage-5")]
    try:
        signal_all(pids, signal.SIGSTOP)
        yield
    finally:
        signal_all(pids, signal.SIGCONT)


def test_only_committed_notifications_arrive_once_and_in_order(database_url, connection):
    with Listener(database_url) as listener:
        connection.execute("BEGIN; NOTIFY jobs, 'rolled back'; ROLLBACK")
        connection.execute("""BEGIN; NOTIFY jobs, 'a'; SAVEPOINT s; NOTIFY jobs, 'undone'; ROLLBACK TO s;
                              NOTIFY other, 'b'; SELECT pg_notify('jobs', 'c'); NOTIFY jobs, 'a'""")
        assert listener.receive_payloads(1, timeout_seconds=0.2) == []
        connection.execute("COMMIT")
        assert listener.receive_payloads(2) == ["a", "c"]
        listener.connection.execute("NOTIFY jobs, 'own'")
        assert listener.notifications == [("jobs", "own", listener.connection.info.backend_pid)]


def test_notification_waits_for_the_end_of_the_listeners_transaction(database_url, connection):
    with Listener(database_url) as listener:
        listener.connection.execute("BEGIN; SELECT 1")
        connection.execute("NOTIFY jobs, 'a'")
        assert listener.receive_payloads(1, timeout_seconds=0.2) == []
        listener.connection.execute("COMMIT")
        assert listener.receive_payloads(1) == ["a"]


def test_row_is_visible_when_its_trigger_has_notified(database_url, connection):
    connection.execute("""CREATE TABLE job (id int PRIMARY KEY);
        CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN PERFORM pg_notify('jobs', NEW.id::text); RETURN NULL; END $$;
        CREATE TRIGGER announce AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION announce()""")
    with Listener(database_url) as listener, concurrent.futures.ThreadPoolExecutor() as pool:
        sender = pool.submit(lambda: [connection.execute(f"INSERT INTO job SELECT {n}") for n in range(300)])
        payloads = []
        while len(payloads) < 300:
            payloads += listener.receive_payloads(1) or pytest.fail("a notification is missing")
            assert listener.connection.execute(f"SELECT FROM job WHERE id = {payloads[-1]}").rowcount == 1
        sender.result()
        assert payloads == [str(number) for number in range(300)]


def test_stalled_listener_alone_is_terminated(cluster, database_name, database_url, connection):
    cluster.resize_database(database_name, 1, 1)
    with Listener(database_url) as stalled, Listener(database_url) as active:
        stalled.connection.execute("BEGIN; SELECT 1")
        for _ in range(100):
            connection.execute("SELECT pg_notify('jobs', rpad(n::text, 7000)) FROM generate_series(1, 50) n")
            assert len(active.receive_payloads(50)) == 50
        with pytest.raises(psycopg.OperationalError, match="too many notifications"):
            stalled.connection.execute("COMMIT")


def test_notification_waits_for_the_quorum(start_cluster):
    cluster = start_cluster("--node-flag", "controller:--commit-timeout-ms=1000")
    url = cluster.create_database("a")
    with Listener(url) as listener, psycopg.connect(url, autocommit=True) as sender:
        sender.execute("CREATE TABLE job (id int); INSERT INTO job VALUES (0)")
        with pause_quorum(cluster):
            with pytest.raises(psycopg.Error):
                sender.execute("INSERT INTO job VALUES (1); NOTIFY jobs, 'a'")
            assert listener.receive_payloads(1, timeout_seconds=0.1) == []
        assert listener.receive_payloads(1) == ["a"]
        assert listener.connection.execute("SELECT max(id) FROM job").fetchone() == (1,)


def test_moves_keep_notifications_and_temporary_tables(start_cluster):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2")
    url = cluster.create_database("a")
    is_stopping = threading.Event()

    def notify_until_stopped():
        with psycopg.connect(url, autocommit=True) as sender:
            count = 0
            while not is_stopping.wait(0.001):
                sender.execute(f"NOTIFY jobs, '{count}'")
                count += 1
            return count

    with Listener(url) as listener, concurrent.futures.ThreadPoolExecutor() as pool:
        listener.connection.execute("CREATE TEMP TABLE kept AS SELECT 1")
        sent_count = pool.submit(notify_until_stopped)
        try:
            for _ in range(3):
                move_database(cluster, "a")
        finally:
            is_stopping.set()
        expected = [str(number) for number in range(sent_count.result())]
        assert listener.receive_payloads(len(expected)) == expected
        assert listener.connection.execute("TABLE kept").fetchall() == [(1,)]


def test_temporary_tables_are_private_and_end_with_the_session(database_url, connection):
    connection.execute("CREATE TEMP TABLE t AS SELECT 1 AS id")
    with psycopg.connect(database_url, autocommit=True) as other:
        other.execute("CREATE TEMP TABLE t AS SELECT 2 AS id")
        for _ in range(3):
            assert connection.execute("TABLE t", prepare=True).fetchone() == (1,)
            assert other.execute("TABLE t", prepare=True).fetchone() == (2,)
        (schema_name,) = other.execute("SELECT pg_my_temp_schema()::regnamespace::text").fetchone()
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(f"TABLE {schema_name}.t")
    wait_until(lambda: connection.execute(COUNT_TEMPORARY_SCHEMAS).fetchone() == (1,))


def test_temporary_tables_are_dropped_after_a_crash(start_cluster):
    cluster = start_cluster()
    url = cluster.create_database("a")

    def count_schemas():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url) as observer:
            return observer.execute(COUNT_TEMPORARY_SCHEMAS).fetchone()[0]

    with contextlib.closing(psycopg.connect(url, autocommit=True)) as connection:
        connection.execute("CREATE TEMP TABLE t AS SELECT 1")
        # The session then ends with its compute, with settings too long for its gateway to report.
        connection.execute(f"LISTEN jobs; SET app.claims = '{'x' * 5000}'")
        cluster.signal_compute("a")
        wait_until(lambda: count_schemas() == 0, timeout_seconds=90)
