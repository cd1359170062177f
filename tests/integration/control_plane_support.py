"""Helpers of the control plane's tests."""

import contextlib
import json
import os
import signal
import urllib.request
from pathlib import Path

import psycopg

from support.cluster import wait_until

ETCD_NAMES = ("etcd-1", "etcd-2", "etcd-3")


def query_value(url, sql):
    with psycopg.connect(url, autocommit=True) as connection:
        return connection.execute(sql).fetchone()[0]


def create_with_row(cluster, name, value=1):
    url = cluster.create_database(name)
    with psycopg.connect(url) as connection:
        connection.execute(f"CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES ({value})")
    return url


def list_databases(cluster, state="ready"):
    databases = cluster.run_json("db", "list")["databases"]
    return {database["name"]: database for database in databases if database["state"] == state}


def get_other_host(cluster, name):
    return {"agent-1": "agent-2", "agent-2": "agent-1"}[cluster.get_database_status(name)["host"]]


def move_database(cluster, name):
    host = get_other_host(cluster, name)
    cluster.run("db", "move", name, "--host", host)
    assert cluster.get_database_status(name)["host"] == host


def read_metric(node, name):
    text = urllib.request.urlopen(f"http://{node['metrics_address']}/metrics", timeout=10).read().decode()
    return next((float(line.split()[1]) for line in text.splitlines() if line.split()[0] == name), None)


def find_leader(cluster):
    controllers = [node for node in cluster.get_nodes("controller") if node["pid"]]
    return wait_until(
        lambda: next((node for node in controllers if read_metric(node, "tusker_controller_is_leader")), None)
    )


def make_api_caller(cluster):
    address = find_leader(cluster)["address"]
    headers = {"Authorization": f"Bearer {(cluster.data_directory / 'token').read_text().strip()}"}

    def call_leader(method, path, body=None):
        data = body if isinstance(body, bytes) else json.dumps(body or {}).encode()
        request = urllib.request.Request(f"http://{address}{path}", data, headers, method=method)
        return json.load(urllib.request.urlopen(request, timeout=60))

    return call_leader


def call_api(cluster, method, path, body=None):
    return make_api_caller(cluster)(method, path, body)


def stop_nodes(cluster, *names):
    for name in names:
        cluster.run("node", "stop", name)


def start_nodes(cluster, *names):
    for name in names:
        cluster.run("node", "start", name)


def is_stopped(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread may exit.
        return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


def signal_all(pids, signal_number=signal.SIGKILL):
    for pid in pids:
        os.kill(pid, signal_number)
    # The other threads of a process run on until the one that takes SIGSTOP is scheduled.
    if signal_number == signal.SIGSTOP:
        wait_until(lambda: all(map(is_stopped, pids)))


def list_page_files(cluster, node_name="storage-*"):
    return list(cluster.data_directory.glob(f"nodes/{node_name}/data/pages/*"))
