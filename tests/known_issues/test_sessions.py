"""Open bugs of sessions."""

import contextlib

import pytest
from wire_client import SYNC, WireClient, make_extended_query

from support.cluster import wait_until


# Not strict, because the kernel's socket buffers decide whether the gateway sees the disconnect.
@pytest.mark.xfail(reason="the gateway does not notice a disconnect behind input that it has not read")
def test_disconnect_behind_unread_input_ends_the_running_statement(connection, database_url):
    lock_query = "SELECT FROM pg_locks WHERE locktype = 'advisory'"
    with contextlib.closing(WireClient(database_url)) as client:
        client.socket.sendall(make_extended_query("SELECT pg_advisory_lock(1), pg_sleep(60)") + SYNC)
        wait_until(lambda: connection.execute(lock_query).rowcount == 1)
        client.socket.settimeout(5)
        client.socket.sendall((make_extended_query("SELECT 1 --" + "x" * 1000) + SYNC) * 100)
    wait_until(lambda: connection.execute(lock_query).rowcount == 0, timeout_seconds=5)
