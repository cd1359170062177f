"""A client may send a write and close its connection at once, also if the database is overloaded."""

import contextlib
import socket
import time

import psycopg
import pytest

from support.cluster import wait_until
from wire_client import SYNC, WireClient, make_extended_query, make_query

SALE = "INSERT INTO ticket VALUES (1)"
# A long statement runs in slices, so only the number of sessions delays a request's first turn.
BACKLOG_SESSION_COUNT = 1500


@pytest.fixture
def observer(database_url):
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute("CREATE TABLE ticket (id int)")
        yield connection


def send_and_close(client, data):
    client.send(data)
    client.socket.shutdown(socket.SHUT_RDWR)
    client.close()


def wait_for_end(observer, process_id):
    query = "SELECT 1 FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: not observer.execute(query, [process_id]).fetchone(), timeout_seconds=120)


def test_requests_that_may_commit_outlast_a_backlog(cluster, database_name, database_url, observer):
    cluster.resize_database(database_name, 1, 1)
    with contextlib.ExitStack() as stack:

        def connect():
            return stack.enter_context(contextlib.closing(WireClient(database_url)))

        committing_inputs = [
            make_query(SALE),
            make_extended_query(SALE) + SYNC,
            make_query(f"BEGIN; {SALE}; COMMIT"),
            make_query("BEGIN") + make_query(SALE) + make_query("END"),
            make_query(f"BEGIN; ROLLBACK; {SALE}"),
            make_query("SELECT 1") + make_query(SALE),
            make_query("BEGIN") + make_query("SELECT 1") + make_query(SALE) + make_query("COMMIT"),
            make_extended_query("SELECT 1") + make_extended_query(SALE) + SYNC,
            make_extended_query("SELECT 1") + SYNC + make_extended_query(SALE) + SYNC,
        ]
        clients = [(connect(), data) for data in committing_inputs]
        backlog = [connect() for _ in range(BACKLOG_SESSION_COUNT)]
        for client in backlog:
            client.send(make_query("SELECT count(*) FROM generate_series(1, 20000)"))
        for client, data in clients:
            send_and_close(client, data)
        # Longer than the second that a departed client's running statement gets.
        time.sleep(1.5)
        for client in backlog:
            client.close()
        for client, _ in clients:
            wait_for_end(observer, client.process_id)
    assert observer.execute("SELECT count(*) FROM ticket").fetchone() == (len(committing_inputs),)
