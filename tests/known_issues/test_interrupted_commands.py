"""Open bugs of commands that are interrupted."""

import os
import socket
import subprocess

import pytest
from control_plane_support import list_databases

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the controller's reply has the password")
def test_a_clone_that_is_interrupted_before_the_first_reply_has_a_saved_url(cluster, database_name, tmp_path):
    name = cluster.make_database_name()
    environment = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
    host, port = cluster.get_node("controller-1")["address"].split(":")
    with socket.create_server(("127.0.0.1", 0)) as proxy, socket.create_connection((host, port)) as upstream:
        command = [cluster.bin_directory / "tusker", "--token-file", cluster.data_directory / "token",
                   "--controller", f"http://127.0.0.1:{proxy.getsockname()[1]}", "db"]
        with subprocess.Popen([*command, "clone", database_name, name], env=environment) as process:
            with proxy.accept()[0] as client:
                request = b""
                while not request.endswith(b"}"):
                    request += client.recv(65536)
                process.kill()
        upstream.sendall(request)
        upstream.recv(65536)
        wait_until(lambda: name in list_databases(cluster), 60)
    try:
        assert subprocess.run([*command, "url", name], env=environment).returncode == 0
    finally:
        cluster.drop_database(name)
