"""What drop, recover, resize, usage and the restart of nodes promise the operator."""

import contextlib
import signal
import socket
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from control_plane_support import (
    ETCD_NAMES,
    create_with_row,
    list_databases,
    list_page_files,
    make_api_caller,
    query_value,
    signal_all,
    start_nodes,
    stop_nodes,
)
from fault_support import FaultShim, Proxy
from test_archive import list_ranges, read_restored
from test_fleet_restore import STORAGE_NAMES, replace_etcd, save_snapshot

from support.clients import run_psql
from support.cluster import wait_until
from support.ports import PortBlock


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def count_down_nodes(call_leader):
    return [node["state"] for node in call_leader("GET", "/v1/nodes")["nodes"]].count("down")


def try_connect(url):
    with contextlib.suppress(psycopg.OperationalError):
        return psycopg.connect(url)


@pytest.mark.parametrize("flags", [[], ["--purge", "--yes"]])
def test_a_drop_fences_a_compute_whose_agent_is_down(start_cluster, tmp_path, request, flags):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    ports = PortBlock()
    request.addfinalizer(ports.release)
    (tmp_path / "urls").write_text(url)
    (tmp_path / "urls").chmod(0o600)
    # The controller tells a gateway on an application's host nothing.
    gateway_flags = ["--listen", f"127.0.0.1:{ports.first_port}", "--database-urls-file", tmp_path / "urls"]
    with subprocess.Popen([cluster.bin_directory / "tusker-gateway", *gateway_flags]) as gateway:
        try:
            wait_until(lambda: is_listening(ports.first_port))
            with psycopg.connect(url, port=ports.first_port, autocommit=True) as connection:
                connection.execute("INSERT INTO t VALUES (2)")
                cluster.signal_node("agent-1")
                wait_until(lambda: cluster.get_node("agent-1")["state"] == "down")
                cluster.run("db", "drop", "shop", *flags)
                with pytest.raises(psycopg.OperationalError):
                    connection.execute("INSERT INTO t VALUES (3)")
                assert connection.closed
        finally:
            gateway.kill()
    if not flags:
        cluster.run("up")
        cluster.run("db", "undrop", "shop")
        assert query_value(url, "SELECT sum(id) FROM t") == 3


def test_a_purge_archives_the_last_commits_first(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    wait_until(lambda: list_ranges(cluster))
    run_psql(url, "INSERT INTO t VALUES (2)")
    cluster.drop_database("source")
    assert "no dropped database" in cluster.run("db", "undrop", "source", check=False).stderr
    assert cluster.run_json("db", "list")["databases"] == []
    assert read_restored(cluster, "latest") == [1, 2]
    wait_until(lambda: not list_page_files(cluster), 60)


def test_recover_resumes_a_live_writer_with_four_restarted_nodes(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    stop_nodes(cluster, "controller-1", *STORAGE_NAMES)
    start_nodes(cluster, *STORAGE_NAMES[:4], "controller-1")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_psql, url, "INSERT INTO t VALUES (2)")
        status = wait_until(lambda: list_databases(cluster, "stalled").get("shop"))
        assert "db recover" in status["waiting_for"]
        cluster.run("db", "recover", "shop", "--max-rollback-nodes", 1, "--accept-data-loss")
    assert query_value(url, "INSERT INTO t VALUES (3) RETURNING (SELECT min(id) FROM t)") == 1


def test_a_restarted_gateway_refuses_a_password_that_was_replaced_meanwhile(start_cluster):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "shop")
    routes_path = cluster.data_directory / "nodes/gateway-1/routes"
    wait_until(lambda: b"shop" in routes_path.read_bytes())
    stop_nodes(cluster, "gateway-1")
    url = cluster.run("db", "password", "shop").stdout.strip()
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "gateway-1")
    with pytest.raises(psycopg.OperationalError, match="password or name has changed"):
        psycopg.connect(old_url)
    cluster.run("up")
    assert query_value(url, "SELECT id FROM t") == 1


def test_a_gateway_that_is_cut_off_refuses_a_replaced_password(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "shop")
    config_path = cluster.data_directory / "nodes/gateway-1/config.toml"
    [address] = tomllib.loads(config_path.read_text())["controller"]
    shim = FaultShim(tmp_path)
    with Proxy(address) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "gateway-1")
        with psycopg.connect(old_url) as connection:
            proxy.is_open.clear()
            cluster.run("db", "password", "shop")
            wait_until(lambda: try_connect(old_url) is None)
            assert connection.execute("SELECT id FROM t").fetchone() == (1,)


def test_a_restored_backup_does_not_repeat_a_finished_rebuild(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    cluster.run("up", "--storage-nodes", 9)
    # A destroyed machine is silent, which delays the new leader's inventory.
    signal_all([cluster.get_node(f"storage-{number}")["pid"] for number in (1, 3, 5)], signal.SIGSTOP)
    newcomer_pids = [cluster.get_node(f"storage-{number}")["pid"] for number in (7, 8, 9)]
    call_leader = make_api_caller(cluster)
    wait_until(lambda: count_down_nodes(call_leader) == 3)
    call_leader("POST", "/v1/databases/shop/rebuild")
    signal_all(newcomer_pids, signal.SIGSTOP)
    save_snapshot(cluster)
    signal_all(newcomer_pids, signal.SIGCONT)
    generation = wait_until(lambda: list_databases(cluster).get("shop"), 90)["generation"]
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("INSERT INTO t VALUES (2)")
        replace_etcd(cluster, restores_snapshot=True)
        assert wait_until(lambda: list_databases(cluster).get("shop"), 90)["generation"] == generation
        connection.execute("INSERT INTO t VALUES (3)")


def test_a_rebuild_whose_new_nodes_fail_can_use_the_nodes_that_return(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "shop")
    run_psql(url, "CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 15000) n")
    cluster.run("up", "--storage-nodes", 9)
    lost_names = STORAGE_NAMES[::2]
    stop_nodes(cluster, *lost_names)
    call_leader = make_api_caller(cluster)
    wait_until(lambda: count_down_nodes(call_leader) == 3)
    newcomer_pids = [cluster.get_node(f"storage-{number}")["pid"] for number in (7, 8, 9)]
    call_leader("POST", "/v1/databases/shop/rebuild")
    signal_all(newcomer_pids)
    start_nodes(cluster, *lost_names)
    wait_until(lambda: all(cluster.get_node(name).get("stored_bytes") is not None for name in lost_names))
    cluster.run("db", "rebuild", "shop", "--nodes-are-destroyed")
    assert sorted(cluster.get_database_status("shop")["storage_nodes"]) == list(STORAGE_NAMES)
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING (SELECT count(*) FROM filler)") == 15000


def test_gateways_keep_their_indexes_when_etcd_is_lost(start_cluster):
    cluster = start_cluster("--gateways", "2")
    url = cluster.create_database("shop")

    def get_gateway_index():
        # The port of a gateway that was just killed can still take a connection.
        with wait_until(lambda: try_connect(url)) as connection:
            return connection.info.backend_pid >> 22

    # The gateway with the higher index is the first to register again.
    stop_nodes(cluster, "gateway-1")
    if get_gateway_index() == 0:
        start_nodes(cluster, "gateway-1")
        stop_nodes(cluster, "gateway-2")
    assert get_gateway_index() == 1
    replace_etcd(cluster, restores_snapshot=False)
    wait_until(lambda: any("is_draining" in node for node in cluster.get_nodes("gateway")))
    url = wait_until(lambda: cluster.run("db", "password", "shop", check=False).stdout.strip())
    assert get_gateway_index() == 1


def test_up_does_not_wait_for_a_purged_database_of_an_old_backup(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")  # So that the purge ends with its command.
    create_with_row(cluster, "shop")
    save_snapshot(cluster)
    cluster.drop_database("shop")
    replace_etcd(cluster, restores_snapshot=True)
    assert "purge it again" in cluster.run("up", timeout=60).stderr


def test_usage_follows_a_rename_and_survives_a_stop(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("before", 8, 8)
    cluster.run("db", "rename", "before", "after")
    time.sleep(4)  # The report at the rename has none of most of these seconds.
    cluster.run("down")
    start_nodes(cluster, *ETCD_NAMES, "controller-1", "agent-1")  # Without storage, no compute serves.

    def get_unit_seconds():
        result = cluster.run_json("usage", "after")
        return sum(row["unit_seconds"] for row in result["usage"])

    wait_until(lambda: get_unit_seconds() >= 8 * 3.5)


def test_a_minimum_size_does_not_take_the_units_of_a_schedule(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "8")
    for name in ("sale", "neighbor"):
        cluster.create_database(name)
    cluster.run("db", "schedule", "sale", "--at", "+1d", "--units", 7, "--for", "5m")
    for command in (["resize", "neighbor"], ["create", "other"]):
        assert '"sale" has a schedule' in cluster.run("db", *command, "--min-units", 4, check=False).stderr
    cluster.run("db", "resize", "neighbor", "--min-units", 3)


def test_one_spare_replaces_one_of_two_failed_nodes(start_cluster):
    flags = ("--storage-nodes", "9", "--node-flag", "controller:--replace-after-seconds=1")
    cluster = start_cluster("--gateways", "1", *flags)
    create_with_row(cluster, "shop")
    member_names = set(cluster.get_database_status("shop")["storage_nodes"])
    zone_nodes = [node for node in cluster.get_nodes("storage") if node["zone"] == "a"]
    for node in zone_nodes:
        if node["name"] in member_names:
            cluster.signal_node(node["name"], signal.SIGKILL)
    [spare_name] = {node["name"] for node in zone_nodes} - member_names
    wait_until(lambda: spare_name in cluster.get_database_status("shop")["storage_nodes"])


def test_another_spelling_of_a_zone_is_the_same_zone(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "7")
    address = cluster.get_node("storage-7")["address"]
    cluster.run("node", "remove", "storage-7")
    cluster.run("node", "add", "storage-7", "--address", address, "--zone", " A\r")
    cluster.run("up")  # It registers the node in zone a, which fails if the node has another.


def test_a_restart_does_not_undo_a_reset_of_the_initial_isolation_level(start_cluster):
    cluster = start_cluster("--gateways", "1")
    controller_pid = cluster.get_node("controller-1")["pid"]
    url = cluster.run("db", "create", "shop", "--isolation", "read-committed").stdout.strip()
    compute_pid = cluster.get_database_status("shop")["pid"]
    signal_all([controller_pid], signal.SIGSTOP)  # It would clear the setting within a second.
    run_psql(url, "ALTER DATABASE shop RESET default_transaction_isolation")
    signal_all([compute_pid])
    wait_until(lambda: not Path(f"/proc/{compute_pid}").exists())
    with wait_until(lambda: try_connect(url)) as connection:
        assert connection.execute("SHOW transaction_isolation").fetchone() == ("repeatable read",)
