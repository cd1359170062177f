"""A lost quorum does not make the statements of a pipelined transaction commit one by one."""

import contextlib

from test_notifications import pause_quorum
from wire_client import SYNC, WireClient, make_bind, make_describe, make_execute, make_parse, make_query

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
