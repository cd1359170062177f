"""A database that another host could run does not stay down, and a recovery that is blocked says why."""

import re
import signal
import subprocess
from pathlib import Path

import psycopg
import pytest
from control_plane_support import create_with_row, query_value, start_nodes, stop_nodes
from test_fleet_reports import cut_off_node, list_addresses, make_request_sender, wait_for_standby
from test_fleet_restore import STORAGE_NAMES

from support.cluster import wait_until
from support.ports import PortBlock, is_port_free


def test_a_standby_that_cannot_store_its_promotion_is_replaced(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "3")
    url = create_with_row(cluster, "shop")
    cluster.run("db", "resize", "shop", "--min-replicas", 1)
    wait_for_standby(cluster)
    status = cluster.get_database_status("shop")
    standby_host = status["replicas"][0]["host"]
    config_path = cluster.data_directory / f"nodes/{standby_host}/data/computes/{status['id']}/config"
    config_path.unlink()
    config_path.mkdir()  # No file can be renamed onto it.
    cluster.signal_compute("shop")
    wait_until(lambda: (current := cluster.get_database_status("shop"))["state"] == "ready"
               and current["pid"] != status["pid"])
    assert query_value(url, "TABLE t") == 1


def test_a_host_that_reaches_too_few_restarted_nodes_loses_the_database(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "shop")
    host = cluster.get_database_status("shop")["host"]
    addresses = list_addresses(cluster, "storage")[:2]
    stop_nodes(cluster, *STORAGE_NAMES)
    with cut_off_node(cluster, host, addresses, tmp_path) as cut_links:
        cut_links()
        start_nodes(cluster, *STORAGE_NAMES)
        wait_until(lambda: cluster.get_database_status("shop")["state"] == "ready", 60)
        assert cluster.get_database_status("shop")["host"] != host and query_value(url, "TABLE t") == 1


def test_a_rebuild_says_that_its_survivors_have_restarted(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    create_with_row(cluster, "shop")
    names = cluster.get_database_status("shop")["storage_nodes"]
    stop_nodes(cluster, "agent-1", *names)
    start_nodes(cluster, *names[::2], "agent-1")
    wait_until(lambda: str(cluster.get_database_status("shop")["copies"]).count("'down'") == 3)
    command = cluster.make_command("db", "rebuild", "shop", "--nodes-are-destroyed")
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as rebuild:
        try:
            wait_until(lambda: re.search("rebuilt.*restarted", str(cluster.get_database_status("shop"))))
            assert any("restarted" in line for line in rebuild.stderr)
        finally:
            rebuild.kill()


def test_a_rebuild_counts_the_nodes_that_are_up_at_its_request(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9")
    url = create_with_row(cluster, "shop")
    members = cluster.get_database_status("shop")["storage_nodes"]
    lost_names = {node["zone"]: node["name"] for node in cluster.get_nodes("storage")
                  if node["name"] in members}.values()
    wait_until(lambda: {copy["state"] for copy in cluster.get_database_status("shop")["copies"]}
               == {"current"})
    send_request = make_request_sender(cluster)
    stop_nodes(cluster, *lost_names)
    assert send_request("POST", "/v1/databases/shop/rebuild") == 200
    wait_until(lambda: cluster.get_database_status("shop")["state"] == "ready", 60)
    assert query_value(url, "TABLE t") == 1


@pytest.mark.parametrize("is_agent_paused", [False, True])
def test_a_rebuild_ends_the_reads_of_a_writer_beside_the_missing_nodes(
    start_cluster, tmp_path, is_agent_paused
):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9", "--compute-hosts", "2")
    url = create_with_row(cluster, "shop")
    status = cluster.get_database_status("shop")
    addresses = [cluster.get_node(name)["address"] for name in status["storage_nodes"]]
    for name in ("host", "controller"):
        (tmp_path / name).mkdir()
    with cut_off_node(cluster, "controller-1", addresses[1::2], tmp_path / "controller") as cut_controller, \
            cut_off_node(cluster, status["host"], addresses[::2], tmp_path / "host") as cut_host:
        cluster.run("db", "restart", "shop")
        with psycopg.connect(url, autocommit=True) as old_session:
            cut_controller()
            cut_host()
            wait_until(lambda: [node["state"] for node in cluster.get_nodes("storage")].count("down") == 3)
            assert old_session.execute("TABLE t").fetchall() == [(1,)]
            if is_agent_paused:
                cluster.signal_node(status["host"], signal.SIGSTOP)
            try:
                cluster.run("db", "rebuild", "shop", "--nodes-are-destroyed")
                assert query_value(url, "WITH d AS (DELETE FROM t RETURNING 1) SELECT count(*) FROM d") == 1
                assert old_session.execute("TABLE t").fetchall() == []
            finally:
                cluster.signal_node(status["host"], signal.SIGCONT)


def test_a_standby_holds_the_port_on_which_it_will_serve(start_cluster):
    ports = PortBlock()
    flag = f"agent:--compute-ports=[{ports.first_port},{ports.first_port + 20}]"
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--node-flag", flag)
    cluster.run("db", "create", "shop", "--min-replicas", 1)
    wait_for_standby(cluster)
    [standby] = cluster.get_database_status("shop")["replicas"]
    config = Path(Path(f"/proc/{standby['pid']}/cmdline").read_text().split("\0")[1]).read_bytes()
    [port] = [port for port in range(ports.first_port, ports.first_port + 21) if b":%d" % port in config]
    assert not is_port_free(port)
    cluster.run("db", "move", "shop", "--host", standby["host"])
    assert cluster.get_database_status("shop")["pid"] == standby["pid"]
