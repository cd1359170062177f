"""What nodes and waiting commands report about themselves."""
import os
import signal
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

import psycopg

from control_plane_support import find_leader, is_stopped, query_value, read_metric
from support.cluster import wait_until


def get_health_status(node):
    try:
        return urllib.request.urlopen(f"http://{node['metrics_address']}/health", timeout=30).status
    except urllib.error.HTTPError as error:
        return error.code


def has_unread_request(port):
    sockets = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
    return any(fields[1].endswith(f":{port:04X}") and fields[3]
               == "01" and int(fields[4].split(":")[1], 16) > 0
               for fields in sockets)


def test_nodes_report_counters_certificates_drains_and_health(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "2", "--compute-hosts", "2")
    [gateway], leader = cluster.get_nodes("gateway"), find_leader(cluster)
    for controller in cluster.get_nodes("controller"):
        wait_until(lambda: get_health_status(controller) == 200)
        assert read_metric(controller, "tusker_controller_failovers_total") == 0
        assert read_metric(controller, "tusker_controller_archive_gaps_total") == 0

    path = cluster.data_directory / "gateway.crt"
    end_date = subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", path], text=True)
    expiry_time = read_metric(gateway, f'tusker_certificate_expiry_timestamp_seconds{{path="{path}"}}')
    assert expiry_time == ssl.cert_time_to_seconds(end_date.strip().removeprefix("notAfter="))

    with psycopg.connect(cluster.create_database("shop")) as connection:
        connection.execute("CREATE TABLE sale (id int)")
        command = cluster.make_command("node", "drain", cluster.get_database_status("shop")["host"])
        with subprocess.Popen(["timeout", "60", *command], stderr=subprocess.PIPE, text=True) as drain:
            assert any("shop" in line and str(connection.info.backend_pid) in line for line in drain.stderr)
            drain.terminate()
        assert get_health_status(gateway) == 200
        cluster.signal_node(gateway["name"], signal.SIGUSR1)
        wait_until(lambda: get_health_status(gateway) == 503)
    agent = cluster.get_node("agent-1")
    wait_until(lambda: get_health_status(agent) == 200)
    for member in cluster.get_nodes("etcd"):
        cluster.run("node", "stop", member["name"])
    assert get_health_status(leader) == 503
    for name in "controller-1", "controller-2":
        cluster.run("node", "stop", name)
    wait_until(lambda: get_health_status(agent) == 503)


def test_saved_url_survives_interrupted_password_change_and_rename(start_cluster):
    cluster = start_cluster("--gateways", "1")
    old_url = cluster.create_database("shop")
    controller = cluster.get_node("controller-1")
    port = int(controller["address"].split(":")[1])
    for arguments, name in (["password", "shop"], "shop"), (["rename", "shop", "store"], "store"):
        os.kill(controller["pid"], signal.SIGSTOP)
        try:
            wait_until(lambda: is_stopped(controller["pid"]))
            with subprocess.Popen(cluster.make_command("db", *arguments)) as command:
                wait_until(lambda: has_unread_request(port))
                command.kill()
        finally:
            os.kill(controller["pid"], signal.SIGCONT)
        wait_until(lambda: any(entry["path"].endswith(arguments[0]) and entry["status"] == 200
                               for entry in cluster.run_json("audit")["entries"]))
        result = cluster.run("db", "url", name)
        assert (result.stderr, query_value(result.stdout.strip(), "SELECT current_database()")) == ("", name)
        assert result.stdout.strip() != old_url
    assert cluster.run("db", "url", "shop", check=False).returncode == 1
