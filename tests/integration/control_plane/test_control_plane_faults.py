"""Failover, and faults of controllers and etcd members in the middle of operations."""

import contextlib
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (
    ETCD_NAMES,
    create_with_row,
    find_leader,
    get_other_host,
    list_databases,
    list_page_files,
    query_value,
    read_metric,
    signal_all,
    start_nodes,
    stop_nodes,
)
from fault_support import LINK_PAUSE_RECORD, FaultShim, proxy_compute_links

from support.cluster import wait_until


@contextlib.contextmanager
def keep_committing(url):
    """Inserts rows from one open session and from new ones, and fails on any error or lost row."""
    is_stopping = threading.Event()

    def insert_until_stopped():
        row_count = 1
        with psycopg.connect(url, autocommit=True) as connection:
            while not is_stopping.wait(0.02):
                connection.execute("INSERT INTO t VALUES (%s)", [row_count + 1])
                row_count += 1
                assert query_value(url, "SELECT count(*) FROM t") == row_count

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(insert_until_stopped)
        try:
            yield
        finally:
            is_stopping.set()
        future.result()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_one_controller_or_etcd_member_is_not_noticed(start_cluster, signal_number):
    cluster = start_cluster("--gateways", "1", "--controllers", "2", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    cluster.create_database("b")
    with keep_committing(url):
        for index, name in enumerate((find_leader(cluster)["name"], *ETCD_NAMES)):
            pid = cluster.get_node(name)["pid"]
            signal_all([pid], signal_number)
            assert query_value(cluster.create_database(f"d{index}"), "SELECT 1") == 1
            if signal_number == signal.SIGSTOP:
                signal_all([pid], signal.SIGCONT)
            cluster.run("up")
    assert {database["generation"] for database in list_databases(cluster).values()} == {1}


def test_database_resizes_while_the_control_plane_is_down(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("db", "schedule", "a", "--at", "+19s", "--units", 8, "--for", "1h")
    with keep_committing(url):
        stop_nodes(cluster, "controller-1", *ETCD_NAMES)
        wait_until(lambda: query_value(url, "SELECT units FROM tusker_status") >= 8)


def test_interrupted_creation_is_purged_and_frees_its_name(start_cluster):
    cluster = start_cluster("--gateways", "1")
    storage_nodes = cluster.get_nodes("storage")
    paused_pids = [node["pid"] for node in storage_nodes[:3]]
    signal_all(paused_pids, signal.SIGSTOP)
    with subprocess.Popen(cluster.make_command("db", "create", "a")) as create:
        wait_until(lambda: list_databases(cluster, "creating"))
        create.kill()
    stop_nodes(cluster, "controller-1")
    signal_all(paused_pids, signal.SIGCONT)
    cluster.run("up")
    url = create_with_row(cluster, "a")
    wait_until(lambda: all(read_metric(node, "tusker_storage_volumes") == 1 for node in storage_nodes))
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_sessions_survive_a_controller_that_dies_during_a_move(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    with (
        proxy_compute_links(cluster, "a", FaultShim(tmp_path)) as proxy,
        psycopg.connect(url, autocommit=True) as connection,
    ):
        connection.execute("SET application_name = 'kept'; SELECT pg_advisory_lock(7)")
        status = cluster.get_database_status("a")
        move_command = cluster.make_command("db", "move", "a", "--host", get_other_host(cluster, "a"))
        log_path = cluster.data_directory / "nodes/controller-1/log"
        # Without etcd, the controller stops between the handover and storing the new host.
        etcd_pids = [node["pid"] for node in cluster.get_nodes("etcd")]

        def kill_etcd_at_pause(data):
            if LINK_PAUSE_RECORD in data:
                proxy.on_reply = None
                signal_all(etcd_pids)

        proxy.on_reply = kill_etcd_at_pause
        with subprocess.Popen(move_command) as move:
            wait_until(lambda: "moves from" in log_path.read_text())
            stop_nodes(cluster, "controller-1")
            move.kill()
        assert connection.execute("SHOW application_name").fetchone() == ("kept",)
        assert connection.execute("SELECT pg_advisory_unlock(7)").fetchone() == (True,)
        cluster.run("up")
        assert cluster.get_database_status("a")["host"] == status["host"]
        connection.execute("INSERT INTO t VALUES (2)")


def test_purge_and_drain_resume_under_another_controller(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    urls = [create_with_row(cluster, name) for name in "abc"]
    stop_nodes(cluster, "storage-6")
    cluster.drop_database("c")
    stop_nodes(cluster, find_leader(cluster)["name"])
    cluster.run("up", "--storage-nodes", 7)
    wait_until(lambda: read_metric(cluster.get_node("storage-6"), "tusker_storage_volumes") == 2)

    leader = find_leader(cluster)
    with keep_committing(urls[0]):
        with subprocess.Popen(cluster.make_command("node", "drain", "storage-1")) as drain:
            wait_until(lambda: cluster.get_node("storage-1").get("is_draining"))
            stop_nodes(cluster, leader["name"])
            assert drain.wait() == 0
    cluster.run("node", "remove", "storage-1")
    assert cluster.run_json("db", "verify", "a")["differing_page_count"] == 0


def test_a_drain_back_to_the_first_members_waits_for_the_copy(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "a")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE padding AS SELECT repeat(md5(n::text), 30) "
                           "FROM generate_series(1, 4000) n")
    cluster.run("up", "--storage-nodes", 7)
    cluster.run("node", "drain", "storage-1")
    returning_node = cluster.get_node("storage-1")
    wait_until(lambda: read_metric(returning_node, "tusker_storage_volumes") == 0)
    cluster.run("node", "undrain", "storage-1")
    # The new, empty copy on storage-1 reports the first members, which are also the requested ones.
    cluster.run("node", "drain", "storage-7")
    assert read_metric(returning_node, "tusker_storage_trusted_volumes") == 1


def test_replacement_survives_a_dead_newcomer_and_frees_the_old_copy(start_cluster):
    flags = ("controller:--replace-after-seconds=2", "controller:--inventory-seconds=1")
    cluster = start_cluster("--gateways", "1", "--node-flag", *flags)
    url = create_with_row(cluster, "a")
    cluster.run("up", "--storage-nodes", 10)
    controller = cluster.get_node("controller-1")
    # While the writer is paused, the change to storage-10, the first spare by name, cannot finish.
    # Its agent is paused too, or it would replace the writer.
    paused_pids = [cluster.get_node("agent-1")["pid"], cluster.get_database_status("a")["pid"]]
    signal_all(paused_pids, signal.SIGSTOP)
    stop_nodes(cluster, "storage-1")
    wait_until(lambda: read_metric(controller, "tusker_controller_membership_changes") == 1)
    stop_nodes(cluster, "storage-10")
    signal_all(paused_pids, signal.SIGCONT)
    wait_until(lambda: "storage-7" in cluster.get_database_status("a")["storage_nodes"])

    start_nodes(cluster, "storage-1")
    wait_until(lambda: read_metric(cluster.get_node("storage-1"), "tusker_storage_volumes") == 0)
    assert not list_page_files(cluster, "storage-1")
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2


def test_databases_fail_over_and_their_old_writers_are_fenced(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "3")
    urls = {f"d{index}": create_with_row(cluster, f"d{index}") for index in range(12)}
    old = {name: status for name, status in list_databases(cluster).items() if status["host"] == "agent-2"}
    connections = {name: psycopg.connect(urls[name], autocommit=True) for name in old}
    old_pids = [status["pid"] for status in old.values()]
    # A paused agent would find the removals in its socket, and end the old writers before any fencing.
    cluster.signal_node("agent-2")
    signal_all(old_pids, signal.SIGSTOP)
    for connection in connections.values():
        connection.pgconn.send_query(b"INSERT INTO t VALUES (100)")
    for name in old:
        assert connections[name].pgconn.get_result().error_field(ord("C")) == b"08007"
        assert query_value(urls[name], "INSERT INTO t VALUES (2) RETURNING id") == 2
        assert query_value(urls[name], "SELECT max(id) FROM t") == 2
    assert {status["host"] for status in list_databases(cluster).values()} == {"agent-1", "agent-3"}

    # The host comes back while no controller can tell it that its assignments are old.
    stop_nodes(cluster, "controller-1")
    connections = {name: psycopg.connect(urls[name], autocommit=True) for name in old}
    signal_all(old_pids, signal.SIGCONT)
    start_nodes(cluster, "agent-2")
    logs = list(cluster.data_directory.glob("nodes/agent-2/data/computes/*/log"))
    assert len(logs) == len(old) > 0
    wait_until(lambda: all("supersedes" in log.read_text() for log in logs))
    time.sleep(2)  # Longer than the delay between the restarts of a compute that keeps exiting.
    assert all(log.read_text().count("supersedes") == 1 for log in logs)
    for connection in connections.values():
        connection.execute("INSERT INTO t VALUES (3)")
        assert connection.execute("SELECT id FROM t ORDER BY id").fetchall() == [(1,), (2,), (3,)]
        connection.close()


def test_computes_stay_while_only_their_agent_is_dead(start_cluster):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    status = cluster.get_database_status("a")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SELECT pg_sleep(1)")  # A heartbeat reports the compute's address.
        cluster.signal_node(status["host"])
        connection.execute("SELECT pg_sleep(4)")
        assert cluster.get_database_status("a")["generation"] == status["generation"]
    signal_all([status["pid"]])
    assert query_value(url, "SELECT count(*) FROM t") == 1
    assert cluster.get_database_status("a")["host"] != status["host"]


def test_first_agent_to_reach_a_new_leader_does_not_get_the_other_hosts_databases(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    urls = [create_with_row(cluster, name) for name in "ab"]
    first_pid, second_pid = (node["pid"] for node in cluster.get_nodes("agent"))
    connections = [psycopg.connect(url, autocommit=True) for url in urls]
    stop_nodes(cluster, "controller-1")
    signal_all([first_pid, second_pid], signal.SIGSTOP)
    start_nodes(cluster, "controller-1")
    controller = find_leader(cluster)
    time.sleep(3)  # Past the heartbeat timeout.
    signal_all([first_pid], signal.SIGCONT)
    wait_until(lambda: read_metric(controller, 'tusker_node_up{node="agent-1",zone="a"}'))
    time.sleep(0.5)
    signal_all([second_pid], signal.SIGCONT)
    cluster.run("up")
    assert read_metric(controller, "tusker_controller_failovers_total") == 0
    for connection in connections:
        connection.execute("INSERT INTO t VALUES (2)")
        connection.close()


def test_copies_move_to_new_storage_nodes_and_then_stay(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--rebalance-after-seconds=2")
    urls = [create_with_row(cluster, f"d{index}") for index in range(20)]

    def list_copy_counts():
        return [node["database_count"] for node in cluster.get_nodes("storage")]

    with keep_committing(urls[0]):
        cluster.run("up", "--storage-nodes", 12)
        wait_until(lambda: min(list_copy_counts()) >= 5, timeout_seconds=90)
        wait_until(lambda: list_copy_counts() == (time.sleep(3) or list_copy_counts()), timeout_seconds=90)
    assert len({frozenset(status["storage_nodes"]) for status in list_databases(cluster).values()}) > 10
    assert [query_value(url, "SELECT min(id) FROM t") for url in urls] == [1] * 20
    assert cluster.run_json("db", "verify", "d0")["differing_page_count"] == 0
