"""A long statement delays neither the replies before it, nor the notice of a disconnect behind it."""

import contextlib
import re
import select
import socket

import pytest
from control_plane_support import create_with_row, start_nodes, stop_nodes
from wire_client import FLUSH, SYNC, WireClient, make_extended_query, make_query

from support.cluster import wait_until

LONG_STATEMENTS = ["SELECT pg_sleep(600)", "DO $$ BEGIN LOOP NULL; END LOOP; END $$"]


def has_input(client):
    return bool(select.select([client.socket], [], [], 0.1)[0])


@pytest.mark.parametrize("long_statement", LONG_STATEMENTS, ids=["sleep", "loop"])
def test_replies_do_not_wait_for_a_later_long_request(connection, database_url, long_statement):
    connection.execute("CREATE TABLE t (id serial)")
    insert = make_extended_query("INSERT INTO t DEFAULT VALUES RETURNING id")
    with contextlib.closing(WireClient(database_url)) as client:
        client.send((insert + SYNC) * 2 + insert + FLUSH + make_extended_query(long_statement) + SYNC)
        assert client.receive("C", 3) == " Z(I) ".join(f"1 2 D({id}) C(INSERT 0 1)" for id in (1, 2, 3))
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (2,)
        query = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid = %s"
        wait_until(lambda: connection.execute(query, [client.process_id]) and has_input(client))
        assert client.receive().endswith("E(57014) Z(I)")
        assert client.exchange(make_query("SELECT count(*) FROM t")).endswith("D(2) C(SELECT 1) Z(I)")


def test_an_early_reply_waits_for_its_commit_and_keeps_its_effects(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=1000")
    stopped_names = ["storage-1", "storage-3", "storage-5"]
    with contextlib.closing(WireClient(create_with_row(cluster, "a"))) as client:
        client.exchange(make_query("SELECT * FROM t"))
        stop_nodes(cluster, *stopped_names)
        requests = ["SET app.sent = 'yes'; PREPARE sent AS SELECT", "SELECT pg_sleep(0.5)",
                    "PREPARE discarded AS SELECT; INSERT INTO t VALUES (2)", "SELECT pg_sleep(0.1)"]
        replies = client.exchange(b"".join(map(make_query, requests)), count=len(requests))
        assert replies.startswith("C(SET) C(PREPARE) Z(I)") and "INSERT" not in replies
        start_nodes(cluster, *stopped_names)
        wait_until(lambda: "D(yes)" in client.exchange(make_query("SHOW app.sent")))
        names = make_query("SELECT string_agg(name, ',') FROM pg_prepared_statements")
        wait_until(lambda: "D(sent)" in client.exchange(names))


@pytest.mark.parametrize("request_count", [20, 100, 2000])
def test_a_disconnect_behind_unread_input_ends_the_running_statement(connection, database_url, request_count):
    lock_query = "SELECT FROM pg_locks WHERE locktype = 'advisory'"
    with contextlib.closing(WireClient(database_url)) as client:
        client.send(make_extended_query("SELECT pg_advisory_lock(1), pg_sleep(600)") + SYNC)
        wait_until(lambda: connection.execute(lock_query).rowcount == 1)
        client.send((make_extended_query("SELECT 1 --" + "x" * 1000) + SYNC) * request_count)
    wait_until(lambda: connection.execute(lock_query).rowcount == 0, timeout_seconds=5)


def test_a_disconnect_is_noticed_beside_many_stalled_clients(start_cluster):
    """A gateway enlarges the input backlog of only 32 clients."""
    url = start_cluster("--gateways", "1").create_database("shop")
    backlog = (make_extended_query("SELECT 1 --" + "x" * 1000) + SYNC) * 400
    with contextlib.ExitStack() as stack:
        holder, closed, *clients = [stack.enter_context(contextlib.closing(WireClient(url)))
                                    for _ in range(35)]
        holder.exchange(make_query("SELECT pg_advisory_lock(1)"))
        closed.exchange(make_query("SELECT pg_advisory_lock(2)"))
        for client in *clients, closed:
            # The last client stalls only when one of the others has been found to get no enlarged backlog.
            if client is closed:
                wait_until(lambda: any(map(has_input, clients)), 20)
            client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            client.send(make_query("SELECT pg_advisory_xact_lock_shared(1)") + backlog)
        closed.close()
        wait_until(lambda: "D(t)" in holder.exchange(make_query("SELECT pg_try_advisory_lock(2)")), 20)
        holder.close()
        for client in clients:
            # The gateway's ParameterStatus may come between any two messages.
            assert re.sub(r" S\([^)]*\)", "", client.receive(count=401)).count("C(SELECT 1) Z(I)") == 401
