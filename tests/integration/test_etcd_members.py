"""A controller uses no etcd member that was restored apart from the others."""

import contextlib
import shutil
import signal

from control_plane_support import list_databases, read_metric, start_nodes, stop_nodes
from test_fleet_restore import restore_snapshot, save_snapshot

from support.cluster import wait_until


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
    wait_until(lambda: read_metric(controller, "tusker_controller_is_leader") == 1)
    assert list(list_databases(cluster)) == ["shop"]
