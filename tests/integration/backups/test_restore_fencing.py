"""A database that is restored in place starts only once the replaced one can no longer commit."""

import signal
import subprocess

import psycopg
import pytest
from control_plane_support import create_with_row, find_leader, query_value, signal_all
from test_application_gateway import ApplicationGateway
from test_archive import IDS_SQL, get_time, read_restored
from test_restore_in_place import make_arguments

from support.clients import run_psql
from support.cluster import wait_until


def start_with_spare_storage(start_cluster, tmp_path):
    """Returns the cluster, the URL, a restorable time, and the pids of 3 of the volume's storage nodes."""
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path, "--compute-hosts", "2",
                            "--controllers", "2", "--storage-nodes", "9")
    url = create_with_row(cluster, "source")
    moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (2)")
    assert read_restored(cluster, "now") == [1, 2]
    members = map(cluster.get_node, cluster.get_database_status("source")["storage_nodes"])
    return cluster, url, moment, list({node["zone"]: node["pid"] for node in members}.values())


def wait_for_storage_loss(cluster):
    wait_until(lambda: sum("trusted_volume_count" in node for node in cluster.get_nodes("storage")) == 6)


def test_the_restored_database_starts_only_after_the_fence(start_cluster, tmp_path, tmp_path_factory):
    cluster, url, moment, storage_pids = start_with_spare_storage(start_cluster, tmp_path)
    gateway = ApplicationGateway(cluster, tmp_path_factory.mktemp("gateway") / "urls")
    with gateway.serve(url) as gateway_url, psycopg.connect(gateway_url, autocommit=True) as old_session:
        old_id, old_host = map(cluster.get_database_status("source").get, ("id", "host"))
        cluster.signal_node(old_host)
        signal_all(storage_pids, signal.SIGSTOP)
        try:
            wait_for_storage_loss(cluster)
            with subprocess.Popen(cluster.make_command(*make_arguments(moment))) as process:
                wait_until(lambda: cluster.get_database_status("source")["id"] != old_id, 60)
                process.kill()
            cluster.signal_node(find_leader(cluster)["name"])
            wait_until(lambda: cluster.get_database_status("source")["host"] != old_host)
            with pytest.raises(psycopg.OperationalError):
                psycopg.connect(url, autocommit=True, connect_timeout=4).execute("INSERT INTO t VALUES (3)")
            assert f"source.{old_id} is not fenced" in cluster.get_database_status("source")["waiting_for"]
        finally:
            signal_all(storage_pids, signal.SIGCONT)
        wait_until(lambda: cluster.get_database_status("source")["state"] == "ready", 60)
        run_psql(url, "INSERT INTO t VALUES (4)")
        with pytest.raises(psycopg.OperationalError):
            old_session.execute("INSERT INTO t VALUES (5)")
    assert query_value(url, IDS_SQL) == [1, 4]


@pytest.mark.parametrize("is_host_lost", [False, True])
def test_a_database_without_a_quorum_is_restored(start_cluster, tmp_path, is_host_lost):
    cluster, url, moment, storage_pids = start_with_spare_storage(start_cluster, tmp_path)
    status = cluster.get_database_status("source")
    if is_host_lost:
        signal_all([cluster.get_node(status["host"])["pid"], status["pid"]])
    signal_all(storage_pids)
    wait_for_storage_loss(cluster)
    with subprocess.Popen(cluster.make_command(*make_arguments(moment))) as process:
        if is_host_lost:
            wait_until(lambda: "node remove" in cluster.get_database_status("source")["waiting_for"], 60)
            wait_until(lambda: cluster.run("node", "remove", status["host"], check=False).returncode == 0)
        assert process.wait() == 0
    run_psql(url, "INSERT INTO t VALUES (3)")
    assert query_value(url, IDS_SQL) == [1, 3]
