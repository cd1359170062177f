"""Requests to the HTTP API that are repeated, malformed or unprotected."""

import contextlib
import json
import os
import socket
import subprocess
import urllib.error

import pytest
from control_plane_support import (
    call_api,
    create_with_row,
    make_api_caller,
    query_value,
    start_nodes,
    stop_nodes,
)
from fault_support import FaultShim, Proxy

from support.cluster import BIN_DIRECTORY


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_a_command_whose_reply_is_lost_takes_effect_once(start_cluster, tmp_path, restarts_controller):
    cluster = start_cluster("--gateways", "1")

    def lose_reply():
        if restarts_controller:
            stop_nodes(cluster, "controller-1")
            start_nodes(cluster, "controller-1")

    def run_with_lost_reply(*arguments):
        proxy.on_lost_reply = lose_reply
        command = [BIN_DIRECTORY / "tusker", "--controller", f"http://127.0.0.1:{proxy.port}"]
        command += ["--token-file", cluster.data_directory / "token", "db", *arguments]
        environment = os.environ | {"XDG_CONFIG_HOME": str(tmp_path)}
        output = subprocess.check_output(command, env=environment, text=True, timeout=120)
        assert proxy.on_lost_reply is None
        return output.strip()

    first_url = create_with_row(cluster, "shop", 7)
    with Proxy(cluster.get_node("controller-1")["address"]) as proxy:
        run_with_lost_reply("drop", "shop")
        assert query_value(run_with_lost_reply("create", "shop"), "SELECT 1") == 1
        assert query_value(run_with_lost_reply("password", "shop"), "SELECT 1") == 1
        schedule = run_with_lost_reply("schedule", "shop", "--at=+2d", "--units=2", "--for=1h", "--json")
        schedules = cluster.run_json("db", "schedules", "shop")["schedules"]
        assert [each["id"] for each in schedules] == [json.loads(schedule)["id"]] == [1]
        run_with_lost_reply("unschedule", "shop", "1")
        run_with_lost_reply("drop", "shop", "--purge", "--yes")
        run_with_lost_reply("undrop", "shop")
        run_with_lost_reply("rename", "shop", "shop2")
    assert query_value(first_url + "2", "SELECT id FROM t") == 7


def test_a_purge_keeps_the_saved_url_of_a_dropped_namesake(cluster, database):
    name, url = database
    cluster.run("db", "drop", name)
    cluster.create_database(name)
    cluster.drop_database(name)
    cluster.run("db", "undrop", name)
    assert cluster.run("db", "url", name).stdout.strip() == url


def test_input_that_a_request_would_ignore_is_refused(cluster, database_name):
    call_leader = make_api_caller(cluster)
    path = f"/v1/databases/{database_name}"
    period = {"start_time": "2100-01-01T00:00:00Z", "end_time": "2100-01-02T00:00:00Z"}
    for method, target, body, expected_error in [
        ("PATCH", path, {"max_units": 7, "minimum": 2}, '"minimum"; this request takes min_units, max_units'),
        ("PATCH", path, {"isolation": "read committed"}, 'unknown field "isolation"'),
        ("PATCH", path + "?max_units=7", None, '"max_units"; this request takes none'),
        ("PATCH", path, [{"max_units": 7}], "must be a JSON object"),
        ("PATCH", path, b'{"max_units": 7, "max_units": 8}', '"max_units" is repeated'),
        ("POST", path + "/clone", {"name": "copy", "time": "latest"}, 'unknown field "time"'),
        ("POST", path + "/password", {"password": "secret"}, 'unknown field "password"'),
        ("POST", path + "/schedules", period | {"units": 2, "prewarm": "TABLE t"}, 'unknown field "prewarm"'),
        ("GET", path + "/usage?from=2100-01-01T00:00:00Z", None, 'unknown query parameter "from"'),
        ("GET", "/v1/databases?status=1", None, "status must be true or false"),
        ("DELETE", path, {"purge": True}, 'unknown field "purge"'),
        ("DELETE", path + "?purge", None, "purge must be true or false"),
        ("DELETE", path + "?purge=false&purge=true", None, '"purge" is repeated'),
        ("DELETE", path + "?accept_data_loss=true", None, "needs purge=true"),
    ]:
        with pytest.raises(urllib.error.HTTPError) as error:
            call_leader(method, target, body)
        assert error.value.code == 400 and expected_error in json.load(error.value)["error"], target
    assert call_leader("GET", path)["max_units"] == 64


CHUNKED_BODIES = {
    "long_trailer_value": b"0\r\nX: " + b"a" * 70_000 + b"\r\n\r\n",
    "long_trailer_name": b"0\r\n" + b"a" * 70_000 + b": 1\r\n\r\n",
    "endless_trailer": b"0\r\n" + b"X: a\r\n" * 500_000,
    "endless_extension": b"1;" + b"a" * 3_000_000,
    "endless_size": b"0" * 3_000_000,
    "endless_body": b"1\r\na\r\n" * 2_200_000,
}


def send_chunked_request(address, body):
    host, _, port = address.rpartition(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"POST /health HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + body)
        return int(connection.recv(100).split()[1])


@pytest.mark.parametrize("name", CHUNKED_BODIES)
def test_an_oversized_part_of_a_chunked_request_is_refused(cluster, name):
    metrics_address = cluster.get_node("storage-1")["metrics_address"]
    for address in (cluster.get_node("controller-1")["address"], metrics_address):
        assert send_chunked_request(address, CHUNKED_BODIES[name]) == 400
    valid_body = b"10000\r\n" + b"a" * 0x10000 + b"\r\n0\r\nX: a\r\n\r\n"
    assert send_chunked_request(metrics_address, valid_body) == 200
    assert call_api(cluster, "GET", "/v1/leader") == {}


def test_the_token_is_not_sent_in_plaintext_to_a_host_name(tmp_path):
    shim = FaultShim(tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        for host in ("controller.test", "127.0.0.1.test"):
            shim.set_fault(f"host-{host}", "0 127.0.0.1")
            url = f"http://{host}:{listener.getsockname()[1]}"
            command = [BIN_DIRECTORY / "tusker", "--controller", url, "--token", "secret", "status"]
            result = subprocess.run(command, env=shim.get_environment(), capture_output=True, text=True)
            assert result.returncode == 1 and "https://" in result.stderr
        listener.setblocking(False)
        with pytest.raises(BlockingIOError):
            listener.accept()
