"""ce991b7 registered each spelling of a zone as a zone of its own."""

import collections

from formats.recorded_clusters import FORMAT_2_RELEASE, open_upgraded_cluster
from support.cluster import wait_until


def add_nodes(cluster, nodes, zone, spelling):
    for name in [name for name, node in nodes.items() if node["zone"] == zone][:2]:
        cluster.run("node", "remove", name, check=False)
        cluster.run("node", "add", name, "--address", nodes[name]["address"], "--zone", spelling)


def count_copies_by_zone(cluster, nodes):
    names = cluster.get_database_status("shop")["storage_nodes"]
    return collections.Counter(nodes[name]["zone"] for name in names)


def test_copies_leave_a_zone_that_has_two_spellings():
    def prepare(cluster):
        nodes = {node["name"]: node for node in cluster.get_nodes("storage")}
        add_nodes(cluster, nodes, "a", "A")
        for name in [name for name, node in nodes.items() if node["zone"] == "c"]:
            cluster.run("node", "remove", name)
        cluster.run("db", "create", "shop")
        assert count_copies_by_zone(cluster, nodes)["a"] == 4
        return nodes

    with open_upgraded_cluster(FORMAT_2_RELEASE, prepare, "--storage-nodes=12") as (cluster, nodes):
        add_nodes(cluster, nodes, "c", "c")
        wait_until(lambda: count_copies_by_zone(cluster, nodes) == {"a": 2, "b": 2, "c": 2}, 90)
