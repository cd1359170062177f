"""ce991b7 registered each spelling of a zone as a zone of its own."""

import collections

from support.cluster import BIN_DIRECTORY, Cluster, wait_until
from upgrade.test_earlier_releases import FORMAT_2_DIRECTORY, pytestmark  # noqa: F401


def test_copies_leave_a_zone_that_has_two_spellings():
    with Cluster("--gateways", "1", "--storage-nodes", "12", bin_directory=FORMAT_2_DIRECTORY) as cluster:
        nodes = {node["name"]: node for node in cluster.get_nodes("storage")}

        def add_nodes(zone, spelling):
            for name in [name for name, node in nodes.items() if node["zone"] == zone][:2]:
                cluster.run("node", "remove", name, check=False)
                cluster.run("node", "add", name, "--address", nodes[name]["address"], "--zone", spelling)

        def count_copies_by_zone():
            names = cluster.get_database_status("shop")["storage_nodes"]
            return collections.Counter(nodes[name]["zone"] for name in names)

        add_nodes("a", "A")
        for name in [name for name, node in nodes.items() if node["zone"] == "c"]:
            cluster.run("node", "remove", name)
        cluster.run("db", "create", "shop")
        assert count_copies_by_zone()["a"] == 4
        cluster.run("node", "stop", "controller-1")
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("node", "start", "controller-1")
        wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
        add_nodes("c", "c")
        wait_until(lambda: count_copies_by_zone() == {"a": 2, "b": 2, "c": 2}, 90)
