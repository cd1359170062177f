"""The command line with --controller."""

import json
import os
import subprocess


def run_remote(cluster, config_directory, hosts, *arguments):
    port = cluster.get_nodes("controller")[0]["address"].rpartition(":")[2]
    command = [cluster.bin_directory / "tusker", "--token-file", cluster.data_directory / "token",
               "--controller", ",".join(f"http://{host}:{port}" for host in hosts), *arguments]
    environment = os.environ | {"XDG_CONFIG_HOME": str(config_directory)}
    return subprocess.check_output(command, env=environment, text=True, timeout=300)


def test_saved_url_is_found_with_another_order_of_controllers(cluster, tmp_path):
    hosts = ["127.0.0.1", "localhost"]
    name = cluster.make_database_name()
    url = run_remote(cluster, tmp_path, hosts, "db", "create", name)
    try:
        assert run_remote(cluster, tmp_path, hosts[::-1], "db", "url", name) == url
        url = run_remote(cluster, tmp_path, hosts[::-1], "db", "password", name)
        run_remote(cluster, tmp_path, hosts[::-1], "db", "drop", name)
        run_remote(cluster, tmp_path, hosts, "db", "undrop", name)
        for order in (hosts, hosts[::-1]):
            assert run_remote(cluster, tmp_path, order, "db", "url", name) == url
    finally:
        cluster.drop_database(name)


def test_status_lists_controllers_and_etcd(cluster, tmp_path):
    nodes = json.loads(run_remote(cluster, tmp_path, ["127.0.0.1"], "status", "--json"))["nodes"]
    for role in ("controller", "etcd"):
        expected_addresses = [node["address"] for node in cluster.get_nodes(role)]
        assert [node["address"] for node in nodes if node["role"] == role] == expected_addresses
