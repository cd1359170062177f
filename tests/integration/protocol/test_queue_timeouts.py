"""statement_timeout counts from a request's arrival, also while the database only lacks CPU."""

import collections
import contextlib
import time

from test_exhausted_memory import open_client, run_request
from test_memory_progress import RequestLoop, open_sessions
from wire_client import SYNC, make_extended_query, make_query

INSERT = make_query("INSERT INTO sale VALUES (1)")
# Each statement is too short to be run in time slices.
SHORT_QUERY = "SELECT count(md5(id::text)) FROM generate_series(1, 2000) id"


def test_request_that_expires_behind_other_work_does_not_run(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    loop = RequestLoop()
    with contextlib.ExitStack() as stack:
        writer, committer, resetter = clients = [open_client(stack, url, 0) for _ in range(3)]
        committer.exchange(make_query("CREATE TABLE sale (id int)") + make_query("BEGIN") + INSERT, count=3)
        for client in clients:
            client.exchange(make_query("SET statement_timeout = 100"))
        for session in stack.enter_context(open_sessions(url, 2000)):
            loop.start(session, run_request(session, SHORT_QUERY, collections.Counter()))
        writer.send(INSERT)
        committer.send(make_query("COMMIT"))
        resetter.send(make_query("RESET statement_timeout"))
        replies = [client.receive() for client in clients]
        assert replies == ["E(57014) Z(I)", "C(COMMIT) Z(I)", "C(RESET) Z(I)"]
        assert "D(1)" in resetter.exchange(make_query("SELECT count(*) FROM sale"))


def test_cleanup_statements_do_not_expire(start_cluster):
    """They cannot fail in PostgreSQL, so drivers and poolers ignore their errors."""
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    block = "BEGIN; SAVEPOINT s; DECLARE rows CURSOR FOR SELECT 1"
    cases = [(block, text) for text in (
        "SAVEPOINT t", "RELEASE s", "ROLLBACK TO s; RELEASE s", "DEALLOCATE ALL", "CLOSE rows", "RESET ROLE",
        "SELECT pg_advisory_unlock(1)", "SET TRANSACTION READ ONLY")] + [("", text) for text in (
            "DISCARD ALL", "SELECT pg_advisory_unlock(2)",
            "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL")]
    requests = [(setup, make_query(text)) for setup, text in cases] + [
        (setup, make_extended_query(text) + SYNC) for setup, text in cases if ";" not in text]
    loop = RequestLoop()
    with contextlib.ExitStack() as stack:
        clients = [open_client(stack, url, 0) for _ in requests]
        beginner, saver, reader = (open_client(stack, url, 0) for _ in range(3))
        reader.exchange(make_query("SET statement_timeout = 100"))
        saver.exchange(make_query("BEGIN; SET statement_timeout = 1"))
        beginner.exchange(make_query("SET statement_timeout = 1"))
        for client, (setup, request) in zip(clients, requests):
            client.exchange(make_query(setup))
            # Only the queue is exempt for a SELECT, so its own execution needs time.
            client.exchange(make_query(f"SET statement_timeout = {100 if b'SELECT' in request else 1}"))
        for session in stack.enter_context(open_sessions(url, 2000)):
            loop.start(session, run_request(session, SHORT_QUERY, collections.Counter()))
        for client, (_, request) in zip(clients, requests):
            client.send(request)
        reader.send(make_query(SHORT_QUERY))
        saver.send(make_extended_query("SAVEPOINT s") + make_extended_query("SELECT pg_sleep(9)") + SYNC)
        assert beginner.exchange(make_query("BEGIN ISOLATION LEVEL SERIALIZABLE")) == "C(BEGIN) Z(T)"
        assert [request for client, (_, request) in zip(clients, requests) if "E(" in client.receive()] == []
        assert reader.receive() == "E(57014) Z(I)"
        assert beginner.exchange(make_query("SET TRANSACTION READ ONLY")) == "C(SET) Z(T)"
        assert beginner.exchange(make_query("SELECT pg_sleep(9)")) == "E(57014) Z(E)"
        assert saver.receive().startswith("1 2 C(SAVEPOINT)")


def test_commit_does_not_time_out_in_a_deferred_check(database_url, connection):
    connection.execute("""CREATE TABLE event (id int PRIMARY KEY); INSERT INTO event VALUES (1);
        CREATE TABLE sale (id int REFERENCES event INITIALLY DEFERRED)""")
    with contextlib.ExitStack() as stack:
        clients = [open_client(stack, database_url, 1000) for _ in range(2)]
        clients[0].exchange(make_query("BEGIN") + INSERT, count=2)
        with connection.transaction():
            connection.execute("SELECT FROM event FOR UPDATE")
            clients[0].send(make_query("COMMIT"))
            clients[1].send(INSERT)
            time.sleep(1.5)
        assert [client.receive() for client in clients] == ["C(COMMIT) Z(I)", "C(INSERT 0 1) Z(I)"]
