"""DISCARD leaves no temporary table behind whose creation was not yet durable."""

import contextlib

from control_plane_support import query_value
from test_discarded_replies import wait_for_quorum
from test_notifications import pause_quorum
from wire_client import WireClient, make_query

from support.cluster import wait_until


def test_discard_drops_a_temporary_table_whose_commit_was_unconfirmed(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    url = cluster.create_database("shop")
    with contextlib.closing(WireClient(url)) as client:
        assert client.exchange(make_query("CREATE TABLE item (id int)")) == "C(CREATE TABLE) Z(I)"
        with pause_quorum(cluster):
            assert client.exchange(make_query("CREATE TEMP TABLE cart (id int)")) == "E(08007) Z(I)"
            assert client.exchange(make_query("DISCARD ALL")) == "C(DISCARD ALL) Z(I)"
        wait_for_quorum(url)
        wait_until(lambda: query_value(url, "SELECT count(*) FROM pg_class WHERE relname = 'cart'") == 0)
