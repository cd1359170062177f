"""Restores of etcd that go wrong: of one member alone, beside stalled storage nodes, or across renames."""

import contextlib
import shutil
import signal
import time

import psycopg
import pytest
from control_plane_support import (
    list_databases,
    move_database,
    read_metric,
    signal_all,
    start_nodes,
    stop_nodes,
)
from fault_support import FaultShim, Proxy
from test_fleet_restore import describe_fleet, replace_etcd, restore_snapshot, save_snapshot

from support.cluster import wait_until


def test_a_member_that_is_slower_than_the_others_is_up(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    shim = FaultShim(tmp_path)
    with Proxy(cluster.get_node("etcd-3")["address"]) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(cluster, "controller-1")
        wait_until(lambda: cluster.get_node("etcd-3")["state"] == "up")
        reply_sizes = []
        proxy.on_reply = lambda data: (time.sleep(0.3), reply_sizes.append(len(data)))
        while len(reply_sizes) < 4:  # Each comparison reads the member once.
            assert cluster.get_node("etcd-3")["state"] == "up"


def test_a_member_that_was_restored_alone_is_not_used(start_cluster):
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("purged")
    save_snapshot(cluster)
    cluster.drop_database("purged")
    cluster.create_database("shop")
    member = cluster.get_node("etcd-1")
    stop_nodes(cluster, "controller-1", "etcd-1")
    shutil.rmtree(member["data_dir"])
    peer_url = f"https://127.0.0.1:{int(member['address'].split(':')[1]) + 1}"
    restore_snapshot(cluster, member, {"etcd-1": peer_url})
    start_nodes(cluster, "etcd-1", "controller-1")

    wait_until(lambda: cluster.get_node("etcd-1")["state"] == "diverged")
    controller = cluster.get_node("controller-1")
    assert read_metric(controller, "tusker_controller_diverged_etcd_members") == 1
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    assert list(list_databases(cluster)) == ["shop"]

    # The member is not used either when it is the only one that answers.
    with contextlib.ExitStack() as stack:
        cluster.signal_node("etcd-2", signal.SIGSTOP)
        stack.callback(cluster.signal_node, "etcd-2", signal.SIGCONT)
        wait_until(lambda: read_metric(controller, "tusker_controller_is_leader") == 0)
        stop_nodes(cluster, "controller-1")
        start_nodes(cluster, "controller-1")
        time.sleep(6)  # Enough for a comparison and an election.
        assert read_metric(controller, "tusker_controller_is_leader") == 0
    wait_until(lambda: read_metric(controller, "tusker_controller_is_leader") == 1)
    assert list(list_databases(cluster)) == ["shop"]


@pytest.mark.parametrize("change", ["creation", "move", "empty etcd"])
def test_a_restore_keeps_the_sessions_of_a_database_with_stalled_nodes(start_cluster, change):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    if change == "creation":
        save_snapshot(cluster)
    url = cluster.create_database("shop")
    if change == "move":
        save_snapshot(cluster)
        move_database(cluster, "shop")
    host = cluster.get_database_status("shop")["host"]
    with psycopg.connect(url, autocommit=True) as connection:
        pids = [node["pid"] for node in cluster.get_nodes("storage")[: 6 if change == "move" else 4]]
        signal_all(pids, signal.SIGSTOP)
        try:
            if change == "move":
                cluster.signal_node(host)  # The gateway then registers first.
            replace_etcd(cluster, restores_snapshot=change != "empty etcd")
            wait_until(lambda: "is_draining" in cluster.get_node("gateway-1"), 60)
            time.sleep(5)  # The routes become complete.
            if change == "creation":
                cluster.signal_node(host)
                wait_until(lambda: not cluster.get_node(host)["pid"])
            if change != "empty etcd":
                start_nodes(cluster, host)
                time.sleep(2)  # It registers.
        finally:
            signal_all(pids, signal.SIGCONT)
        wait_until(lambda: list_databases(cluster).get("shop", {}).get("host") == host)
        connection.execute("CREATE TABLE seat (id int)")


@pytest.mark.parametrize("swaps_names", [False, True])
def test_a_restore_from_before_a_name_changed_hands_closes_no_session(start_cluster, swaps_names):
    cluster = start_cluster("--gateways", "1")
    urls = [cluster.create_database(name) for name in ("shop", "staging")]
    save_snapshot(cluster)
    with contextlib.ExitStack() as stack:
        cluster.run("db", "rename", "shop", "old")
        if swaps_names:
            cluster.run("db", "rename", "staging", "shop")
            cluster.run("db", "rename", "old", "staging")
        else:
            cluster.create_database("shop")
        connections = [
            stack.enter_context(psycopg.connect(url, dbname=name, autocommit=True))
            for url, name in zip(urls, ["staging", "shop"] if swaps_names else ["old", "staging"])
        ]
        expected_fleet = describe_fleet(cluster)
        # The agent registers before the records are adopted.
        pids = [node["pid"] for node in cluster.get_nodes("storage")]
        signal_all(pids, signal.SIGSTOP)
        try:
            replace_etcd(cluster, restores_snapshot=True)
            wait_until(lambda: cluster.get_node("agent-1").get("has_unreported_usage"), 60)
        finally:
            signal_all(pids, signal.SIGCONT)
        wait_until(lambda: describe_fleet(cluster) == expected_fleet)
        for connection in connections:
            connection.execute("CREATE TABLE seat (id int)")
    assert "another controller has" not in (cluster.data_directory / "nodes/controller-1/log").read_text()
