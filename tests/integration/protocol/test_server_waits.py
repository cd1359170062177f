"""A session neither hangs nor is closed because the server itself has made it wait."""

import contextlib
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from control_plane_support import create_with_row, signal_all
from wire_client import FLUSH, SYNC, WireClient, make_extended_query, make_message, make_query

from support.cluster import wait_until


@contextlib.contextmanager
def pause_storage_nodes(cluster, node_count):
    pids = [node["pid"] for node in cluster.get_nodes("storage")][:node_count]
    signal_all(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_all(pids, signal.SIGCONT)


def test_the_idle_timeout_starts_when_a_held_reply_leaves(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with contextlib.closing(WireClient(create_with_row(cluster, "a"))) as client:
        with pause_storage_nodes(cluster, 3):
            client.send(make_query("SET idle_session_timeout = '2s'; INSERT INTO t VALUES (2)"))
            time.sleep(3)
            resume_time = time.monotonic()
        assert client.receive() == "C(SET) C(INSERT 0 1) Z(I)"
        assert client.receive() == "E(57P05) EOF"
        assert time.monotonic() - resume_time >= 2


def test_the_idle_timeout_does_not_count_a_wait_for_memory(cluster, database_name, database_url, connection):
    cluster.resize_database(database_name, 2, 2)
    report = "SELECT length(repeat('x', 41000000 + n)), pg_sleep(4) FROM generate_series(0, 0) n"
    with ThreadPoolExecutor(1) as executor, contextlib.closing(WireClient(database_url)) as uploader:
        running_report = executor.submit(connection.execute, report)
        wait_until(lambda: cluster.get_database_status(database_name)["memory_used_bytes"] > 41_000_000)
        uploader.send(make_query("SET idle_session_timeout = '2s'")
                      + make_query(f"SELECT 1 -- {'x' * 2_000_000}"))
        assert uploader.receive(count=2) == "C(SET) Z(I) T(?column?:23) D(1) C(SELECT 1) Z(I)"
        running_report.result()


@pytest.mark.parametrize("request_bytes", [
    make_extended_query("INSERT INTO t VALUES (2)") + SYNC + FLUSH,
    make_extended_query("COPY t FROM STDIN") + SYNC,
], ids=["flush_after_sync", "copy"])
def test_a_request_whose_reply_is_discarded_gets_one_error_and_ready(start_cluster, request_bytes):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=1500")
    with contextlib.closing(WireClient(create_with_row(cluster, "a"))) as client:
        client.socket.settimeout(20)
        with pause_storage_nodes(cluster, 4):
            wait_until(lambda: client.exchange(make_query("SELECT FROM t")).startswith("E"))  # No read lease.
            assert client.exchange(request_bytes) in ("E(58000) Z(I)", "E(08007) Z(I)")
        wait_until(lambda: client.exchange(make_query("SELECT FROM t LIMIT 1")) == "T() D() C(SELECT 1) Z(I)")


def test_a_reply_does_not_wait_for_the_lock_of_the_next_request(connection, database_url):
    connection.execute("CREATE TABLE seat (id int PRIMARY KEY); INSERT INTO seat VALUES (1)")
    with contextlib.closing(WireClient(database_url)) as client:
        client.socket.settimeout(20)
        with connection.transaction():
            connection.execute("SELECT FROM seat FOR UPDATE")
            requests = ["INSERT INTO seat VALUES (2)", "DELETE FROM seat WHERE id = 1"]
            pipeline = b"".join(make_extended_query(text) + SYNC for text in requests)
            assert client.exchange(pipeline) == "1 2 C(INSERT 0 1) Z(I)"
        assert client.receive() == "1 2 C(DELETE 1) Z(I)"


def test_stalled_clients_do_not_close_a_reader_of_another_database(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--buffer-mib=32")
    stalled_url, reader_url = (cluster.create_database(name, min_units=8) for name in "ab")
    log_path = cluster.data_directory / "nodes/gateway-1/log"
    with contextlib.ExitStack() as stack:
        def request_unread_row(url, size_bytes):
            client = stack.enter_context(contextlib.closing(WireClient(url)))
            client.send(make_query(f"SELECT repeat('x', {size_bytes})"))
            wait_until(lambda: b"xxxx" in client.socket.recv(1024, socket.MSG_PEEK))
            return client

        reader = request_unread_row(reader_url, 14_000_000)
        # A socket takes about 4 MiB, so each row leaves over 2 MB in the gateway, but less than the reader's.
        for _ in range(16):
            request_unread_row(stalled_url, 7_000_000)
        wait_until(lambda: "the output buffers are full" in log_path.read_text())
        assert [message_type for message_type, _ in reader.read_messages("Z", 1)] == ["T", "D", "C", "Z"]


def test_the_end_of_a_copy_obeys_its_timeout_while_it_waits_for_memory(
    cluster, database_name, database_url, connection
):
    cluster.resize_database(database_name, 2, 2)
    connection.execute("""
        CREATE TABLE seat (id int);
        CREATE FUNCTION summarize() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
          PERFORM length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 6000);
          RETURN NULL;
        END$$;
        CREATE TRIGGER summarize AFTER INSERT ON seat FOR EACH ROW EXECUTE FUNCTION summarize()""")
    with (contextlib.closing(WireClient(database_url)) as reporter,
          contextlib.closing(WireClient(database_url)) as loader):
        reporter.send(make_query(
            "SELECT length(repeat('x', 41000000 + n)), pg_sleep(600) FROM generate_series(0, 0) n"))
        wait_until(lambda: cluster.get_database_status(database_name)["memory_used_bytes"] > 41_000_000)
        loader.socket.settimeout(20)
        loader.exchange(make_query("SET statement_timeout = '1s'"))
        reply = loader.exchange(
            make_query("COPY seat FROM STDIN") + make_message(b"d", b"1\n") + make_message(b"c"))
        assert reply == "G E(57014) Z(I)"
