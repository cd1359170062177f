"""Restoring etcd from an old backup, losing it, and rebuilding a volume that lost its quorum."""

import os
import re
import shutil
import signal
import subprocess
import time

import psycopg
import pytest
from control_plane_support import (
    ETCD_NAMES,
    call_api,
    create_with_row,
    list_databases,
    move_database,
    query_value,
    signal_all,
    start_nodes,
    stop_nodes,
)

from support.cluster import REPOSITORY, wait_until

STORAGE_NAMES = [f"storage-{number}" for number in range(1, 7)]


def run_etcdctl(*arguments):
    command = ["etcdctl", *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True, timeout=60).stdout


def call_etcd(cluster, *arguments):
    root = cluster.data_directory
    return run_etcdctl(
        f"--endpoints=https://{cluster.get_node('etcd-1')['address']}",
        *[f"--cacert={root}/etcd.crt", f"--cert={root}/etcd.crt", f"--key={root}/etcd.key"],
        *arguments,
    )


def save_snapshot(cluster):
    call_etcd(cluster, "snapshot", "save", cluster.data_directory / "fleet.snapshot")


def restore_snapshot(cluster, member, peer_urls):
    """Runs the command of docs/backups.md, with this member's value for each of its flags."""
    manual = (REPOSITORY / "docs/backups.md").read_text().replace("\\\n", "")
    command, flags = re.search(r"etcdutl (snapshot .*?) (--.*)", manual).groups()
    values = {
        "--name": member["name"],
        "--data-dir": member["data_dir"],
        "--initial-cluster": ",".join(f"{name}={url}" for name, url in peer_urls.items()),
        "--initial-advertise-peer-urls": peer_urls[member["name"]],
    }
    arguments = [*command.split(), *(f"{flag}={values[flag]}" for flag in flags.split()[::2])]
    program = shutil.which("etcdutl") or "etcdctl"
    subprocess.run([program, *arguments], cwd=cluster.data_directory, check=True, timeout=60)


def replace_etcd(cluster, restores_snapshot, environment=None):
    """Follows docs/backups.md. Without the snapshot, etcd starts empty. `environment` is the controller's."""
    members = cluster.get_nodes("etcd")
    peer_urls = {
        member["name"]: f"https://127.0.0.1:{int(member['address'].split(':')[1]) + 1}" for member in members
    }
    stop_nodes(cluster, "controller-1", *ETCD_NAMES)
    for member in members:
        shutil.rmtree(member["data_dir"])
        if restores_snapshot:
            restore_snapshot(cluster, member, peer_urls)
    start_nodes(cluster, *ETCD_NAMES)
    subprocess.run(cluster.make_command("node", "start", "controller-1"), env=environment, check=True)


def describe_fleet(cluster):
    fields = ("id", "host", "generation", "min_units", "max_units", "storage_nodes", "pid")
    result = cluster.run("db", "list", check=False)
    return result.returncode == 0 and {
        name: [database[field] for field in fields] for name, database in list_databases(cluster).items()
    }


@pytest.mark.parametrize("restores_snapshot", [True, False])
def test_changes_since_the_backup_survive_without_a_disconnect(start_cluster, restores_snapshot):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2")
    urls = {name: create_with_row(cluster, name) for name in ("moved", "rotated", "dropped", "recreated")}
    urls["undropped"] = create_with_row(cluster, "undropped")
    cluster.run("db", "drop", "undropped")
    save_snapshot(cluster)

    cluster.run("up", "--storage-nodes", 12)
    urls["created"] = create_with_row(cluster, "created")
    assert not set(cluster.get_database_status("created")["storage_nodes"]) & set(STORAGE_NAMES)
    cluster.run("db", "undrop", "undropped")
    move_database(cluster, "moved")
    cluster.resize_database("moved", 2, 5)
    schedule = cluster.run_json("db", "schedule", "moved", "--at", "+1h", "--units", 4, "--for", "1h")
    old_url, urls["rotated"] = urls["rotated"], cluster.run("db", "password", "rotated").stdout.strip()
    cluster.run("db", "drop", "dropped")
    dropped_url = urls.pop("dropped")
    cluster.run("db", "drop", "recreated")
    urls["recreated"] = create_with_row(cluster, "recreated")
    cluster.run("node", "drain", "storage-1")
    expected = describe_fleet(cluster)
    connections = [psycopg.connect(url, autocommit=True) for url in urls.values()]

    replace_etcd(cluster, restores_snapshot)
    wait_until(lambda: describe_fleet(cluster) == expected)
    time.sleep(3)  # Past the heartbeat timeout, and the gateways' complete update of routes.
    assert describe_fleet(cluster) == expected
    for connection in connections:
        connection.execute("INSERT INTO t VALUES (2)")
        connection.close()
    assert [query_value(url, "SELECT sum(id) FROM t") for url in urls.values()] == [3] * len(urls)
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)
    assert cluster.run_json("db", "schedules", "moved")["schedules"][0]["id"] == schedule["id"]
    cluster.run("db", "undrop", "dropped")
    assert query_value(dropped_url, "SELECT count(*) FROM t") == 1


def test_storage_nodes_alone_restore_the_fleet(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    urls = [create_with_row(cluster, name) for name in "ab"]
    cluster.run("node", "replace", "storage-1")
    first_node = cluster.get_node("storage-2")
    cluster.run("down")
    for node in cluster.get_nodes("agent") + cluster.get_nodes("etcd"):
        shutil.rmtree(node["data_dir"])
    start_nodes(cluster, *STORAGE_NAMES, *ETCD_NAMES, "controller-1", "agent-1", "gateway-1")

    cluster.run("node", "add", "storage-2", "--address", first_node["address"], "--zone", "a")
    wait_until(lambda: len(list_databases(cluster)) == 2)
    assert [query_value(url, "INSERT INTO t VALUES (2) RETURNING id") for url in urls] == [2, 2]
    assert [query_value(url, "SELECT count(*) FROM t") for url in urls] == [2, 2]


def test_old_backup_does_not_purge_a_database_that_was_undropped(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("db", "drop", "a")
    save_snapshot(cluster)
    cluster.run("db", "undrop", "a")
    cluster.run("up", "--node-flag", "controller:--drop-grace-seconds=0")
    stop_nodes(cluster, *STORAGE_NAMES)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: describe_fleet(cluster) == {})
    time.sleep(2)  # Two rounds of purging, while no storage node can tell the controller better.
    start_nodes(cluster, *STORAGE_NAMES)
    wait_until(lambda: "a" in list_databases(cluster))
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_old_backup_does_not_purge_a_database_that_was_being_created(start_cluster):
    cluster = start_cluster("--gateways", "1")
    paused_pids = [node["pid"] for node in cluster.get_nodes("storage")[:3]]
    signal_all(paused_pids, signal.SIGSTOP)
    with subprocess.Popen(cluster.make_command("db", "create", "a"), stdout=subprocess.PIPE) as create:
        wait_until(lambda: list_databases(cluster, "creating"))
        save_snapshot(cluster)
        signal_all(paused_pids, signal.SIGCONT)
        url = create.communicate()[0].decode().strip()
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE t AS SELECT 7 AS id")
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: describe_fleet(cluster))
    assert query_value(url, "SELECT id FROM t") == 7


def test_generation_that_storage_never_saw_is_not_assigned_again(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    cluster.run("db", "drop", "a")
    save_snapshot(cluster)
    stop_nodes(cluster, *STORAGE_NAMES)
    with subprocess.Popen(cluster.make_command("db", "undrop", "a")) as undrop:
        lost_generation = wait_until(lambda: list_databases(cluster, "starting"))["a"]["generation"]
        os.kill(undrop.pid, signal.SIGKILL)
    stop_nodes(cluster, "controller-1", "agent-1", "agent-2")
    start_nodes(cluster, *STORAGE_NAMES)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: describe_fleet(cluster) == {})
    cluster.run("up")
    cluster.run("db", "undrop", "a", check=False)
    wait_until(lambda: "a" in list_databases(cluster))
    assert cluster.get_database_status("a")["generation"] > lost_generation
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_two_databases_of_one_name_both_survive(start_cluster):
    cluster = start_cluster("--gateways", "1")
    old_url = create_with_row(cluster, "a", value=1)
    old_id = cluster.get_database_status("a")["id"]
    cluster.run("up", "--storage-nodes", 12)
    stop_nodes(cluster, *STORAGE_NAMES)
    new_nodes = cluster.get_nodes("storage")[6:]
    replace_etcd(cluster, restores_snapshot=False)
    for node in new_nodes:
        cluster.run("node", "add", node["name"], "--address", node["address"], "--zone", node["zone"])
    new_url = create_with_row(cluster, "a", value=2)
    cluster.run("up")
    wait_until(lambda: set(list_databases(cluster)) == {"a", f"a-{old_id}"})
    assert query_value(new_url, "SELECT id FROM t") == 2
    assert query_value(f"{old_url}-{old_id}", "SELECT id FROM t") == 1


def test_volume_is_rebuilt_from_three_copies(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    with psycopg.connect(url) as connection:
        connection.execute("INSERT INTO t SELECT generate_series(2, 20000)")

    def rebuild(*flags):
        return cluster.run("db", "rebuild", "a", *flags, check=False).stderr

    assert "--nodes-are-destroyed" in rebuild()
    assert "needs exactly 3" in rebuild("--nodes-are-destroyed")
    cluster.run("up", "--storage-nodes", 10)
    stop_nodes(cluster, "storage-7", "storage-1", "storage-2", "storage-3")
    wait_until(lambda: "add nodes first" in rebuild("--nodes-are-destroyed"))
    start_nodes(cluster, "storage-7")
    wait_until(lambda: "trusted_volume_count" in cluster.get_node("storage-7"))

    # The controller dies as soon as it has stored the goal.
    with subprocess.Popen(cluster.make_command("db", "rebuild", "a", "--nodes-are-destroyed")) as command:
        wait_until(
            lambda: "rebuilt" in cluster.get_database_status("a").get("waiting_for", "")
            or command.poll() is not None
        )
        stop_nodes(cluster, "controller-1")
        start_nodes(cluster, "controller-1")
        assert command.wait() == 0
    expected_nodes = {f"storage-{number}" for number in (4, 5, 6, 7, 8, 10)}
    assert set(cluster.get_database_status("a")["storage_nodes"]) == expected_nodes
    wait_until(lambda: all(cluster.get_node(name).get("trusted_volume_count") for name in expected_nodes))
    stop_nodes(cluster, "storage-5", "storage-6")
    assert query_value(url, "INSERT INTO t VALUES (0) RETURNING (SELECT count(*) FROM t)") == 20000


def test_dropped_database_survives_the_replacement_of_every_disk(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("db", "drop", "a")
    for name in STORAGE_NAMES:
        cluster.run("node", "replace", name, timeout=60)
    cluster.run("db", "undrop", "a")
    assert query_value(url, "SELECT count(*) FROM t") == 1


def test_rebuild_from_restarted_survivors_needs_the_operators_confirmation(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("up", "--storage-nodes", 10)
    stop_nodes(cluster, "agent-1", *STORAGE_NAMES)
    start_nodes(cluster, *STORAGE_NAMES[3:], "agent-1")
    wait_until(lambda: sum("stored_bytes" in node for node in cluster.get_nodes("storage")) == 7)
    call_api(cluster, "POST", "/v1/databases/a/rebuild")
    time.sleep(2)
    assert "rebuilt" in cluster.get_database_status("a")["waiting_for"]
    cluster.run("db", "recover", "a", "--max-rollback-nodes", 0, "--accept-data-loss")
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING (SELECT count(*) FROM t)") == 1


def test_database_that_was_purged_since_the_backup_can_be_purged_again(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")  # So that the purge ends with its command.
    create_with_row(cluster, "a")
    save_snapshot(cluster)
    cluster.drop_database("a")
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: "does not know the volume" in cluster.get_database_status("a")["waiting_for"])
    cluster.drop_database("a")
    assert query_value(cluster.create_database("a"), "SELECT to_regclass('t')") is None


def test_agent_that_registers_just_after_the_storage_nodes_keeps_its_computes(start_cluster):
    cluster = start_cluster("--gateways", "1")
    storage_nodes = cluster.get_nodes("storage")
    pids = [cluster.get_node(name)["pid"] for name in ("agent-1", "gateway-1")]
    with psycopg.connect(create_with_row(cluster, "a"), autocommit=True) as connection:
        for _ in range(3):  # A periodic audit may come between the registrations.
            signal_all(pids, signal.SIGSTOP)
            replace_etcd(cluster, restores_snapshot=False)
            for node in storage_nodes:
                cluster.run("node", "add", node["name"], "--address", node["address"], "--zone", node["zone"])
            signal_all(pids, signal.SIGCONT)
            wait_until(lambda: describe_fleet(cluster) and cluster.get_node("agent-1")["state"] == "up")
            assert connection.execute("SELECT count(*) FROM t").fetchone() == (1,)
