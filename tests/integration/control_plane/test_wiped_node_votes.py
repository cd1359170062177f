"""A storage node with a new disk is no evidence against a revocation or a change of password."""

import shutil
import signal

import psycopg
import pytest
from control_plane_support import call_api, create_with_row, query_value, signal_all, start_nodes, stop_nodes
from test_fleet_reports import make_request_sender
from test_fleet_restore import STORAGE_NAMES, replace_etcd, save_snapshot
from test_tokens import create_token, run_with_token

from support.cluster import wait_until


def wipe_node(cluster, name):
    stop_nodes(cluster, name)
    shutil.rmtree(cluster.data_directory / f"nodes/{name}/data")
    start_nodes(cluster, name)


def wait_for_markers(cluster):
    wait_until(lambda: all((cluster.data_directory / f"nodes/{name}/data/state-marker").exists()
                           for name in STORAGE_NAMES))


def test_a_replaced_node_gets_the_list_of_tokens(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    token = create_token(cluster, "contractor", "--scope", "admin")
    save_snapshot(cluster)
    cluster.run("token", "revoke", "contractor")
    for name in STORAGE_NAMES:
        wipe_node(cluster, name)
        wait_for_markers(cluster)
    stop_nodes(cluster, "agent-1")
    replace_etcd(cluster, restores_snapshot=True)
    assert "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr


def test_a_wiped_node_does_not_confirm_a_token(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    token = create_token(cluster, "contractor", "--scope", "admin")
    wait_for_markers(cluster)
    save_snapshot(cluster)
    stop_nodes(cluster, *STORAGE_NAMES[:2])
    cluster.run("token", "revoke", "contractor")
    stop_nodes(cluster, "controller-1", "agent-1", *STORAGE_NAMES[3:])
    start_nodes(cluster, *STORAGE_NAMES[:2])
    wipe_node(cluster, STORAGE_NAMES[2])
    replace_etcd(cluster, restores_snapshot=True)
    assert "only 2 of 6 storage nodes" in run_with_token(cluster, token, "db", "list").stderr
    start_nodes(cluster, STORAGE_NAMES[3])
    wait_until(lambda: "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr)


def wait_for_first_four_copies(cluster, session):
    """Without a controller, only a commit that needs these copies shows that they are admitted."""
    pids = [cluster.get_node(name)["pid"] for name in STORAGE_NAMES[4:]]

    def try_commit():
        signal_all(pids, signal.SIGSTOP)
        try:
            return session.execute("UPDATE t SET id = id")
        except psycopg.Error:
            return False
        finally:
            signal_all(pids, signal.SIGCONT)

    wait_until(try_commit, 120)


def replace_password_and_lose_its_record(cluster, wiped_names):
    """Returns the old and the new URL. The first two storage nodes miss the change, and the leader stops."""
    old_url = create_with_row(cluster, "shop")
    save_snapshot(cluster)
    stop_nodes(cluster, *STORAGE_NAMES[:2])
    new_url = cluster.run("db", "password", "shop").stdout.strip()
    with psycopg.connect(new_url, autocommit=True) as session:
        stop_nodes(cluster, "controller-1")
        start_nodes(cluster, *STORAGE_NAMES[:2])
        wait_for_first_four_copies(cluster, session)
        for name in wiped_names:
            wipe_node(cluster, name)
        wait_for_first_four_copies(cluster, session)
    return old_url, new_url


@pytest.mark.parametrize("wiped_count", [1, 2])
def test_a_rebuilt_copy_has_the_newest_record(start_cluster, wiped_count):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    old_url, new_url = replace_password_and_lose_its_record(cluster, STORAGE_NAMES[2:][:wiped_count])
    other_names = STORAGE_NAMES[2:][wiped_count:]
    stop_nodes(cluster, *other_names)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "status", "shop", check=False).returncode == 0)
    # The field shows that the nodes have confirmed the record. `db url` compares it with the saved password.
    wait_until(lambda: "password_fingerprint" in call_api(cluster, "GET", "/v1/databases/shop"))
    assert cluster.run("db", "url", "shop").stdout.strip() == new_url
    start_nodes(cluster, *other_names)
    cluster.run("db", "resize", "shop", "--max-units", 8)
    assert query_value(new_url, "TABLE t") == 1
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)


def test_a_purge_does_not_accept_the_name_that_a_rebuilt_copy_has_lost(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    url = create_with_row(cluster, "shop")
    save_snapshot(cluster)
    with psycopg.connect(url, autocommit=True) as session:
        stop_nodes(cluster, *STORAGE_NAMES[:2])
        cluster.run("db", "rename", "shop", "live")
        stop_nodes(cluster, "controller-1")
        start_nodes(cluster, *STORAGE_NAMES[:2])
        wait_for_first_four_copies(cluster, session)
        wipe_node(cluster, STORAGE_NAMES[2])
        wait_for_first_four_copies(cluster, session)
    stop_nodes(cluster, *STORAGE_NAMES[3:])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    assert make_request_sender(cluster)("DELETE", "/v1/databases/shop?purge=true") in (404, 503)
    start_nodes(cluster, *STORAGE_NAMES[3:])
    assert query_value(url.replace("/shop", "/live"), "TABLE t") == 1


def revoke_after_adding_nodes(start_cluster):
    """The first three storage nodes miss the revocation. Only they are up after the restore of etcd."""
    cluster = start_cluster("--gateways", "1", "--no-archive")
    tokens = [create_token(cluster, name, "--scope", "admin") for name in ("contractor", "employee")]
    wait_for_markers(cluster)
    save_snapshot(cluster)
    cluster.run("up", "--storage-nodes", 9)
    stop_nodes(cluster, *STORAGE_NAMES[:3])
    cluster.run("token", "revoke", "contractor")
    stop_nodes(cluster, "controller-1", "agent-1", *STORAGE_NAMES[3:])
    start_nodes(cluster, *STORAGE_NAMES[:3])
    replace_etcd(cluster, restores_snapshot=True)
    return cluster, *tokens


def test_a_revocation_survives_the_restore_of_a_snapshot_with_fewer_nodes(start_cluster):
    cluster, revoked_token, valid_token = revoke_after_adding_nodes(start_cluster)
    assert "until half of the storage nodes" in run_with_token(cluster, revoked_token, "db", "list").stderr
    new_token = create_token(cluster, "successor", "--scope", "read")
    assert run_with_token(cluster, new_token, "db", "list").returncode == 0
    start_nodes(cluster, *STORAGE_NAMES[3:5])
    wait_until(lambda: run_with_token(cluster, valid_token, "db", "list").returncode == 0)
    assert "missing or wrong" in run_with_token(cluster, revoked_token, "db", "list").stderr


def test_wiped_nodes_alone_do_not_confirm_a_token(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    token = create_token(cluster, "contractor", "--scope", "admin")
    create_token(cluster, "temporary", "--scope", "read")
    cluster.run("token", "revoke", "temporary")  # It waits for the first publication.
    save_snapshot(cluster)
    cluster.run("token", "revoke", "contractor")
    stop_nodes(cluster, "controller-1", "agent-1", *STORAGE_NAMES[3:])
    for name in STORAGE_NAMES[:3]:
        wipe_node(cluster, name)
    replace_etcd(cluster, restores_snapshot=True)
    assert "only 0 of 6 storage nodes" in run_with_token(cluster, token, "db", "list").stderr
