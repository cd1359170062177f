"""What a restore of etcd, or its loss, must not undo or hide."""

import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.error

import psycopg
import pytest
from control_plane_support import (call_api, create_with_row, list_databases, query_value, start_nodes,
                                   stop_nodes)
from fault_support import FaultShim, Proxy
from test_fleet_reports import make_request_sender
from test_fleet_restore import STORAGE_NAMES, call_etcd, replace_etcd, save_snapshot
from test_restore_clocks import set_clock_offset
from test_restore_points import get_time
from test_tokens import create_token, run_with_token
from test_wiped_node_votes import wait_for_markers

from support.cluster import wait_until


def test_a_revoked_token_stays_revoked(start_cluster):
    cluster = start_cluster("--gateways", "1")
    names = ("kept", "revoked", "replaced")
    tokens = {name: create_token(cluster, name, "--scope", "admin") for name in names}
    save_snapshot(cluster)
    for name in "revoked", "replaced":
        cluster.run("token", "revoke", name)
    create_token(cluster, "replaced", "--scope", "read")
    for _ in range(2):
        replace_etcd(cluster, restores_snapshot=True)
        for name in "revoked", "replaced":
            assert "missing or wrong" in run_with_token(cluster, tokens[name], "db", "list").stderr
        assert run_with_token(cluster, tokens["kept"], "db", "list").returncode == 0
    new_token = create_token(cluster, "revoked", "--scope", "read")
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "controller-1")
    assert run_with_token(cluster, new_token, "db", "list").returncode == 0


@pytest.mark.parametrize("is_agent_late", [False, True], ids=["prompt_agent", "late_agent"])
def test_a_restore_after_an_empty_start_revokes_only_revoked_tokens(start_cluster, is_agent_late):
    cluster = start_cluster("--gateways", "1")
    tokens = {name: create_token(cluster, name, "--scope", "admin") for name in ("kept", "revoked")}
    save_snapshot(cluster)
    cluster.run("token", "revoke", "revoked")
    if is_agent_late:
        stop_nodes(cluster, "agent-1")
    replace_etcd(cluster, restores_snapshot=False)
    if is_agent_late:
        create_token(cluster, "early", "--scope", "read")
        cluster.run("token", "revoke", "early")  # It raises the version.
        start_nodes(cluster, "agent-1")
    wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
    create_token(cluster, "temporary", "--scope", "read")
    cluster.run("token", "revoke", "temporary")  # It gives the agent a new marker.
    replace_etcd(cluster, restores_snapshot=True)
    assert "missing or wrong" in run_with_token(cluster, tokens["revoked"], "db", "list").stderr
    assert run_with_token(cluster, tokens["kept"], "db", "list").returncode == 0


def test_a_revoked_token_is_refused_before_the_agents_that_a_snapshot_lacks_register(start_cluster):
    cluster = start_cluster("--gateways", "1")
    token = create_token(cluster, "revoked", "--scope", "admin")
    stop_nodes(cluster, "agent-1")
    wait_until(lambda: cluster.run("node", "remove", "agent-1", check=False).returncode == 0)
    save_snapshot(cluster)
    start_nodes(cluster, "agent-1")
    wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
    cluster.run("token", "revoke", "revoked")
    replace_etcd(cluster, restores_snapshot=True)
    assert "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr


def test_a_revocation_is_not_confirmed_before_most_storage_nodes_have_it(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "3")
    token = create_token(cluster, "contractor", "--scope", "admin")
    stop_nodes(cluster, *STORAGE_NAMES[:3])
    result = cluster.run("token", "revoke", "contractor", check=False)
    assert result.returncode == 1 and "a restore of etcd would bring it back" in result.stderr
    assert "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr


def test_a_revoked_token_is_refused_while_the_nodes_that_know_it_are_down(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    tokens = {name: create_token(cluster, name, "--scope", "admin") for name in ("kept", "revoked")}
    wait_for_markers(cluster)
    save_snapshot(cluster)
    stop_nodes(cluster, "agent-2", *STORAGE_NAMES[:2])
    cluster.run("token", "revoke", "revoked")
    stop_nodes(cluster, "controller-1", "agent-1", *STORAGE_NAMES[2:])
    start_nodes(cluster, "agent-2", *STORAGE_NAMES[:2])
    replace_etcd(cluster, restores_snapshot=True)
    assert "only 2 of 6 storage nodes" in run_with_token(cluster, tokens["revoked"], "db", "list").stderr
    cluster.run("db", "list")
    start_nodes(cluster, STORAGE_NAMES[2])
    assert "missing or wrong" in run_with_token(cluster, tokens["revoked"], "db", "list").stderr
    assert run_with_token(cluster, tokens["kept"], "db", "list").returncode == 0


def test_a_token_of_a_leader_with_a_fast_clock_stays_revoked(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    # Without nodes that keep markers, the fast clock does not raise the version.
    stop_nodes(cluster, "agent-1", *STORAGE_NAMES)
    set_clock_offset(cluster, "controller-1", 3600, tmp_path)
    token = create_token(cluster, "contractor", "--scope", "admin")
    stop_nodes(cluster, "controller-1")
    save_snapshot(cluster)
    start_nodes(cluster, *STORAGE_NAMES, "controller-1", "agent-1")
    wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
    cluster.run("token", "revoke", "contractor")
    replace_etcd(cluster, restores_snapshot=True)
    assert "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr
    new_token = create_token(cluster, "new", "--scope", "read")
    assert run_with_token(cluster, new_token, "db", "list").returncode == 0


def test_only_a_rollback_marks_usage_as_incomplete(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")
    cluster.create_database("shop")
    marker_path = cluster.data_directory / "nodes/agent-1/data/state-marker"
    wait_until(marker_path.exists)
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "controller-1")
    save_snapshot(cluster)
    for _ in range(2):  # The first may have a version that the snapshot has too.
        marker = marker_path.read_bytes()
        wait_until(lambda: marker_path.read_bytes() != marker)
    assert "incomplete_periods" not in cluster.run_json("usage")
    replace_etcd(cluster, restores_snapshot=True)
    for _ in range(2):
        for arguments in ["usage"], ["usage", "shop"]:
            result = cluster.run(*arguments, "--json")
            assert len(json.loads(result.stdout)["incomplete_periods"]) == 1
            assert "may be incomplete" in result.stderr
        stop_nodes(cluster, "controller-1")
        start_nodes(cluster, "controller-1")


def test_a_new_database_cannot_take_the_name_of_one_that_etcd_has_lost(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "shop")
    storage_nodes = cluster.get_nodes("storage")
    agent_pid = cluster.get_node(cluster.get_database_status("shop")["host"])["pid"]
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        replace_etcd(cluster, restores_snapshot=False)
        for node in storage_nodes:
            cluster.run("node", "add", node["name"], "--address", node["address"], "--zone", node["zone"])
        assert "already exists" in cluster.run("db", "create", "shop", check=False).stderr
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    assert list(wait_until(lambda: list_databases(cluster))) == ["shop"] and query_value(url, "TABLE t") == 1


def test_prewarm_statements_are_kept_or_reported_as_lost(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "shop")
    path = tmp_path / "prewarm.sql"
    path.write_text("".join(f"SELECT count(*) FROM t WHERE id = {index};\n" for index in range(150)))
    for start in "+1h", "+3h":
        save_snapshot(cluster)
        cluster.run("db", "schedule", "shop", "--at", start, "--for", "1h", "--units", 2,
                    "--prewarm-file", path)
    replace_etcd(cluster, restores_snapshot=True)
    first, second = cluster.run_json("db", "schedules", "shop")["schedules"]
    assert first["prewarm_sql"] == path.read_text() and "lost with etcd" in second["prewarm_error"]


@pytest.mark.parametrize("stopped_count", [3, 6])
def test_a_password_is_not_replaced_without_the_storage_nodes(start_cluster, stopped_count):
    """After a restore of etcd, three nodes that lack it would confirm the previous one."""
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    stop_nodes(cluster, *STORAGE_NAMES[:stopped_count])
    result = cluster.run("db", "password", "shop", check=False)
    assert result.returncode == 1 and "must be stored on 4" in result.stderr
    cluster.run("up")
    assert query_value(url, "TABLE t") == 1


def test_a_revoked_token_keeps_its_key(start_cluster):
    """A delayed attempt of its creation is applied if the key is absent."""
    cluster = start_cluster("--gateways", "1")
    create_token(cluster, "contractor", "--scope", "admin")
    cluster.run("token", "revoke", "contractor")
    root = cluster.data_directory
    command = ["etcdctl", f"--endpoints=https://{cluster.get_node('etcd-1')['address']}",
               f"--cacert={root}/etcd.crt", f"--cert={root}/etcd.crt", f"--key={root}/etcd.key",
               "get", "--keys-only", "/tusker/tokens/contractor"]
    assert b"contractor" in subprocess.run(command, check=True, capture_output=True).stdout
    assert cluster.run_json("token", "list")["tokens"] == []
    assert "no token has that name" in cluster.run("token", "revoke", "contractor", check=False).stderr


def test_a_snapshot_undoes_nothing_while_the_controller_reaches_no_storage_node(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    old_urls = {name: create_with_row(cluster, name) for name in ("shop", "reused", "dropped")}
    dropped_id = cluster.get_database_status("dropped")["id"]
    moment = get_time()
    query_value(old_urls["shop"], "UPDATE t SET id = id RETURNING 1")
    cluster.run("db", "restore", "shop", "--at", moment, "--to", "earlier")  # So the archive has that time.
    cluster.run("db", "drop", "earlier")
    save_snapshot(cluster)
    urls = [cluster.run("db", "password", "shop").stdout.strip()]
    cluster.run("db", "drop", "reused")
    urls.append(create_with_row(cluster, "reused"))
    cluster.run("db", "drop", "dropped")
    send_request = make_request_sender(cluster)
    shim = FaultShim(tmp_path)
    with contextlib.ExitStack() as stack:
        proxies = [stack.enter_context(Proxy(node["address"])) for node in cluster.get_nodes("storage")]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
            proxy.is_open.clear()
        replace_etcd(cluster, restores_snapshot=True, environment=shim.get_environment())
        wait_until(lambda: all(cluster.get_node(name)["state"] == "up" for name in ("agent-1", "gateway-1")))
        wait_until(lambda: "controller_error" not in cluster.run_json("status"))
        assert send_request("PATCH", "/v1/databases/shop", {"max_units": 3}) == 503
        for query in "", "?purge=true":  # The snapshot has another database of that name.
            assert send_request("DELETE", "/v1/databases/reused" + query) == 503
        assert send_request("POST", "/v1/databases/earlier/undrop") == 503
        assert send_request("POST", "/v1/databases/shop/recover", {"max_rollback_nodes": 0}) in (409, 503)
        assert send_request("POST", "/v1/databases/shop/restore", {"time": moment, "in_place": True}) == 503
        for _ in range(10):
            assert [query_value(url, "TABLE t") for url in urls] == [1, 1]
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                psycopg.connect(old_urls["shop"])
            assert not (cluster.data_directory / "nodes/agent-1/data/computes" / dropped_id).exists()
            time.sleep(0.3)
        for proxy in proxies:
            proxy.is_open.set()
        wait_until(lambda: send_request("PATCH", "/v1/databases/shop", {"max_units": 3}) == 200)
        wait_until(lambda: query_value(urls[0], "SELECT max_units FROM tusker_status") == 3)


def test_former_members_do_not_confirm_a_record_of_a_snapshot(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9", "--no-archive")
    url = create_with_row(cluster, "shop")
    save_snapshot(cluster)
    members = cluster.get_database_status("shop")["storage_nodes"]
    drained_names = {node["zone"]: node["name"] for node in cluster.get_nodes("storage")
                     if node["name"] in members}.values()
    for name in drained_names:
        cluster.run("node", "drain", name)
    cluster.run("db", "rename", "shop", "live")
    stopped_names = cluster.get_database_status("live")["storage_nodes"]
    stop_nodes(cluster, *stopped_names)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    assert make_request_sender(cluster)("DELETE", "/v1/databases/shop?purge=true") == 503
    start_nodes(cluster, *stopped_names)
    wait_until(lambda: list(list_databases(cluster)) == ["live"])
    assert query_value(url.replace("/shop", "/live"), "TABLE t") == 1


def test_a_new_leader_restores_a_database_with_lost_nodes_in_place_by_its_id(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    url = create_with_row(cluster, "shop")
    cluster.run("db", "restore", "shop", "--at", "latest", "--to", "copy")  # So the archive has the row.
    status = cluster.get_database_status("shop")
    stop_nodes(cluster, "controller-1", *status["storage_nodes"][:4])
    start_nodes(cluster, "controller-1")
    reference = f"shop.{status['id']}"
    result = cluster.run("db", "restore", "shop", "--at", "latest", "--in-place", check=False)
    assert f"restore it as {reference}" in result.stderr
    cluster.run("db", "restore", reference, "--at", "latest", "--in-place")
    assert query_value(url, "TABLE t") == 1


def test_the_id_of_a_namesake_does_not_replace_an_unconfirmed_database(start_cluster):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "shop")
    dropped_id = cluster.get_database_status("shop")["id"]
    cluster.run("db", "drop", "shop")
    create_with_row(cluster, "shop", 2)
    live_id = cluster.get_database_status("shop")["id"]
    stop_nodes(cluster, "controller-1", *STORAGE_NAMES[:4])
    start_nodes(cluster, "controller-1")
    body = {"time": "latest", "in_place": True}
    with pytest.raises(urllib.error.HTTPError) as error:
        call_api(cluster, "POST", f"/v1/databases/shop.{dropped_id}/restore", body)
    assert error.value.code == 503 and f"restore it as shop.{live_id}" in error.value.read().decode()


def test_a_snapshot_with_a_withheld_assignment_starts_no_dropped_database(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    create_with_row(cluster, "shop")
    cluster.run("db", "restore", "shop", "--at", "latest", "--to", "copy")  # So the archive has the row.
    replaced = cluster.get_database_status("shop")
    # Without its agent and a quorum, the replaced database can be neither stopped nor fenced.
    stop_nodes(cluster, "agent-1", *replaced["storage_nodes"][:3])
    call_api(cluster, "POST", "/v1/databases/shop/restore", {"time": "latest", "in_place": True})
    wait_until(lambda: "is not fenced" in cluster.get_database_status("shop").get("waiting_for", ""), 60)
    key = "/tusker/databases/" + cluster.get_database_status("shop")["id"]

    def read_record():
        return json.loads(call_etcd(cluster, "get", key, "--write-out=json"))["kvs"][0]["value"]

    withheld_record = read_record()
    save_snapshot(cluster)
    start_nodes(cluster, "agent-1")
    wait_until(lambda: cluster.get_database_status("shop")["state"] == "ready", 60)
    status = cluster.get_database_status("shop")
    cluster.run("db", "drop", "shop")
    compute_directory = cluster.data_directory / "nodes/agent-1/data/computes" / status["id"]
    wait_until(lambda: not compute_directory.exists())
    stop_nodes(cluster, "controller-1", *status["storage_nodes"])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
    time.sleep(1)  # Several rounds of the releases.
    assert read_record() == withheld_record and not compute_directory.exists()
    start_nodes(cluster, *status["storage_nodes"])
    wait_until(lambda: "shop" not in list_databases(cluster) | list_databases(cluster, "starting"))
    assert not compute_directory.exists()


def test_one_lagging_copy_does_not_undo_an_undrop(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "shop")
    save_snapshot(cluster)
    cluster.run("db", "drop", "shop")
    stop_nodes(cluster, STORAGE_NAMES[0])
    cluster.run("db", "undrop", "shop")
    shim = FaultShim(tmp_path)
    with contextlib.ExitStack() as stack:
        for name in STORAGE_NAMES[1:]:
            proxy = stack.enter_context(Proxy(cluster.get_node(name)["address"]))
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
            proxy.is_open.clear()
        replace_etcd(cluster, restores_snapshot=True, environment=shim.get_environment())
        wait_until(lambda: all(cluster.get_node(name)["state"] == "up" for name in ("agent-1", "gateway-1")))
        wait_until(lambda: "controller_error" not in cluster.run_json("status"))
        with psycopg.connect(url, autocommit=True) as session:
            start_nodes(cluster, STORAGE_NAMES[0])
            wait_until(lambda: cluster.get_node(STORAGE_NAMES[0])["state"] == "up")
            for _ in range(20):  # The inventory waits 1.5 s for the other nodes.
                assert session.execute("TABLE t").fetchall() == [(1,)]
                time.sleep(0.25)


def test_a_lost_database_that_a_snapshot_lacks_can_be_restored_and_blocks_no_other(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    create_with_row(cluster, "shop")
    save_snapshot(cluster)
    url = create_with_row(cluster, "lost")
    cluster.run("db", "restore", "lost", "--at", "latest", "--to", "copy")  # So the archive has the row.
    cluster.drop_database("copy")
    status = cluster.get_database_status("lost")
    stop_nodes(cluster, "controller-1", *status["storage_nodes"][:4])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    assert "already exists" in cluster.run("db", "create", "lost", check=False).stderr
    wait_until(lambda: make_request_sender(cluster)("GET", "/v1/databases/missing") == 404)
    cluster.run("db", "restore", f"lost.{status['id']}", "--at", "latest", "--in-place")
    assert query_value(url, "TABLE t") == 1


def test_a_snapshot_from_during_a_rebuild_stops_no_database(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9", "--no-archive")
    url = create_with_row(cluster, "shop")
    members = cluster.get_database_status("shop")["storage_nodes"]
    nodes = cluster.get_nodes("storage")
    lost_names = {node["zone"]: node["name"] for node in nodes if node["name"] in members}.values()
    shim = FaultShim(tmp_path)
    with contextlib.ExitStack() as stack:
        proxies = {node["name"]: stack.enter_context(Proxy(node["address"])) for node in nodes}
        stop_nodes(cluster, *lost_names)
        send_request = make_request_sender(cluster)
        wait_until(lambda: send_request("POST", "/v1/databases/shop/rebuild") == 200)
        cluster.signal_node("controller-1", signal.SIGSTOP)
        save_snapshot(cluster)
        cluster.signal_node("controller-1", signal.SIGCONT)
        wait_until(lambda: cluster.get_database_status("shop")["state"] == "ready", 60)
        with psycopg.connect(url, autocommit=True) as session:
            pid = cluster.get_database_status("shop")["pid"]
            for proxy in proxies.values():
                shim.set_fault(f"port-{proxy.target_port}", proxy.port)
                proxy.is_open.clear()
            replace_etcd(cluster, restores_snapshot=True, environment=shim.get_environment())
            wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
            time.sleep(3)  # Three rounds of the rebuilds.
            for proxy in proxies.values():
                proxy.is_open.set()
            wait_until(lambda: send_request("PATCH", "/v1/databases/shop", {"max_units": 3}) == 200)
            assert cluster.get_database_status("shop")["pid"] == pid
            session.execute("INSERT INTO t VALUES (2)")


def create_on_other_nodes(cluster, name, excluded_names):
    stop_nodes(cluster, *excluded_names)
    wait_until(lambda: not any(node["state"] == "up" and node["name"] in excluded_names
                               for node in call_api(cluster, "GET", "/v1/nodes")["nodes"]))
    url = create_with_row(cluster, name, 2)
    start_nodes(cluster, *excluded_names)
    return url


@pytest.mark.parametrize("silent_count", [4, 6])
def test_a_reused_name_does_not_publish_the_record_of_its_previous_holder(start_cluster, tmp_path,
                                                                          silent_count):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12", "--no-archive")
    create_with_row(cluster, "shop")
    save_snapshot(cluster)
    cluster.run("db", "rename", "shop", "reports")
    url = cluster.run("db", "password", "reports").stdout.strip()
    members = cluster.get_database_status("reports")["storage_nodes"]
    new_url = create_on_other_nodes(cluster, "shop", members)
    shim = FaultShim(tmp_path)
    with contextlib.ExitStack() as stack, psycopg.connect(url, autocommit=True) as session:
        proxies = [stack.enter_context(Proxy(cluster.get_node(name)["address"]))
                   for name in members[:silent_count]]
        for proxy in proxies:
            shim.set_fault(f"port-{proxy.target_port}", proxy.port)
            proxy.is_open.clear()
        replace_etcd(cluster, restores_snapshot=True, environment=shim.get_environment())
        wait_until(lambda: all(cluster.get_node(name)["state"] == "up" for name in ("agent-1", "gateway-1")))
        wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
        send_request = make_request_sender(cluster)
        wait_until(lambda: send_request("PATCH", "/v1/databases/shop", {"max_units": 3}) == 200)
        assert [query_value(each, "TABLE t") for each in (url, new_url)] == [1, 2]
        for proxy in proxies:
            proxy.is_open.set()
        wait_until(lambda: send_request("PATCH", "/v1/databases/reports", {"max_units": 3}) == 200)
        assert [query_value(each, "TABLE t") for each in (url, new_url)] == [1, 2]
        assert session.execute("TABLE t").fetchall() == [(1,)]


def test_a_restore_of_a_lost_database_does_not_replace_the_next_holder_of_its_name(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    create_with_row(cluster, "shop")
    cluster.run("db", "restore", "shop", "--at", "latest", "--to", "copy")  # So the archive has the row.
    cluster.drop_database("copy")
    cluster.run("db", "rename", "shop", "reports")
    status = cluster.get_database_status("reports")
    url = create_on_other_nodes(cluster, "shop", status["storage_nodes"])
    stop_nodes(cluster, "controller-1", *status["storage_nodes"])
    start_nodes(cluster, "controller-1")
    wait_until(lambda: cluster.run("db", "resize", "shop", "--max-units", 3, check=False).returncode == 0)
    result = cluster.run("db", "restore", f"shop.{status['id']}", "--at", "latest", "--in-place", check=False)
    assert result.returncode == 1 and f"restore reports.{status['id']}" in result.stderr
    assert query_value(url, "TABLE t") == 2


def test_a_restore_in_place_keeps_the_password_that_two_surviving_nodes_have(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    create_with_row(cluster, "shop")
    cluster.run("db", "restore", "shop", "--at", "latest", "--to", "copy")  # So the archive has the row.
    save_snapshot(cluster)
    url = cluster.run("db", "password", "shop").stdout.strip()
    status = cluster.get_database_status("shop")
    stop_nodes(cluster, "controller-1", *status["storage_nodes"][:4])
    replace_etcd(cluster, restores_snapshot=True)
    cluster.run("db", "restore", f"shop.{status['id']}", "--at", "latest", "--in-place")
    assert query_value(url, "TABLE t") == 1


def test_swapped_names_are_restored_although_one_database_has_lost_four_nodes(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12", "--no-archive")
    cluster.create_database("shop")
    members = cluster.get_database_status("shop")["storage_nodes"]
    create_on_other_nodes(cluster, "next", members)
    save_snapshot(cluster)
    for names in ("shop", "old"), ("next", "shop"), ("old", "next"):
        cluster.run("db", "rename", *names)
    retired, live = (cluster.get_database_status(name) for name in ("next", "shop"))
    stop_nodes(cluster, "controller-1", *members[:4])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
    for name, status in ("next", retired), ("shop", live):
        wait_until(lambda: cluster.run("db", "status", name, check=False).returncode == 0)
        assert cluster.get_database_status(name)["id"] == status["id"]


def test_a_silent_database_that_really_shares_its_name_serves_under_its_id(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12", "--no-archive")
    url = create_with_row(cluster, "shop")
    status = cluster.get_database_status("shop")
    save_snapshot(cluster)
    stop_nodes(cluster, *status["storage_nodes"])
    cluster.run("db", "drop", "shop")  # No storage node learns of it.
    new_url = create_with_row(cluster, "shop", 2)
    replace_etcd(cluster, restores_snapshot=True)
    name = f"shop-{status['id']}"
    wait_until(lambda: cluster.run("db", "status", name, check=False).returncode == 0)
    assert query_value(new_url, "TABLE t") == 2
    start_nodes(cluster, *status["storage_nodes"])
    wait_until(lambda: cluster.get_database_status(name)["state"] == "ready")
    assert query_value(f"{url}-{status['id']}", "SELECT current_database() || id FROM t") == name + "1"


def test_a_lost_database_that_a_snapshot_lacks_does_not_replace_the_next_holder_of_its_name(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "12")
    save_snapshot(cluster)
    create_with_row(cluster, "shop")
    cluster.run("db", "restore", "shop", "--at", "latest", "--to", "copy")  # So the archive has the row.
    cluster.drop_database("copy")
    cluster.run("db", "rename", "shop", "reports")
    status = cluster.get_database_status("reports")
    url = create_on_other_nodes(cluster, "shop", status["storage_nodes"])
    wait_until(lambda: list(cluster.data_directory.glob("archive/databases/reports.*[0-9]")))
    stop_nodes(cluster, "controller-1", *status["storage_nodes"])
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: cluster.run("db", "resize", "shop", "--max-units", 3, check=False).returncode == 0)
    result = cluster.run("db", "restore", f"shop.{status['id']}", "--at", "latest", "--in-place", check=False)
    assert result.returncode == 1 and "--to reports" in result.stderr, result.stderr
    assert query_value(url, "TABLE t") == 2
