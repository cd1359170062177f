"""The status, the metrics, the bill and the commands say what is true, also during faults."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (call_api, create_with_row, find_leader, query_value, read_metric,
                                   signal_all, start_nodes, stop_nodes)
from fault_support import FaultShim, Proxy

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, wait_until
from support.ports import PortBlock


@contextlib.contextmanager
def cut_off_node(cluster, name, addresses, directory):
    """Restarts the node behind proxies, and yields a function that makes them hold all bytes."""
    shim = FaultShim(directory)
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(address)) for address in addresses]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, name)
        yield lambda: [proxy.is_open.clear() for proxy in proxies]


def list_addresses(cluster, *roles):
    return [node["address"] for node in cluster.get_nodes() if node["role"] in roles]


def make_request_sender(cluster):
    address = cluster.get_node("controller-1")["address"]
    token = (cluster.data_directory / "token").read_text().strip()

    def send_request(method, path, body=None, key=""):
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as api:
            headers = {"Authorization": f"Bearer {token}", "Idempotency-Key": key}
            api.request(method, path, json.dumps(body), headers)
            return api.getresponse().status

    return send_request


def get_unit_seconds(cluster):
    return sum(row["unit_seconds"] for row in cluster.run_json("usage")["usage"])


def wait_for_standby(cluster):
    def list_states():
        return [replica["state"] for replica in cluster.get_database_status("shop")["replicas"]]

    wait_until(lambda: list_states() == ["ready"], 60)


def test_a_database_whose_host_reaches_no_storage_node_is_stalled(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=1000")
    with cut_off_node(cluster, "agent-1", list_addresses(cluster, "storage"), tmp_path) as cut_links:
        with psycopg.connect(create_with_row(cluster, "shop"), autocommit=True) as connection:
            cut_links()
            with contextlib.suppress(psycopg.Error):
                connection.execute("INSERT INTO t VALUES (2)")
            wait_until(lambda: cluster.get_database_status("shop")["state"] == "stalled")
            assert read_metric(find_leader(cluster), "tusker_controller_databases_without_spare_copy") == 1


@pytest.mark.parametrize("roles", [("storage", "agent"), ("agent",)], ids=["all", "agents"])
def test_a_leader_that_reaches_no_node_yields(start_cluster, tmp_path, roles):
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    addresses = list_addresses(cluster, *roles)
    with cut_off_node(cluster, "controller-1", addresses, tmp_path) as cut_links:
        cluster.run("node", "stop", "controller-2")
        assert find_leader(cluster)["name"] == "controller-1"
        cluster.run("node", "start", "controller-2")
        standby = cluster.get_node("controller-2")
        cut_links()
        wait_until(lambda: read_metric(standby, "tusker_controller_is_leader"))


def test_the_local_status_shows_a_node_that_hangs(start_cluster):
    cluster = start_cluster("--gateways", "1")
    pids = {name: cluster.get_node(name)["pid"] for name in ("storage-1", "agent-1", "gateway-1")}
    try:
        for pid in pids.values():
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(cluster.get_node(name)["state"] == "down" for name in pids))
    finally:
        for pid in pids.values():
            os.kill(pid, signal.SIGCONT)


def test_the_local_status_shows_a_standby_controller_that_hangs(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    leader_name = find_leader(cluster)["name"]
    [standby] = [node for node in cluster.get_nodes("controller") if node["name"] != leader_name]
    signal_all([standby["pid"]], signal.SIGSTOP)
    try:
        assert cluster.get_node(standby["name"])["state"] == "down"
    finally:
        os.kill(standby["pid"], signal.SIGCONT)


def test_a_host_that_cannot_save_its_usage_is_billed_and_drained(start_cluster):
    cluster = start_cluster(
        "--gateways", "1", "--compute-hosts", "2", "--node-flag", "agent:--usage-report-seconds=1")
    cluster.create_database("shop", 4, 4)
    host = cluster.get_database_status("shop")["host"]
    usage_path = cluster.data_directory / f"nodes/{host}/data/usage"

    def replace_with_directory():  # No file can be renamed onto it.
        with contextlib.suppress(FileExistsError):
            usage_path.unlink(missing_ok=True)
            usage_path.mkdir()
        return usage_path.is_dir()

    wait_until(replace_with_directory)
    first_total = get_unit_seconds(cluster)
    wait_until(lambda: get_unit_seconds(cluster) > first_total + 16)
    cluster.run("node", "drain", host, timeout=60)


def test_a_resize_returns_while_a_schedule_is_in_effect(cluster, database_name):
    cluster.run("db", "schedule", database_name, "--at", "now", "--for", "1h", "--units", 3)
    wait_until(lambda: cluster.get_database_status(database_name)["min_units"] == 3)
    cluster.run("db", "resize", database_name, "--max-units", 8, "--wait", timeout=60)
    status = cluster.get_database_status(database_name)
    assert (status["configured_min_units"], status["max_units"]) == (1, 8)


def test_crashes_and_reads_of_a_database_with_a_standby_are_counted(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "3")
    cluster.run("db", "create", "shop", "--min-replicas", 1)
    for _ in range(3):
        wait_for_standby(cluster)
        pid = cluster.signal_compute("shop")
        wait_until(lambda: cluster.get_database_status("shop")["pid"] not in (pid, None))
    metric = 'tusker_compute_exits_total{database="shop"}'
    assert sum(read_metric(agent, metric) or 0 for agent in cluster.get_nodes("agent")) == 3

    wait_for_standby(cluster)
    run_psql(cluster.run("db", "url", "shop").stdout.strip(), "CREATE TABLE t (id int)")
    url = cluster.run("db", "url", "shop", "--read-only").stdout.strip()
    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(1) as executor:
        rates = executor.submit(
            wait_until, lambda: cluster.run_json("top")["databases"][0].get("replica_reads_per_second"))
        while not rates.done():
            connection.execute("TABLE t")
            time.sleep(0.01)
        assert rates.result() > 0


def test_a_repeated_restart_spares_the_promoted_standby(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    cluster.run("db", "create", "shop", "--min-replicas", 1)
    wait_for_standby(cluster)
    send_request = make_request_sender(cluster)
    first_pid = cluster.get_database_status("shop")["pid"]
    assert send_request("POST", "/v1/databases/shop/restart", key="first") == 200
    wait_until(lambda: cluster.get_database_status("shop")["pid"] not in (first_pid, None))
    wait_for_standby(cluster)
    pid = cluster.get_database_status("shop")["pid"]
    assert send_request("POST", "/v1/databases/shop/restart", key="first") == 200
    assert cluster.get_database_status("shop")["pid"] == pid


def test_simultaneous_drains_keep_the_leader_and_two_nodes_in_each_zone(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9")
    names = [node["name"] for node in cluster.get_nodes("storage") if node["zone"] == "a"]
    send_request = make_request_sender(cluster)

    def set_draining(name, is_draining):
        return send_request("PATCH", f"/v1/nodes/{name}", {"is_draining": is_draining})

    with ThreadPoolExecutor(6) as executor:
        for _ in range(10):
            assert sorted(executor.map(set_draining, names, [True] * 3)) == [200, 409, 409]
            assert set(executor.map(set_draining, names, [False] * 3)) == {200}
            assert set(executor.map(set_draining, ["agent-1"] * 6, [True, False] * 3)) == {200}


@contextlib.contextmanager
def run_second_agent(cluster, directory):
    """Runs another `agent-1`, and yields once the controller has refused it."""
    config = tomllib.loads((cluster.data_directory / "nodes/agent-1/config.toml").read_text())
    ports = PortBlock()
    command = [BIN_DIRECTORY / "tusker-agent", "--name=agent-1", "--zone=a", f"--data-dir={directory}",
               f"--listen=127.0.0.1:{ports.first_port}", f"--cluster-key-file={config['cluster-key-file']}",
               *(f"--controller={address}" for address in config["controller"])]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as agent:
        try:
            log_path = cluster.data_directory / "nodes/controller-1/log"
            wait_until(lambda: "an agent of this name may be running" in log_path.read_text())
            yield f"127.0.0.1:{ports.first_port}"
        finally:
            agent.kill()
            ports.release()


def test_a_second_agent_of_one_name_is_refused(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    with run_second_agent(cluster, tmp_path):
        pass
    assert list((tmp_path / "computes").iterdir()) == [] and query_value(url, "TABLE t") == 1


@pytest.mark.parametrize("is_disk_copied", [False, True], ids=["empty_disk", "copied_disk"])
def test_an_agent_that_takes_the_name_of_a_silent_one_fences_its_computes(start_cluster, tmp_path,
                                                                          is_disk_copied):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    if is_disk_copied:
        cluster.signal_node("agent-1", signal.SIGSTOP)
        subprocess.run(["cp", "-aT", cluster.data_directory / "nodes/agent-1/data", tmp_path])
        cluster.signal_node("agent-1", signal.SIGCONT)
    first_status = cluster.get_database_status("shop")
    agent_pid = cluster.get_node("agent-1")["pid"]
    log_path = cluster.data_directory / "nodes/controller-1/log"

    def find_successor():
        status = cluster.get_database_status("shop")
        is_new = status["pid"] != first_status["pid"] and status["generation"] > first_status["generation"]
        return status["state"] == "ready" and is_new and status

    with contextlib.ExitStack() as stack, run_second_agent(cluster, tmp_path):
        os.kill(agent_pid, signal.SIGSTOP)
        try:
            status = wait_until(find_successor, 60)
        finally:
            os.kill(agent_pid, signal.SIGCONT)
        stack.callback(os.kill, status["pid"], signal.SIGKILL)  # It outlives the second agent.
        run_psql(url, "INSERT INTO t VALUES (2)")
        refusal_count = log_path.read_text().count("cannot register agent-1")
        wait_until(lambda: log_path.read_text().count("cannot register agent-1") > refusal_count + 2)
        assert query_value(url, "SELECT count(*) FROM t") == 2
        assert cluster.get_database_status("shop")["pid"] == status["pid"]


@pytest.mark.parametrize("restarts_controller", [False, True], ids=["same_leader", "next_leader"])
def test_a_database_without_storage_nodes_gets_its_generation_after_a_takeover(start_cluster, tmp_path,
                                                                               restarts_controller):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    first_status = cluster.get_database_status("shop")
    storage_names = first_status["storage_nodes"]
    agent_pid = cluster.get_node("agent-1")["pid"]
    stop_nodes(cluster, "controller-1", *storage_names)
    start_nodes(cluster, "controller-1")
    with contextlib.ExitStack() as stack, run_second_agent(cluster, tmp_path) as address:
        os.kill(agent_pid, signal.SIGSTOP)
        stack.callback(os.kill, agent_pid, signal.SIGCONT)
        wait_until(lambda: address in json.dumps(call_api(cluster, "GET", "/v1/nodes")))
        if restarts_controller:
            stop_nodes(cluster, "controller-1")
            start_nodes(cluster, "controller-1")
        start_nodes(cluster, *storage_names)
        status = wait_until(lambda: (status := cluster.get_database_status("shop"))["state"] == "ready"
                            and status["generation"] > first_status["generation"] and status, 60)
        stack.callback(os.kill, status["pid"], signal.SIGKILL)  # It outlives the second agent.
        assert query_value(url, "TABLE t") == 1


def test_a_clone_has_its_own_resize_history(cluster, database_name):
    def list_sizes(name):
        return [event["new_units"] for event in cluster.run_json("db", "history", name)["history"]]

    def restart_compute(name):
        pid = cluster.get_database_status(name)["pid"]
        cluster.run("db", "restart", name)
        wait_until(lambda: (status := cluster.get_database_status(name))["state"] == "ready"
                   and status["pid"] != pid)

    cluster.resize_database(database_name, 7, 7)
    cluster.resize_database(database_name, 1, 1)
    url = cluster.run("db", "url", database_name).stdout.strip()
    run_psql(url, "CREATE TABLE t (id int)")
    restart_compute(database_name)
    wait_until(lambda: 7 in list_sizes(database_name))  # So the volume has it.
    name = cluster.make_database_name()
    cluster.run("db", "clone", database_name, name, "--archive-retention", 0)
    cluster.resize_database(name, 3, 3)
    assert 7 not in list_sizes(name)
    run_psql(cluster.run("db", "url", name).stdout.strip(), "INSERT INTO t VALUES (1)")
    restart_compute(name)
    wait_until(lambda: 3 in list_sizes(name))
    assert 7 not in list_sizes(name)
    cluster.drop_database(name)


def test_a_deposed_leader_does_not_answer_from_its_old_records(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    cluster.create_database("shop")
    leader = find_leader(cluster)
    [successor] = [node for node in cluster.get_nodes("controller") if node["name"] != leader["name"]]
    token = (cluster.data_directory / "token").read_text().strip()
    with contextlib.closing(http.client.HTTPConnection(leader["address"], timeout=60)) as api:
        os.kill(leader["pid"], signal.SIGSTOP)
        try:
            wait_until(lambda: read_metric(successor, "tusker_controller_is_leader"))
            api.request("GET", "/v1/databases", headers={"Authorization": f"Bearer {token}"})
        finally:
            os.kill(leader["pid"], signal.SIGCONT)
        assert api.getresponse().status == 503
