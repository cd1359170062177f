"""The errors of a lost quorum, on a compute that is short of CPU or memory."""

import contextlib
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_memory_progress import connect, open_sessions
from wire_client import SYNC, WireClient, make_bind, make_execute, make_extended_query, make_parse, make_query

from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="needs hundreds of sessions")

READER_COUNT = 1000
# Together these take minutes at 1 unit.
READ_QUERY = b"SELECT count(*) FROM generate_series(1, 3000000)"
# The request, and the transaction status after its error.
WRITES = [
    (make_query("INSERT INTO sale VALUES (1)"), "I"),
    (make_query("BEGIN; DELETE FROM sale"), "E"),
    (make_query("WITH updated AS (UPDATE sale SET id = 2 RETURNING id) SELECT * FROM updated"), "I"),
    (make_extended_query("UPDATE sale SET id = 3") + SYNC, "I"),
    (make_bind("", "insert_sale") + make_execute("") + SYNC, "I"),
    (make_query("SELECT sell()"), "I"),
    (make_query("CREATE TABLE refund (id int)"), "I"),
]


def test_writes_fail_while_earlier_reads_are_queued(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=1000")
    url = cluster.create_database("shop", 1, 1)
    with contextlib.ExitStack() as stack:
        connection = stack.enter_context(connect(url))
        connection.execute(
            "CREATE TABLE sale AS SELECT 0 AS id; "
            "CREATE FUNCTION sell() RETURNS void LANGUAGE sql AS 'INSERT INTO sale VALUES (4)'")
        first_writer, *writers = [
            stack.enter_context(contextlib.closing(WireClient(url))) for _ in range(1 + len(WRITES))]
        for writer in writers:
            writer.exchange(make_parse("insert_sale", "INSERT INTO sale VALUES (5)") + SYNC)
        names = [node["name"] for node in cluster.get_nodes("storage")][:3]
        with open_sessions(url, READER_COUNT) as readers:
            try:
                for name in names:
                    cluster.signal_node(name, signal.SIGSTOP)
                assert "E(08007)" in first_writer.exchange(make_query("CREATE TABLE other (id int)"))
                poller = select.poll()
                for reader in readers:
                    reader.send_query(READ_QUERY)
                    poller.register(reader.socket, select.POLLIN)
                for writer, (request, _) in zip(writers, WRITES):
                    writer.send(request)
                for writer, (_, status) in zip(writers, WRITES):
                    *_, (_, error), (_, ready) = writer.read_messages("Z", 1)
                    assert (b"C58000" in error.split(b"\0"), ready.decode()) == (True, status), error
                assert len(poller.poll(0)) < READER_COUNT / 2
            finally:
                for name in names:
                    cluster.signal_node(name, signal.SIGCONT)


def test_expired_reply_does_not_cancel_request_that_awaits_admission(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=3000")
    url = cluster.create_database("shop", 1, 1)
    short_request = make_extended_query("INSERT INTO sale VALUES (1)") + SYNC
    # One unit admits only a few of these at a time.
    long_request = make_extended_query(f"INSERT INTO sale VALUES (length('{'x' * 150_000}'))") + SYNC
    with contextlib.ExitStack() as stack:
        stack.enter_context(connect(url)).execute("CREATE TABLE sale (id int)")
        writers = [stack.enter_context(contextlib.closing(WireClient(url))) for _ in range(80)]
        names = [node["name"] for node in cluster.get_nodes("storage")][:3]
        try:
            for name in names:
                cluster.signal_node(name, signal.SIGSTOP)
            with ThreadPoolExecutor(len(writers)) as executor:
                replies = list(executor.map(
                    lambda writer: writer.exchange(short_request + long_request, count=2), writers))
        finally:
            for name in names:
                cluster.signal_node(name, signal.SIGCONT)
    for reply in replies:
        assert reply.count("E(08007)") + reply.count("E(58000)") == 2, reply
