"""An open bug of a lost quorum. The README's known issues describe it."""

import contextlib

import pytest
from test_notifications import pause_quorum
from wire_client import WireClient, make_query


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only discarded results restore the session")
def test_write_that_fails_at_once_restores_the_session(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    with contextlib.closing(WireClient(cluster.create_database("shop"))) as client:
        for table in ("log", "item"):
            client.exchange(make_query(f"CREATE TABLE {table} (id int PRIMARY KEY)"))
        with pause_quorum(cluster):
            client.exchange(make_query("INSERT INTO log VALUES (1)"))
            request = make_query("PREPARE added AS SELECT 1; INSERT INTO item VALUES (1)")
            assert [client.exchange(request).split()[-2] for _ in range(5)] == ["E(58000)"] * 5
