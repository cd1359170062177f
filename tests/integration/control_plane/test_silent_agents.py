"""A compute that runs keeps its database and its sessions while its agent is down or paused."""

import os
import signal
import subprocess
import time

import psycopg
import pytest
from control_plane_support import make_api_caller, query_value, read_metric, signal_all
from test_application_gateway import ApplicationGateway

from support.cluster import wait_until


class SharedHost:
    """Database "a" shares its host with "witness", whose failover shows that both have been probed."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.url = cluster.create_database("a")
        self.name = cluster.get_database_status("a")["host"]
        cluster.create_database("witness")
        cluster.run("db", "move", "witness", "--host", self.name)
        self.agent_pid = cluster.get_node(self.name)["pid"]
        self._witness_pid = cluster.get_database_status("witness")["pid"]

    def _list_hosts(self):
        return {entry["name"]: entry["host"] for entry in self.cluster.run_json("db", "list")["databases"]}

    def wait_for_probes(self):
        signal_all([self._witness_pid])
        wait_until(lambda: self._list_hosts()["witness"] != self.name)
        assert self._list_hosts()["a"] == self.name


@pytest.fixture
def host(start_cluster):
    return SharedHost(start_cluster("--gateways", "1", "--compute-hosts", "2"))


def test_a_leader_with_an_outdated_address_does_not_mislead_its_successor(host):
    cluster = host.cluster
    controller, call_api = cluster.get_node("controller-1"), make_api_caller(cluster)
    etcd_pids = [node["pid"] for node in cluster.get_nodes("etcd")]
    compute_pid = cluster.get_database_status("a")["pid"]
    signal_all(etcd_pids, signal.SIGSTOP)
    wait_until(lambda: not read_metric(controller, "tusker_controller_is_leader"))
    signal_all([compute_pid])
    with psycopg.connect(host.url, autocommit=True) as session:
        signal_all([host.agent_pid], signal.SIGSTOP)
        signal_all(etcd_pids, signal.SIGCONT)
        # The leader gives a gateway that registers the addresses of its earlier term, and soon corrects them.
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            try:
                nodes = call_api("GET", "/v1/nodes")["nodes"]
            except OSError:
                continue
            if any(node["role"] == "gateway" and node["state"] == "up" for node in nodes):
                break
        signal_all([controller["pid"]])
        wait_until(lambda: not cluster.get_node("controller-1")["pid"])
        cluster.run("node", "start", "controller-1")
        host.wait_for_probes()
        session.execute("SELECT 1")
        signal_all([host.agent_pid], signal.SIGCONT)


def test_a_new_leader_finds_a_compute_to_which_no_gateway_of_the_cluster_is_linked(host, tmp_path):
    cluster = host.cluster
    with ApplicationGateway(cluster, tmp_path / "urls").serve(host.url) as url:
        with psycopg.connect(url, autocommit=True) as session:
            signal_all([host.agent_pid])
            cluster.run("node", "stop", "controller-1")
            cluster.run("node", "stop", "gateway-1")
            cluster.run("node", "start", "gateway-1")
            cluster.run("node", "start", "controller-1")
            host.wait_for_probes()
            session.execute("SELECT 1")
            psycopg.connect(host.url).close()


def test_a_compute_whose_worker_does_not_yield_is_not_failed_over(host):
    with psycopg.connect(host.url, autocommit=True) as session:
        session.execute("CREATE EXTENSION pgcrypto")
        signal_all([host.agent_pid])
        session.pgconn.send_query(b"SELECT crypt('a', gen_salt('bf', 13)) FROM generate_series(1, 999)")
        host.wait_for_probes()
        session.cancel()
        assert session.pgconn.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
        assert session.pgconn.get_result() is None


def test_a_new_password_is_reported_only_once_its_host_has_heard_of_it(start_cluster):
    cluster = start_cluster("--gateways", "1")
    old_url = cluster.create_database("a")
    query_value(old_url, "SELECT 1")
    pids = [cluster.get_database_status("a")["pid"], cluster.get_node("agent-1")["pid"]]
    command = cluster.make_command("db", "password", "a")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert "the old password may still work" in process.stderr.readline()
            assert process.poll() is None
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
        new_url = process.communicate(timeout=60)[0].strip()
    assert query_value(new_url, "SELECT 1") == 1
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)


def test_a_waiting_password_change_does_not_overwrite_a_later_one(start_cluster):
    cluster = start_cluster("--gateways", "1")
    query_value(cluster.create_database("a"), "SELECT 1")
    pids = [cluster.get_database_status("a")["pid"], cluster.get_node("agent-1")["pid"]]
    processes = []
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        for _ in range(2):
            processes.append(subprocess.Popen(cluster.make_command("db", "password", "a"), text=True,
                                              stdout=subprocess.PIPE, stderr=subprocess.PIPE))
            assert "waiting" in processes[-1].stderr.readline()
        assert "replaced the password again" in processes[0].communicate(timeout=60)[1]
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    new_url = processes[1].communicate(timeout=60)[0].strip()
    assert cluster.run("db", "url", "a").stdout.strip() == new_url
    assert query_value(new_url, "SELECT 1") == 1
