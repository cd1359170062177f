"""The command line with --controller."""

import contextlib
import http.server
import json
import os
import subprocess
import threading
import time

from support.cluster import BIN_DIRECTORY

COMMAND_TIMEOUT_SECONDS = 10  # ApiClient::kDefaultTimeoutNs.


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


@contextlib.contextmanager
def serve_controller(get_reply):
    """Yields the URL of a mock, which answers with the status and the object of `get_reply(path)`."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def send_reply(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, reply = get_reply(self.path)
            body = json.dumps(reply).encode()
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        protocol_version = "HTTP/1.1"
        do_GET = do_POST = do_DELETE = send_reply

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_leaders_refusal_is_reported_although_a_standby_answers_last(tmp_path):
    responders = []

    def answer_as_leader(path):
        if path == "/v1/leader":
            return 200, {}
        # The command's timeout then expires in its first round, which still includes the standby.
        time.sleep(COMMAND_TIMEOUT_SECONDS)
        responders.append("leader")
        return 503, {"error": "too few storage nodes answer"}

    def answer_as_standby(_):
        responders.append("standby")
        return 503, {"error": "controller-2 does not lead"}

    (tmp_path / "token").write_text("secret" * 4)
    with serve_controller(answer_as_leader) as leader_url, serve_controller(answer_as_standby) as standby_url:
        command = [BIN_DIRECTORY / "tusker", "--token-file", tmp_path / "token",
                   "--controller", f"{leader_url},{standby_url}", "token", "revoke", "contractor"]
        result = subprocess.run(command, env=os.environ | {"XDG_CONFIG_HOME": str(tmp_path)},
                                capture_output=True, text=True, timeout=300)
    assert responders[-2:] == ["leader", "standby"], result.stderr
    assert result.returncode == 1 and "too few storage nodes answer" in result.stderr
