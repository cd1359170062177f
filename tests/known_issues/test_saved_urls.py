"""Open bugs of the URLs that the command line saves."""

import os
import subprocess

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saved URLs are keyed by the first controller")
def test_saved_url_is_found_with_another_order_of_controllers(cluster, tmp_path):
    def run_tusker(hosts, *arguments):
        port = cluster.get_nodes("controller")[0]["address"].rpartition(":")[2]
        command = [cluster.bin_directory / "tusker", "--token-file", cluster.data_directory / "token",
                   "--controller", ",".join(f"http://{host}:{port}" for host in hosts), *arguments]
        environment = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, timeout=300).stdout

    name = cluster.make_database_name()
    url = run_tusker(["127.0.0.1", "localhost"], "db", "create", name)
    try:
        assert run_tusker(["localhost", "127.0.0.1"], "db", "url", name) == url
    finally:
        cluster.drop_database(name)
