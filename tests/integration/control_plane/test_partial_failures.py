"""Failures that leave a process or a host partly working."""

import contextlib
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (
    ETCD_NAMES,
    call_api,
    create_with_row,
    find_leader,
    get_other_host,
    list_databases,
    make_api_caller,
    query_value,
    read_metric,
    signal_all,
    start_nodes,
    stop_nodes,
)
from fault_support import FaultShim, Proxy

from support.cluster import BIN_DIRECTORY, wait_until
from support.ports import PortBlock


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


@pytest.fixture
def shim(tmp_path):
    return FaultShim(tmp_path)


@pytest.fixture
def spare_port():
    ports = PortBlock()
    yield ports.first_port
    ports.release()


@contextlib.contextmanager
def break_computes_directory(cluster, host):
    """Permissions would not stop root."""
    directory = cluster.data_directory / f"nodes/{host}/data/computes"
    hidden_directory = directory.rename(directory.with_name("hidden"))
    directory.touch()
    yield
    directory.unlink()
    hidden_directory.rename(directory)


@contextlib.contextmanager
def run_extra_node(cluster, template_name, *flags, environment=None):
    program = BIN_DIRECTORY / f"tusker-{template_name.partition('-')[0]}"
    config_path = cluster.data_directory / f"nodes/{template_name}/config.toml"
    with subprocess.Popen([program, "--config", config_path, *flags], env=environment) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_move_to_a_host_that_cannot_write_fails_and_keeps_the_sessions(two_hosts):
    with psycopg.connect(create_with_row(two_hosts, "a"), autocommit=True) as connection:
        connection.execute("SELECT pg_advisory_lock(7)")
        status, destination = two_hosts.get_database_status("a"), get_other_host(two_hosts, "a")
        with break_computes_directory(two_hosts, destination):
            result = two_hosts.run("db", "move", "a", "--host", destination, check=False)
        assert result.returncode == 1 and "Not a directory" in result.stderr
        assert two_hosts.get_database_status("a")["pid"] == status["pid"]

        # The preparation does not notice this, so the move has to be undone.
        obstacle = two_hosts.data_directory / f"nodes/{destination}/data/computes/{status['id']}"
        obstacle.touch()
        assert two_hosts.run("db", "move", "a", "--host", destination, check=False).returncode == 1
        connection.execute("INSERT INTO t VALUES (2)")
        obstacle.unlink()
        two_hosts.run("db", "move", "a", "--host", destination)
        assert connection.execute("SELECT pg_advisory_unlock(7)").fetchone() == (True,)


def test_create_and_failover_pass_over_a_host_that_cannot_write(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "4")
    urls = [create_with_row(cluster, name) for name in "ab"]
    with break_computes_directory(cluster, "agent-3"), break_computes_directory(cluster, "agent-4"):
        stop_nodes(cluster, "agent-2")
        urls.append(create_with_row(cluster, "c"))
        assert [query_value(url, "SELECT id FROM t") for url in urls] == [1, 1, 1]
        assert {status["host"] for status in list_databases(cluster).values()} == {"agent-1"}


def test_the_only_host_applies_an_assignment_once_it_can(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with break_computes_directory(cluster, "agent-1"):
        url = call_api(cluster, "POST", "/v1/databases", {"name": "a"})["url"]
        assert "cannot store the assignment" in cluster.get_database_status("a")["waiting_for"]
        wait_until(lambda: cluster.get_node("agent-1")["faulty_database_count"] == 1)
    assert query_value(url, "SELECT 1") == 1


def test_a_hung_compute_is_replaced_and_can_be_moved(two_hosts):
    url = create_with_row(two_hosts, "a")
    with psycopg.connect(url) as connection:
        two_hosts.signal_compute("a", signal.SIGSTOP)
        with pytest.raises(psycopg.OperationalError, match="compute process ended"):
            connection.execute("SELECT pg_sleep(1)")
        connection.rollback()
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
    log = (two_hosts.data_directory / "nodes/agent-1/log").read_text()
    assert any("database a" in line and "ended with signal 9" in line for line in log.splitlines())
    two_hosts.signal_compute("a", signal.SIGSTOP)
    two_hosts.run("db", "move", "a", "--host", "agent-2")
    assert query_value(url, "SELECT count(*) FROM t") == 2


def test_a_host_that_loses_only_storage_fails_over(two_hosts, shim):
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(node["address"])) for node in two_hosts.get_nodes("storage")]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(two_hosts, "agent-2")
        url = create_with_row(two_hosts, "a")
        two_hosts.run("db", "move", "a", "--host", "agent-2")
        with psycopg.connect(url, autocommit=True) as connection:
            for proxy in proxies:
                proxy.is_open.clear()
            with pytest.raises(psycopg.OperationalError, match="compute process ended"):
                connection.execute("INSERT INTO t VALUES (2)")
        assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
        assert two_hosts.get_database_status("a")["host"] == "agent-1"
        result = two_hosts.run("db", "move", "a", "--host", "agent-2", check=False)
        assert result.returncode == 1 and "storage nodes" in result.stderr


def test_a_lost_quorum_causes_no_failover(two_hosts):
    pids = [node["pid"] for node in two_hosts.get_nodes("storage")[:3]]
    with psycopg.connect(create_with_row(two_hosts, "a"), autocommit=True) as connection:
        with ThreadPoolExecutor(1) as pool:
            signal_all(pids, signal.SIGSTOP)
            insert = pool.submit(connection.execute, "INSERT INTO t VALUES (2)")
            time.sleep(6)
            assert two_hosts.get_node("agent-1")["faulty_database_count"] == 1
            signal_all(pids, signal.SIGCONT)
            insert.result()
        connection.execute("SELECT pg_sleep(3)")
    assert two_hosts.get_database_status("a")["generation"] == 1


def test_a_move_waits_for_a_paused_gateway(two_hosts):
    with psycopg.connect(create_with_row(two_hosts, "a"), autocommit=True) as connection:
        pids = [two_hosts.get_node("gateway-1")["pid"]]
        signal_all(pids, signal.SIGSTOP)
        command = two_hosts.make_command("db", "move", "a", "--host", "agent-2")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
            message = move.stderr.readline()
            signal_all(pids, signal.SIGCONT)
            assert move.wait() == 0 and "gateway" in message
        assert connection.execute("SELECT id FROM t").fetchone() == (1,)


def test_a_slow_resolver_does_not_delay_commits(start_cluster, shim):
    cluster = start_cluster("--gateways", "1")
    port = cluster.get_node("storage-1")["address"].rpartition(":")[2]
    # Nothing listens at the first address.
    with socket.socket() as refusing_socket:
        refusing_socket.bind(("127.0.0.2", int(port)))
        shim.set_fault("host-storage.test", "0 127.0.0.2 127.0.0.1")
        for name in ("controller-1", "agent-1", *(node["name"] for node in cluster.get_nodes("storage"))):
            shim.restart_node(cluster, name)
        cluster.run("node", "remove", "storage-1")
        added = cluster.run_json("node", "add", "storage-1", f"--address=storage.test:{port}", "--zone=a")
        assert added == {"state": "up"}
        with psycopg.connect(create_with_row(cluster, "a"), autocommit=True) as connection:
            shim.set_fault("host-storage.test", "3600 127.0.0.1")
            stop_nodes(cluster, "storage-1")
            for _ in range(30):
                connection.execute("UPDATE t SET id = id + 1; SELECT pg_sleep(0.1)")
            assert connection.execute("SELECT id FROM t").fetchone() == (31,)


def test_an_agent_under_debians_own_host_name_is_reachable(start_cluster, shim, tmp_path, spare_port):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    # Other machines resolve the name to another address than the host itself does.
    shim.set_fault("host-host.test", "0 127.0.0.1")
    shim.restart_node(cluster, "controller-1")
    shim.restart_node(cluster, "gateway-1")
    (tmp_path / "host").mkdir()
    host_shim = FaultShim(tmp_path / "host")

    def get_state():
        nodes = call_api(cluster, "GET", "/v1/nodes")["nodes"]
        return next((node["state"] for node in nodes if node["name"] == "extra"), None)

    flags = ["--name=extra", f"--listen=host.test:{spare_port}", f"--data-dir={tmp_path}/data"]
    flags.append(f"--metrics-listen=127.0.0.1:{spare_port + 1}")
    for own_address, expected_state in (("127.0.0.3", "unreachable"), ("127.0.1.1", "up")):
        host_shim.set_fault("host-host.test", f"0 {own_address}")
        with run_extra_node(cluster, "agent-2", *flags, environment=host_shim.get_environment()):
            wait_until(lambda: get_state() == "up")
            time.sleep(6)  # Longer than it takes to count as unreachable.
            assert get_state() == expected_state


def test_only_one_of_two_controllers_with_one_name_leads(start_cluster, spare_port):
    cluster = start_cluster("--gateways", "1")
    names = ("listen", "api-listen", "metrics-listen")
    flags = [f"--{name}=127.0.0.1:{spare_port + index}" for index, name in enumerate(names)]
    controllers = [cluster.get_node("controller-1"), {"metrics_address": f"127.0.0.1:{spare_port + 2}"}]
    with run_extra_node(cluster, "controller-1", *flags):
        time.sleep(3)
        for _ in range(20):
            assert sum(read_metric(node, "tusker_controller_is_leader") for node in controllers) == 1
            time.sleep(0.1)


def test_a_host_whose_assignments_exceed_one_message_registers(start_cluster):
    cluster = start_cluster("--gateways", "1")
    schedule = {"start_time": "2100-01-01T00:00:00Z", "end_time": "2100-01-02T00:00:00Z", "units": 1}
    schedule["prewarm_sql"] = "SELECT 1 --".ljust(256 * 1024, "x")
    call_leader = make_api_caller(cluster)

    def create_with_schedule(index):
        call_leader("POST", "/v1/databases", {"name": f"d{index}"})
        wait_until(lambda: call_leader("GET", f"/v1/databases/d{index}")["state"] == "ready")
        call_leader("POST", f"/v1/databases/d{index}/schedules", schedule)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(create_with_schedule, range(260)))
    expected_pids = {name: status["pid"] for name, status in list_databases(cluster).items()}
    stop_nodes(cluster, "controller-1")
    cluster.run("up")
    create_with_row(cluster, "last")
    pids = {name: status["pid"] for name, status in list_databases(cluster).items() if name != "last"}
    assert pids == expected_pids and len(pids) == 260


def test_a_drained_host_has_reported_its_usage(two_hosts):
    url = two_hosts.create_database("a", min_units=32)
    unit_seconds = query_value(url, "SELECT unit_seconds + 2 * units FROM tusker_status")
    time.sleep(2)
    two_hosts.run("node", "drain", "agent-1")
    stop_nodes(two_hosts, "agent-1")
    (usage,) = two_hosts.run_json("usage", "--from", "-1h")["usage"]
    assert usage["unit_seconds"] >= 0.9 * unit_seconds > 50


def test_a_full_etcd_is_named_and_its_space_is_reclaimed(start_cluster, monkeypatch):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    command = ["etcdctl", "--endpoints", f"https://{cluster.get_node('etcd-1')['address']}"]
    command += ["--cacert=etcd.crt", "--cert=etcd.crt", "--key=etcd.key"]

    def run_etcdctl(*arguments, value=None):
        return subprocess.run([*command, *arguments], cwd=cluster.data_directory, input=value).returncode == 0

    assert all(run_etcdctl("put", f"filler{index}", value=b"x" * 2**20) for index in range(8))
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 * 2**20))
    stop_nodes(cluster, *ETCD_NAMES)
    start_nodes(cluster, *ETCD_NAMES)
    result = cluster.run("db", "create", "b", check=False)
    assert result.returncode == 1 and "etcd is out of space" in result.stderr
    assert query_value(url, "TABLE t") == 1

    # A move that cannot be stored does not interrupt the compute.
    compute_pid = cluster.get_database_status("a")["pid"]
    result = cluster.run("db", "move", "a", "--host", get_other_host(cluster, "a"), check=False)
    assert result.returncode == 1 and "etcd is out of space" in result.stderr
    assert query_value(url, "TABLE t") == 1
    assert cluster.get_database_status("a")["pid"] == compute_pid

    stop_nodes(cluster, "controller-1")
    assert run_etcdctl("del", "--prefix", "filler")
    cluster.run("up")
    create_with_row(cluster, "b")


def test_a_database_that_fails_with_the_leader_keeps_its_size(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--controllers", "2")
    url = create_with_row(cluster, "a")
    cluster.resize_database("a", 16, 64)
    time.sleep(3)  # The standby connects to the agent, and then asks it for its computes.
    cluster.resize_database("a", 1, 64, wait=False)
    pids = [find_leader(cluster)["pid"], cluster.get_node("agent-1")["pid"]]
    signal_all([*pids, cluster.get_database_status("a")["pid"]], signal.SIGSTOP)
    wait_until(lambda: list_databases(cluster).get("a", {}).get("host") == "agent-2")
    assert query_value(url, "TABLE t") == 1
    assert "with 16 units" in cluster.run("db", "logs", "a").stdout
