"""Known issues of sessions and gateways."""

import asyncio
import contextlib
import os
import signal
import subprocess
import time

import asyncpg
import psycopg
import pytest
from control_plane_support import move_database, query_value
from fault_support import Proxy
from test_notifications import pause_quorum
from wire_client import WireClient, make_query

from fault.test_replica_reads import ENDLESS_QUERY, Database, count_routed_reads
from integration.protocol.test_application_gateway import ApplicationGateway, get_connection_error
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("a draining application gateway keeps its port open for cancel requests")
def test_asyncpg_passes_a_draining_gateway(cluster, database_url, tmp_path):
    async def connect(url):
        await (await asyncpg.connect(url)).close()

    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url) as url, psycopg.connect(url, autocommit=True):
        gateway.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: get_connection_error(url))
        two_hosts_url = url.replace(f":{gateway.port}/", f":{gateway.port},127.0.0.1:{cluster.port}/")
        try:
            asyncio.run(connect(two_hosts_url))
        except asyncpg.CannotConnectNowError:
            check_known_issue(True, "asyncpg does not try the second host")


@expect_known_issue("a move writes cursors while the sessions are paused, so it takes at most 64 MiB of them")
def test_a_large_held_cursor_does_not_postpone_a_move(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with psycopg.connect(cluster.create_database("shop"), autocommit=True) as connection:
        connection.execute(
            "DECLARE seats CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 70000)")
        host = {"agent-1": "agent-2", "agent-2": "agent-1"}[cluster.get_database_status("shop")["host"]]
        command = cluster.make_command("db", "move", "shop", "--host", host)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
            is_postponed = any(str(connection.info.backend_pid) in line for line in move.stderr)
            move.kill()
        check_known_issue(is_postponed, "the move waits for the session")


@pytest.fixture
def connect():
    """connect(url, query_string) returns a WireClient that has run it."""
    with contextlib.ExitStack() as stack:
        def open_client(url, text):
            client = stack.enter_context(contextlib.closing(WireClient(url)))
            assert "E(" not in client.exchange(make_query(text))
            return client

        yield open_client


@pytest.fixture
def short_timeout_cluster(start_cluster):
    return start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")


@expect_known_issue("no error can tell a client whether its unconfirmed commit has changed its session")
def test_commit_that_changes_its_session_fails_at_commit_timeout(short_timeout_cluster, connect):
    url = short_timeout_cluster.create_database("shop")
    changer = connect(url, "CREATE TABLE item (); COMMIT; BEGIN; INSERT INTO item DEFAULT VALUES")
    writer = connect(url, "BEGIN; INSERT INTO item DEFAULT VALUES")
    with pause_quorum(short_timeout_cluster):
        changer.send(make_query("SET app.tenant = 2; COMMIT"))
        # The changer holds this table until it has appended its commit.
        assert writer.exchange(make_query("LOCK item; COMMIT")).endswith("E(08007) Z(I)")
    replies = changer.receive()
    check_known_issue(replies.endswith("C(COMMIT) Z(I)"), "the reply has outlasted that of a later commit")
    assert replies.endswith("E(08007) Z(I)")


@expect_known_issue("dropping temporary tables is a write, and a pooler ignores the error of a DISCARD")
def test_discard_of_temporary_tables_keeps_its_session_without_a_quorum(short_timeout_cluster, connect):
    url = short_timeout_cluster.create_database("shop")
    client, writer = connect(url, "CREATE TEMP TABLE cart ()"), connect(url, "CREATE TABLE item ()")
    with pause_quorum(short_timeout_cluster):
        wait_until(lambda: writer.exchange(make_query("INSERT INTO item DEFAULT VALUES")) == "E(58000) Z(I)")
        replies = client.exchange(make_query("DISCARD TEMP"))
    check_known_issue(replies == "E(57P02) EOF", "the session ends")
    assert replies == "C(DISCARD TEMP) Z(I)"


@expect_known_issue("the saved sessions of a move are removed at the first link of any gateway")
def test_late_gateways_session_keeps_its_lock_if_a_crash_follows_a_move(start_cluster, connect, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    gateway.make_local_url = lambda _: url.replace(f":{cluster.port}/", f":{gateway.port}/")
    with (Proxy(f"127.0.0.1:{cluster.port}") as login_proxy,
          gateway.serve(url.replace(f":{cluster.port}/", f":{login_proxy.port}/")) as local_url):
        holder = connect(local_url, "SELECT pg_advisory_lock(1)")
        login_proxy.is_open.clear()
        move_database(cluster, "shop")
        assert query_value(url, "SELECT pg_try_advisory_xact_lock(1)") is False
        # This commit follows the removal in the log.
        connect(url, "CREATE TABLE item ()")
        pid = cluster.signal_compute("shop")
        wait_until(lambda: (status := cluster.get_database_status("shop"))["state"] == "ready"
                   and status["pid"] not in (None, pid))
        login_proxy.is_open.set()
        replies = holder.exchange(make_query("SELECT pg_advisory_unlock(1)"))
    check_known_issue(replies == "E(57P02) EOF", "the session ends")
    assert "D(t)" in replies


@expect_known_issue("the writer counts only a tenth of the time that a read has spent on a replica")
def test_read_whose_replica_fails_late_keeps_its_timeout(start_cluster):
    timeout_seconds, replica_seconds = 2, 1.2
    database = Database(start_cluster("--gateways", "1", "--compute-hosts", "3"))

    def measure_read():
        """Returns None unless the read was on a replica until its crash, and has left it afterwards."""
        database.query_replica("select 1")
        pids = list(database.get_statement_counts())
        fallback_count = count_routed_reads(database, "fallbacks")
        start = time.monotonic()
        database.reader.pgconn.send_query(ENDLESS_QUERY.encode())
        time.sleep(replica_seconds)
        was_on_replica = count_routed_reads(database, "fallbacks") == fallback_count
        for pid in filter(None, pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        [result] = iter(database.reader.pgconn.get_result, None)
        seconds = time.monotonic() - start
        assert result.error_field(ord("C")) == b"57014"
        has_left = count_routed_reads(database, "fallbacks") > fallback_count
        return seconds if was_on_replica and has_left else None

    with database.reader, database.writer:
        database.reader.execute(f"SET statement_timeout = '{timeout_seconds}s'")
        seconds = wait_until(measure_read, 120)
    check_known_issue(seconds >= replica_seconds + 0.8 * timeout_seconds, f"{seconds} s")
