"""Open bugs of a pipelined BEGIN that the server fails."""

import contextlib
import time

import pytest
from test_notifications import pause_quorum
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the part that has arrived has no BEGIN")
def test_canceled_begin_behind_a_long_comment_opens_a_block(database_url):
    request = make_query(f"/* {'x' * 1500} */ BEGIN")
    with contextlib.closing(WireClient(database_url)) as client:
        # The cancel request has to arrive between the parts of the message.
        for _ in range(30):
            client.send(request[:3])
            time.sleep(0.2)
            client.connection.cancel()
            time.sleep(0.2)
            assert not client.exchange(request[3:]).endswith("Z(I)")
            client.exchange(make_query("ROLLBACK"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a skipped Bind is not classified")
def test_begin_that_is_only_prepared_opens_no_block(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    with contextlib.closing(WireClient(cluster.create_database("shop"))) as client:
        client.exchange(make_parse("one", "SELECT 1") + SYNC)
        client.exchange(make_query("CREATE TABLE item (id int PRIMARY KEY)"))
        client.exchange(make_query("BEGIN; INSERT INTO item VALUES (1)"))
        with pause_quorum(cluster):
            client.exchange(make_query("COMMIT") + make_parse("unused", "BEGIN"))
        assert client.exchange(make_bind("", "one") + make_execute("") + SYNC).endswith("Z(I)")
