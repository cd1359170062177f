"""DISCARD leaves no temporary table behind whose creation was not yet durable."""

import contextlib

from control_plane_support import query_value
from test_discarded_replies import wait_for_quorum
from test_notifications import pause_quorum
from wire_client import SYNC, WireClient, make_extended_query, make_query

from support.cluster import wait_until


def test_discard_drops_an_unconfirmed_temporary_table_unless_it_is_rolled_back(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    url = cluster.create_database("shop")
    with contextlib.closing(WireClient(url)) as keeper, contextlib.closing(WireClient(url)) as client:
        assert client.exchange(make_query("CREATE TABLE item (id int)")) == "C(CREATE TABLE) Z(I)"
        for session, name in (keeper, "kept"), (client, "cart"):
            assert "E(" not in session.exchange(make_query(f"BEGIN; CREATE TEMP TABLE {name} (id int)"))
        with pause_quorum(cluster):
            for session in keeper, client:
                session.send(make_query("COMMIT"))
            assert [keeper.receive(), client.receive()] == ["E(08007) Z(I)"] * 2
            pipeline = make_extended_query("DISCARD TEMP") + make_extended_query("SELECT 1 / 0") + SYNC
            assert keeper.exchange(pipeline).endswith("E(22012) Z(I)")
            assert client.exchange(make_query("DISCARD ALL")) == "C(DISCARD ALL) Z(I)"
        wait_for_quorum(url)
        wait_until(lambda: query_value(url, "SELECT count(*) FROM pg_class WHERE relname = 'cart'") == 0)
        assert keeper.exchange(make_query("INSERT INTO kept VALUES (1)")) == "C(INSERT 0 1) Z(I)"
