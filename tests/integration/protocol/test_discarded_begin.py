"""A lost quorum does not make the statements of a pipelined transaction commit one by one."""

import contextlib
import time

from control_plane_support import move_database
from test_notifications import pause_quorum
from wire_client import (SYNC, WireClient, make_bind, make_close, make_describe, make_execute,
                         make_extended_query, make_parse, make_query)

from support.cluster import wait_until

INSERT = make_query("INSERT INTO item VALUES (1)")


def test_begin_that_a_lost_quorum_fails_leaves_a_failed_block(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    url = cluster.create_database("shop")
    # Each case has the messages before the error, those after it, and the expected transaction status.
    cases = [(make_parse("begin", "BEGIN"), SYNC, "I")]
    for name in ("", "begin"):
        messages = [make_parse(name, "BEGIN"), make_bind(name, name), make_describe(b"P", name),
                    make_execute(name), SYNC]
        cases += [(b"".join(messages[:index]), b"".join(messages[index:]), "E") for index in range(1, 5)]
    with contextlib.ExitStack() as stack:
        chaining_client, *clients = [stack.enter_context(contextlib.closing(WireClient(url)))
                                     for _ in range(len(cases) + 1)]
        chaining_client.exchange(make_query("CREATE TABLE item (id int PRIMARY KEY)"))
        for index, client in enumerate([chaining_client, *clients]):
            assert client.exchange(make_query(f"BEGIN; INSERT INTO item VALUES ({-index})")).endswith("Z(T)")
        with pause_quorum(cluster):
            for client, (prefix, _, _) in zip(clients, cases):
                client.send(make_query("COMMIT") + prefix)
            replies = [client.receive() for client in clients]
            assert replies == [f"E(08007) Z({status})" for status in "IIIIEIIIE"]
            chain_reply = chaining_client.exchange(make_query("COMMIT AND CHAIN"))
        statuses = [client.exchange(suffix) for client, (_, suffix, _) in zip(clients, cases)]
        assert statuses == [f"E(08007) Z({status})" for _, _, status in cases]
        assert chain_reply.endswith("Z(E)")
        wait_until(lambda: "C(SELECT 1)" in clients[0].exchange(make_query("SELECT pg_current_xact_id()")))
        for client in [chaining_client, *clients[1:]]:
            assert client.exchange(INSERT) == "E(25P02) Z(E)"
            assert client.exchange(make_query("COMMIT")) == "C(ROLLBACK) Z(I)"


def test_status_follows_the_messages_that_a_lost_quorum_discards(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2",
                            "--node-flag", "controller:--commit-timeout-ms=2000")
    url = cluster.create_database("shop")
    # Each case has the messages during the outage, those after it, and the replies to both.
    cases = [
        (make_close(b"S", "unused"), make_extended_query("BEGIN"), "3 1 2 C(BEGIN) Z(T)"),
        (make_parse("unused", "SELECT 1"), make_extended_query("BEGIN"), "E(08007) Z(E)"),
        (make_parse("begin", "BEGIN"), make_bind("", "one") + make_execute(""), "E(08007) Z(I)"),
    ]
    with contextlib.ExitStack() as stack:
        moved_client, *clients = [stack.enter_context(contextlib.closing(WireClient(url))) for _ in range(4)]
        moved_client.exchange(make_query("CREATE TABLE item (id int)"))
        for client in [moved_client, *clients]:
            client.exchange(make_parse("one", "SELECT 1") + SYNC + make_query("BEGIN") + INSERT, count=3)
        with pause_quorum(cluster):
            for client, (prefix, _, _) in zip(clients, cases):
                client.send(make_query("COMMIT") + prefix)
            preparation = make_query("COMMIT") + make_parse("begin", "BEGIN") + SYNC
            assert moved_client.exchange(preparation, count=2) == "E(08007) Z(I) E(08007) Z(I)"
            assert [client.receive() for client in clients] == ["E(08007) Z(I)"] * 3
        for client, (_, suffix, expected) in zip(clients, cases):
            assert client.exchange(suffix + SYNC) == expected
            client.exchange(make_query("ROLLBACK"))
        wait_until(lambda: "C(SELECT 1)" in clients[0].exchange(make_query("SELECT pg_current_xact_id()")))
        move_database(cluster, "shop")
        assert moved_client.exchange(make_bind("", "begin") + make_execute("") + SYNC) == "E(26000) Z(E)"


def test_canceled_begin_behind_a_long_comment_opens_a_block(database_url):
    request = make_query(f"/* {'x' * 1500} */ BEGIN")
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(30)]
        # The cancel request has to arrive between the parts of the message.
        for client in clients:
            client.send(request[:3])
        time.sleep(0.2)
        for client in clients:
            client.connection.cancel()
        time.sleep(0.2)
        assert {client.exchange(request[3:]) for client in clients} <= {"E(57014) Z(E)", "C(BEGIN) Z(T)",
                                                                        "C(BEGIN) E(57014) Z(E)"}
