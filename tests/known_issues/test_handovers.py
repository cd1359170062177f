"""Open bugs of the protocol. The README's known issues describe them."""

import contextlib

import pytest
from wire_client import SYNC, WireClient, make_extended_query


@pytest.mark.xfail(strict=True, reason="output leaves only when a session's turn ends")
def test_a_reply_does_not_wait_for_the_next_long_request(database_url):
    with contextlib.closing(WireClient(database_url)) as client:
        client.socket.settimeout(2)
        pipeline = b"".join(make_extended_query(text) + SYNC for text in ("SELECT 1", "SELECT pg_sleep(60)"))
        assert client.exchange(pipeline) == "1 2 D(1) C(SELECT 1) Z(I)"
