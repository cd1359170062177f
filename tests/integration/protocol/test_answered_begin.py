"""The gateway answers BEGIN by itself. Only the time that this takes may differ from PostgreSQL."""

import concurrent.futures
import contextlib
import os
import random
import signal

import psycopg
import pytest

from support.cluster import wait_until
from wire_client import SYNC, WireClient, make_bind, make_close, make_describe, make_execute
from wire_client import make_extended_query, make_message, make_parse, make_query

# The default level of PostgreSQL.
READ_COMMITTED_OPTION = "?options=--default_transaction_isolation%3Dread%5C%20committed"
PREPARE_BEGIN = make_parse("begin", "BEGIN") + SYNC
RUN_PREPARED = make_bind("", "begin", result_formats=[0]) + make_describe(b"P", "") + make_execute("") + SYNC
BEGIN_REQUESTS = [
    make_query("BEGIN"),
    make_query("begin;"),
    make_query("START TRANSACTION"),
    make_query("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"),
    make_query("begin transaction isolation level read committed read write"),
    make_extended_query("BEGIN") + SYNC,
    RUN_PREPARED,
]
OTHER_REQUESTS = [
    *map(make_query, ["COMMIT", "ROLLBACK"] * 4),
    *map(make_query, ["SELECT missing", "SAVEPOINT a", "SHOW transaction_read_only", "BEGIN; SELECT 1"]),
    *map(make_query, ["beginwork", "BEGIN ISOLATION LEVEL", "BEGIN READ", "DEALLOCATE ALL", "DISCARD ALL"]),
    *map(make_query, ['DEALLOCATE "begin"', 'PREPARE "begin" AS SELECT 2']),
    *[PREPARE_BEGIN, RUN_PREPARED] * 3,
    make_parse("begin", "SELECT 3") + SYNC,
    make_parse("", "SELECT missing") + PREPARE_BEGIN,
    make_close(b"S", "begin") + SYNC,
    make_bind("", "begin", parameters=[b"1"]) + make_execute("") + SYNC,
    make_extended_query("SELECT 4") + SYNC,
]


@pytest.fixture
def client(database_url):
    with contextlib.closing(WireClient(database_url + READ_COMMITTED_OPTION)) as opened:
        yield opened


def test_begin_does_not_wait_for_the_compute(cluster, database_name, client):
    client.exchange(PREPARE_BEGIN)
    pid = cluster.get_database_status(database_name)["pid"]
    for request in BEGIN_REQUESTS:
        os.kill(pid, signal.SIGSTOP)
        try:
            assert client.exchange(request).endswith("Z(T)")
        finally:
            os.kill(pid, signal.SIGCONT)
        assert client.exchange(make_query("SAVEPOINT a; COMMIT")) == "C(SAVEPOINT) C(COMMIT) Z(I)"
    assert client.exchange(make_query("BEGIN ISOLATION LEVEL SERIALIZABLE")) == "C(BEGIN) Z(T)"


def test_random_requests_get_the_replies_of_postgresql(client, reference_url):
    generator = random.Random(1)
    with contextlib.closing(WireClient(reference_url)) as reference:
        for _ in range(3000):
            requests = generator.choices(BEGIN_REQUESTS + OTHER_REQUESTS, k=generator.choice([1, 1, 1, 2, 3]))
            expected = reference.exchange(b"".join(requests), count=len(requests))
            for request in requests:
                client.send(request)
            assert client.receive(count=len(requests)) == expected, requests


def test_compute_begins_the_transaction_without_a_further_statement(client, connection):
    client.exchange(make_query("BEGIN"))
    query = f"SELECT state FROM pg_stat_activity WHERE pid = {client.process_id}"
    wait_until(lambda: connection.execute(query).fetchone() == ("idle in transaction",))
    client.exchange(make_query("COMMIT; SET idle_in_transaction_session_timeout = 10"))
    assert client.exchange(make_query("BEGIN"), count=2) == "C(BEGIN) Z(T) E(25P03) EOF"


def test_session_ends_if_an_answered_begin_fails(client, connection):
    connection.execute("CREATE TABLE t (id int)")
    # Stands for a statement that disappears without the gateway's knowledge.
    request = make_message(b"b") + make_bind("", "missing") + make_execute("") + SYNC
    assert client.exchange(request + make_query("INSERT INTO t VALUES (1)")) == "E(26000) EOF"
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


def test_rollback_undoes_every_write_across_moves(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with psycopg.connect(cluster.create_database("a"), autocommit=True) as connection:
        connection.execute("CREATE TABLE t (id int)")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            for host in ["agent-2", "agent-1"] * 3:
                move = executor.submit(cluster.run, "db", "move", "a", "--host", host)
                while not move.done():
                    for statement in ("BEGIN", "INSERT INTO t VALUES (1)", "ROLLBACK"):
                        connection.execute(statement)
                move.result()
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)
