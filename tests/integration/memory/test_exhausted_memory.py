"""While open transactions fill the cap, requests obey cancel and timeouts, and transactions can end."""

import collections
import contextlib
import select

import pytest
from test_memory_progress import STALL_TIMEOUT_SECONDS, RequestLoop, connect, get_value, open_sessions
from wire_client import FLUSH, SYNC, WireClient, make_extended_query, make_message, make_query

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

INSERT = "INSERT INTO item VALUES (1)"
ROLLBACK = make_query("ROLLBACK")
# About 11 KiB each, in a query that is short enough to need no budget.
DECLARATIONS = "".join(f"DECLARE c{index} CURSOR FOR SELECT 1;" for index in range(5))


def make_pipeline(*statements):
    return b"".join(map(make_extended_query, statements)) + SYNC


def open_client(stack, url, timeout_ms):
    client = stack.enter_context(contextlib.closing(WireClient(url)))
    client.exchange(make_query(f"SET statement_timeout = {timeout_ms}"))
    return client


def has_reply(client):
    return bool(select.select([client.socket], [], [], 0)[0])


def run_request(session, text, outcomes):
    session.send_query(text.encode())
    result = yield
    outcomes[result.command_status or result.error_message] += 1


@contextlib.contextmanager
def fill_memory(url, session_count=900):
    """Opens transactions with cursors until the transaction gate is closed."""
    loop = RequestLoop()
    with open_sessions(url, session_count) as sessions:
        for session in sessions:
            loop.start(session, run_request(session, "BEGIN;" + DECLARATIONS, collections.Counter()))
        assert loop.run_until_quiet(3) > 0
        yield


# Each begins a block, which must fail. What follows it must not autocommit.
BEGINNINGS = [
    make_query("BEGIN") + make_query(INSERT),
    make_query("/* tag */ start transaction isolation level read committed") + make_query(INSERT),
    make_query(f"BEGIN; {INSERT}"),
    make_query(f"BEGIN; {INSERT} -- {'x' * 20_000}"),
    make_pipeline("BEGIN") + make_pipeline(INSERT),
    make_pipeline("BEGIN", *[INSERT] * 30) + make_pipeline(*[INSERT] * 300),
    make_pipeline("BEGIN", f"{INSERT} -- {'x' * 20_000}"),
]
# Each succeeds, and its block's first statement fails.
LONE_BEGINS = [make_query("/* not answered by the gateway */ BEGIN"),
               make_pipeline("/* not answered by the gateway */ BEGIN")]


def test_interrupted_begin_does_not_let_its_pipeline_autocommit(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    with connect(url) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE item (id int)")
        clients = [(open_client(stack, url, 200), beginning) for beginning in BEGINNINGS + LONE_BEGINS]
        with fill_memory(url):
            for client, beginning in clients:
                client.send(beginning)
            for client, beginning in clients:
                if beginning in LONE_BEGINS:
                    assert client.receive().endswith("C(BEGIN) Z(T)")
                    client.send(make_query(INSERT))
                assert client.receive("E").endswith("E(57014)")
                assert client.receive() == "Z(E)"
        for client, _ in clients:
            client.send(make_query(INSERT) + ROLLBACK)
            while (replies := client.receive()) != "C(ROLLBACK) Z(I)":
                assert replies.endswith("E(25P02) Z(E)") or replies == "E(57014) Z(E)"
        assert get_value(connection, "SELECT count(*) FROM item") == 0


def test_interrupted_begin_opens_its_block_if_execute_arrives_later(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    execute = make_message(b"E", bytes(5))
    endings = [execute, make_message(b"D", b"P\0") + execute, make_message(b"D", b"S\0") + execute]
    with connect(url) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE item (id int)")
        clients = [(open_client(stack, url, 0), ending) for ending in endings * 10]
        insert = "INSERT INTO item SELECT count(*) FROM generate_series(1, 20000)"
        for _ in range(20):
            for client, _ in clients:
                client.send(make_extended_query("BEGIN").removesuffix(execute) + FLUSH)
                assert client.receive("2") == "1 2"
            for client, ending in clients:
                client.send(ending + SYNC + make_pipeline(insert))
            for client, _ in reversed(clients):
                client.connection.cancel()
            for client, _ in clients:
                assert not client.receive().endswith("Z(I)")
                client.receive()
                while client.exchange(ROLLBACK) != "C(ROLLBACK) Z(I)":
                    pass
        assert get_value(connection, "SELECT count(*) FROM item") == 0


def test_interruption_fails_the_statement_that_waits(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    pipelines = {
        make_pipeline("BEGIN", "SELECT 1") + make_pipeline("ROLLBACK"):
            "1 2 C(BEGIN) E(57014) Z(E) 1 2 C(ROLLBACK) Z(I)",
        make_query("BEGIN; SELECT 1") + make_query("COMMIT"): "C(BEGIN) E(57014) Z(E) C(ROLLBACK) Z(I)",
        make_pipeline("SELECT 1 AS start_time") * 2: "E(57014) Z(I) E(57014) Z(I)",
    }
    with contextlib.ExitStack() as stack:
        clients = [open_client(stack, url, 200) for _ in pipelines]
        with fill_memory(url):
            for client, (requests, expected) in zip(clients, pipelines.items()):
                assert client.exchange(requests, count=2) == expected


def test_flood_of_interrupted_pipelines_does_not_pass_the_gate(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 1)
    large_transaction = make_query("BEGIN;" + DECLARATIONS)
    # The first request times out, and each of the others would keep over 50 KiB.
    pipelines = [
        (large_transaction + make_query(DECLARATIONS), "C(BEGIN) E(57014) Z(E) E(25P02) Z(E)"),
        (make_query("SELECT 1") + large_transaction, "E(57014) Z(I) C(BEGIN) E(57014) Z(E)"),
    ]
    with CapMonitor(cluster, "shop", url), contextlib.ExitStack() as stack:
        clients = [(open_client(stack, url, 100), *pipeline) for pipeline in pipelines * 200]
        with fill_memory(url):
            for client, requests, _ in clients:
                client.send(requests)
            outcomes = [client.receive(count=2) for client, _, _ in clients]
    # A stalled gate admits 16 transactions a second, which fail only if they also wait for memory.
    unexpected = [outcome for outcome, (_, _, expected) in zip(outcomes, clients) if outcome != expected]
    assert sum(outcome.endswith("Z(T)") for outcome in unexpected) <= 32
    assert not [outcome for outcome in unexpected if "EOF" in outcome or "53200" in outcome]


def test_transactions_that_grow_until_the_cap_is_full_can_end(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 1)
    loop = RequestLoop()
    outcomes = collections.Counter()
    with CapMonitor(cluster, "shop", url), connect(url) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE item (id int)")
        timed, canceled, committer, pipelined_committer = clients = [
            open_client(stack, url, timeout_ms) for timeout_ms in (200, 0, 200, 0)]
        for client in clients:
            assert client.exchange(make_query(f"BEGIN; {INSERT}")).endswith("Z(T)")
        with open_sessions(url, 1200) as sessions:
            for text in ("BEGIN; SELECT 1", DECLARATIONS):
                for session in sessions:
                    loop.start(session, run_request(session, text, outcomes))
                pending_count = loop.run_until_quiet(2 if text == DECLARATIONS else STALL_TIMEOUT_SECONDS)
            assert pending_count > 200
            # These come after hundreds of statements that wait for memory or for a stack.
            timed.socket.settimeout(8)
            assert timed.exchange(make_query(DECLARATIONS)).endswith("E(57014) Z(E)")
            assert timed.exchange(ROLLBACK) == "C(ROLLBACK) Z(I)"
            canceled.send(make_query(DECLARATIONS))
            wait_until(lambda: canceled.connection.cancel() or has_reply(canceled))
            assert canceled.receive().endswith("E(57014) Z(E)")
            assert committer.exchange(make_query("commit work;")) == "C(COMMIT) Z(I)"
            assert pipelined_committer.exchange(make_pipeline("END")) == "1 2 C(COMMIT) Z(I)"
            assert loop.run_until_quiet(0) > 100
        assert get_value(connection, "SELECT count(*) FROM item") == 2


def test_request_that_waits_for_a_stack_is_interrupted(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    loop = RequestLoop()
    with contextlib.ExitStack() as stack:
        timed, canceled = open_client(stack, url, 200), open_client(stack, url, 0)
        for client in (timed, canceled):
            assert client.exchange(make_query("BEGIN; SELECT 1")).endswith("Z(T)")
        with open_sessions(url, 1000) as sessions:
            for text in ("BEGIN; SELECT 1", "SELECT pg_sleep(600)"):
                for session in sessions:
                    loop.start(session, run_request(session, text, collections.Counter()))
                loop.run_until_quiet(2 if "sleep" in text else STALL_TIMEOUT_SECONDS)
            assert timed.exchange(make_query("SELECT 1")) == "E(57014) Z(E)"
            canceled.send(make_pipeline("SELECT 1"))
            wait_until(lambda: canceled.connection.cancel() or has_reply(canceled))
            assert canceled.receive() == "E(57014) Z(E)"


def test_request_that_waits_for_admission_is_listed_with_its_query(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with fill_memory(cluster.create_database("shop", 1, 1)):
        sessions = cluster.run_json("db", "sessions", "shop", "--limit", 500)["sessions"]
    queries = {session["query"] for session in sessions if session["wait"] == "Memory:Admission"}
    assert any(query.startswith("BEGIN") and "DECLARE c4 CURSOR FOR SELECT $" in query for query in queries)
