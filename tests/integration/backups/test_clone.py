"""db clone."""

import contextlib
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (
    call_api,
    create_with_row,
    list_databases,
    list_page_files,
    make_api_caller,
    query_value,
    signal_all,
    start_nodes,
)
from fault_support import FaultShim
from test_fleet_restore import replace_etcd, save_snapshot
from test_restore_in_place import FILLER_SQL
from test_tokens import create_token
from transfer_load import TransferLoad, create_accounts, read_transfer_counts

from support.clients import run_psql
from support.cluster import wait_until

ACCOUNT_COUNT = 40000
FOR_BOTH_KINDS = pytest.mark.parametrize("flags", [[], ["--full-copy"]], ids=["branch", "full_copy"])


def get_first_stage(flags):
    return "copying pages: " if flags else "linking files: "


def create_source(cluster, name="source"):
    url = cluster.create_database(name, min_units=8)
    create_accounts(url, ACCOUNT_COUNT)
    return url


def check_clone(url, acknowledged_counts):
    counts = read_transfer_counts(url, ACCOUNT_COUNT)
    assert all(count >= acknowledged for count, acknowledged in zip(counts, acknowledged_counts))
    return counts


def verify_copies(cluster, name):
    wait_until(lambda: str(cluster.get_database_status(name)["copies"]).count("current") == 6, 60)
    cluster.run("db", "verify", name)


def test_a_clone_drops_the_temporary_tables_of_its_source(cluster, database_name, connection):
    connection.execute("CREATE TABLE seat (id serial); CREATE TEMPORARY TABLE cart (LIKE seat INCLUDING ALL)")
    clone_url = cluster.run("db", "clone", database_name, f"{database_name}_clone").stdout.strip()
    # Shorter than the 30 s for which a compute awaits the sessions of a move.
    wait_until(lambda: query_value(clone_url, "SELECT count(*) = 0 FROM pg_class WHERE relname = 'cart'"), 15)
    with psycopg.connect(clone_url) as clone:
        clone.execute("DROP TABLE seat")
    assert connection.execute("INSERT INTO cart DEFAULT VALUES RETURNING id").fetchall() == [(1,)]


@FOR_BOTH_KINDS
def test_a_clone_under_load_is_consistent_and_independent(cluster, flags):
    url = create_source(cluster, "original")
    with TransferLoad(url, ACCOUNT_COUNT) as load, psycopg.connect(url) as uncommitted:
        uncommitted.execute("INSERT INTO accounts SELECT -n, 1 FROM generate_series(1, 5000) n")
        load.wait_for_commits()
        acknowledged_counts = load.get_acknowledged_counts()
        clone_url = cluster.run("db", "clone", "original", "cloned", *flags).stdout.strip()
        uncommitted.rollback()
        counts = check_clone(clone_url, acknowledged_counts)
        load.wait_for_commits()
    assert read_transfer_counts(clone_url, ACCOUNT_COUNT) == counts
    assert clone_url == cluster.run("db", "url", "cloned").stdout.strip()
    assert cluster.get_database_status("cloned")["min_units"] == 8

    with TransferLoad(clone_url, ACCOUNT_COUNT) as clone_load:
        clone_load.wait_for_commits()
    assert read_transfer_counts(url, ACCOUNT_COUNT) == load.get_acknowledged_counts()
    cluster.drop_database("original")
    verify_copies(cluster, "cloned")
    second_url = cluster.run("db", "clone", "cloned", "cloned_again", "--max-units", 4, *flags).stdout.strip()
    assert read_transfer_counts(second_url, ACCOUNT_COUNT) == clone_load.get_acknowledged_counts()
    cluster.drop_database("cloned")
    cluster.drop_database("cloned_again")


def test_a_clone_has_the_last_commit_of_an_idle_database(cluster, database_name, connection):
    call_leader = make_api_caller(cluster)
    connection.execute("CREATE TABLE t (id int)")
    for row_count in range(1, 6):
        connection.execute("INSERT INTO t VALUES (1)")
        reply = call_leader("POST", f"/v1/databases/{database_name}/clone", {"name": "latest"})
        path = f"/v1/creations/{reply['id']}"
        wait_until(lambda path=path: call_leader("GET", path)["stage"] == "complete")
        assert query_value(reply["url"], "SELECT count(*) FROM t") == row_count
        cluster.drop_database("latest")


def test_clone_refuses_wrong_names(cluster, database_name):
    for source, target, expected in [
        ("absent", "target", "does not exist"),
        (database_name, database_name, "already exists"),
        (database_name, "a/b", "a database name has"),
    ]:
        result = cluster.run("db", "clone", source, target, check=False)
        assert result.returncode == 1 and expected in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@FOR_BOTH_KINDS
def test_a_clone_survives_the_loss_of_a_zone_and_of_the_writer(start_cluster, signal_number, flags):
    cluster = start_cluster()
    url = create_source(cluster)
    names = ("storage-1", "storage-2")
    pids = [cluster.get_node(name)["pid"] for name in names]
    compute_pid = cluster.get_database_status("source")["pid"]
    with TransferLoad(url, ACCOUNT_COUNT) as load:
        load.wait_for_commits()
        acknowledged_counts = load.get_acknowledged_counts()
        body = {"name": "target", "full_copy": bool(flags)}
        reply = call_api(cluster, "POST", "/v1/databases/source/clone", body)
        wait_until(lambda: any(str(int(reply["id"], 16)) in path.name for path in list_page_files(cluster)))
        signal_all(pids, signal_number)
        signal_all([compute_pid])
        wait_until(lambda: "target" in list_databases(cluster), 60)
        check_clone(reply["url"], acknowledged_counts)
        load.wait_for_commits()
        # The paused nodes go on to copy pages that are newer than the clone.
        if signal_number == signal.SIGSTOP:
            signal_all(pids, signal.SIGCONT)
        else:
            start_nodes(cluster, *names)
        with TransferLoad(reply["url"], ACCOUNT_COUNT):
            verify_copies(cluster, "target")
    check_clone(reply["url"], acknowledged_counts)


@pytest.mark.parametrize("fault", ["storage", "drop"])
@FOR_BOTH_KINDS
def test_an_interrupted_clone_leaves_nothing(start_cluster, fault, flags):
    cluster = start_cluster()
    create_with_row(cluster, "source")
    call_leader = make_api_caller(cluster)
    nodes = cluster.get_nodes("storage")

    def find_target():
        databases = call_leader("GET", "/v1/databases")["databases"]
        return next((database for database in databases if database["name"] == "target"), None)

    # Each call to a paused node takes seconds, which keeps the clone running.
    signal_all([nodes[5]["pid"]], signal.SIGSTOP)
    command = cluster.make_command("db", "clone", "source", "target", *flags)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr.readline().startswith(get_first_stage(flags))
        target = find_target()
        assert target["state"] == "creating"
        assert "already exists" in cluster.run("db", "create", "target", check=False).stderr
        victims = {"storage": nodes[:2], "drop": []}[fault]
        signal_all([node["pid"] for node in victims])
        if fault == "drop":
            cluster.run("db", "drop", "target")
        output, errors = process.communicate(timeout=60)
    assert process.returncode == 1 and output == ""
    assert {"storage": "fewer than 4", "drop": "dropped"}[fault] in errors

    signal_all([nodes[5]["pid"]], signal.SIGCONT)
    if fault == "storage":
        start_nodes(cluster, *(node["name"] for node in victims))
    wait_until(lambda: "target" not in list_databases(cluster, "creating"))
    wait_until(lambda: not any(str(int(target["id"], 16)) in path.name for path in list_page_files(cluster)))
    assert [database["name"] for database in cluster.run_json("db", "list")["databases"]] == ["source"]
    assert query_value(cluster.run("db", "clone", "source", "target").stdout.strip(), "TABLE t") == 1


@FOR_BOTH_KINDS
def test_a_change_of_leader_beside_a_paused_node_leaves_no_partial_clone(start_cluster, flags):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "source")
    call_leader = make_api_caller(cluster)
    leader_pid, paused_pid = (cluster.get_node(name)["pid"] for name in ("controller-1", "storage-6"))
    # Each call to a paused node takes seconds, which keeps the clone running.
    signal_all([paused_pid], signal.SIGSTOP)
    command = cluster.make_command("db", "clone", "source", "target", *flags)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr.readline().startswith(get_first_stage(flags))
        databases = call_leader("GET", "/v1/databases")["databases"]
        [target] = [database for database in databases if database["name"] == "target"]
        assert target["state"] == "creating"
        signal_all([leader_pid])
        start_nodes(cluster, "controller-1")
        url, errors = process.communicate(timeout=120)
    signal_all([paused_pid], signal.SIGCONT)
    assert process.returncode == 0, errors
    assert query_value(url.strip(), "TABLE t") == 1
    verify_copies(cluster, "target")
    cluster.drop_database("target")
    wait_until(lambda: not any(str(int(target["id"], 16)) in path.name for path in list_page_files(cluster)))
    wait_until(lambda: [row["name"] for row in cluster.run_json("db", "list")["databases"]] == ["source"])
    assert query_value(cluster.run("db", "clone", "source", "target").stdout.strip(), "TABLE t") == 1


def test_a_clone_of_a_recovering_source_survives_a_change_of_leader(start_cluster):
    cluster = start_cluster("--gateways=1", "--no-archive", "--node-flag=storage:--repair-mib-per-second=1")
    run_psql(create_with_row(cluster, "source"), FILLER_SQL)
    cluster.run("db", "clone", "source", "first")  # The storage nodes then know the last commit.
    call_leader = make_api_caller(cluster)
    leader_pid, agent_pid = (cluster.get_node(name)["pid"] for name in ("controller-1", "agent-1"))
    pid = cluster.signal_compute("source", signal.SIGSTOP)
    call_leader("POST", "/v1/databases/source/recover", {"max_rollback_nodes": 1})
    reply = call_leader("POST", "/v1/databases/source/clone", {"name": "target"})
    signal_all([agent_pid])
    with contextlib.suppress(ProcessLookupError):  # The agent kills a compute that does not stop in time.
        signal_all([pid])
    wait_until(lambda: call_leader("GET", f"/v1/creations/{reply['id']}")["done_bytes"])
    signal_all([leader_pid])
    start_nodes(cluster, "controller-1")
    wait_until(lambda: "target" not in list_databases(cluster, "creating"), 60)
    assert call_api(cluster, "GET", f"/v1/creations/{reply['id']}")["stage"] == "complete"
    start_nodes(cluster, "agent-1")
    assert query_value(reply["url"], "SELECT count(*) FROM filler") == 4000


@pytest.mark.parametrize(
    "action", [["clone", "--full-copy", "source"], ["restore", "source", "--at", "latest", "--to"]])
@pytest.mark.parametrize("storage_names", [[], ["storage-1", "storage-3", "storage-5"]])
def test_a_new_database_survives_a_change_of_leader(start_cluster, action, storage_names):
    """A restarted storage node knows as little of the new volume as one that was never called."""
    cluster = start_cluster("--gateways", "1", "--node-flag=storage:--repair-mib-per-second=1")
    run_psql(create_with_row(cluster, "source"), f"{FILLER_SQL}; {FILLER_SQL.replace('filler', 'second')}")
    command = cluster.make_command("db", *action, "target", "--archive-retention", "0")
    # No leader may see three nodes down, which fails the command.
    names = [*storage_names, "controller-1"]
    pids = [cluster.get_node(name)["pid"] for name in reversed(names)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "of about" in line)
        assert "target" in list_databases(cluster, "creating")
        signal_all(pids)
        start_nodes(cluster, *names)
        url, errors = process.communicate(timeout=120)
    assert process.returncode == 0, errors
    assert query_value(url.strip(), "SELECT count(*) FROM filler") == 4000
    verify_copies(cluster, "target")
    assert [database["name"] for database in cluster.run_json("db", "list")["databases"]].count("target") == 1
    volume_id = str(int(cluster.get_database_status("target")["id"], 16))
    cluster.drop_database("target")
    wait_until(lambda: not any(volume_id in path.name for path in list_page_files(cluster)))


def test_a_restore_survives_a_restart_of_three_nodes_while_it_applies_the_log(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "source")
    wait_until(lambda: cluster.get_database_status("source")["restorable"])  # The image lacks the rest.
    run_psql(url, FILLER_SQL)
    names = ["storage-1", "storage-3", "storage-5", "controller-1"]
    pids = [cluster.get_node(name)["pid"] for name in reversed(names)]
    call_leader = make_api_caller(cluster)
    reply = call_leader("POST", "/v1/databases/source/restore",
                        {"name": "target", "time": "latest", "archive_retention_seconds": 0})
    path = f"/v1/creations/{reply['id']}"
    wait_until(lambda: call_leader("GET", path)["stage"] != "copying pages")
    signal_all(pids)
    start_nodes(cluster, *names)
    wait_until(lambda: "target" not in list_databases(cluster, "creating"), 120)
    assert call_leader("GET", path)["stage"] == "complete"
    assert query_value(reply["url"], "SELECT count(*) FROM filler") == 4000
    verify_copies(cluster, "target")


def test_a_restore_of_etcd_does_not_repeat_a_clone_that_has_ended(start_cluster):
    cluster = start_cluster("--gateways=1", "--no-archive", "--node-flag=storage:--repair-mib-per-second=1")
    run_psql(create_with_row(cluster, "source"), FILLER_SQL)
    leader_pid = cluster.get_node("controller-1")["pid"]
    body = {"name": "target", "full_copy": True}
    reply = make_api_caller(cluster)("POST", "/v1/databases/source/clone", body)
    signal_all([leader_pid])  # So the clone cannot end before the snapshot.
    save_snapshot(cluster)
    start_nodes(cluster, "controller-1")
    wait_until(lambda: "target" in list_databases(cluster, "ready"), 60)
    cluster.drop_database("target")
    wait_until(lambda: not any(str(int(reply["id"], 16)) in path.name for path in list_page_files(cluster)))
    create_token(cluster, "temporary", "--scope", "read")
    cluster.run("token", "revoke", "temporary")  # It returns once the nodes have a new marker.
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: [row["name"] for row in cluster.run_json("db", "list")["databases"]] == ["source"], 60)


@pytest.fixture
def cluster_with_hung_disk(start_cluster, tmp_path):
    """It has the database "source". storage-6 answers, but completes no fsync."""
    cluster, shim = start_cluster("--gateways", "1", "--no-archive"), FaultShim(tmp_path)
    create_with_row(cluster, "source")
    shim.restart_node(cluster, "storage-6")
    wait_until(lambda: cluster.get_node("storage-6")["state"] == "up")
    pid = cluster.get_node("storage-6")["pid"]
    shim.set_fault("sync-delay", 1_000_000_000)
    yield cluster
    signal_all([pid])


@FOR_BOTH_KINDS
def test_a_clone_does_not_wait_for_a_hung_disk(cluster_with_hung_disk, flags):
    result = cluster_with_hung_disk.run("db", "clone", "source", "target", *flags, timeout=90)
    assert query_value(result.stdout.strip(), "TABLE t") == 1


@pytest.mark.heavy
def test_clones_beyond_the_limit_of_a_node_wait_for_their_turn(cluster_with_hung_disk):
    """The hung disk keeps the first ones running while the others are requested."""
    call_leader = make_api_caller(cluster_with_hung_disk)

    def start_clone(index):
        return call_leader("POST", "/v1/databases/source/clone", {"name": f"copy{index}"})

    with ThreadPoolExecutor(16) as executor:
        replies = list(executor.map(start_clone, range(260)))
    cluster_with_hung_disk.signal_node("controller-1")
    start_nodes(cluster_with_hung_disk, "controller-1")
    wait_until(lambda: list_databases(cluster_with_hung_disk, "ready"))
    for reply in reversed(replies):
        wait_until(lambda: call_leader("GET", f"/v1/creations/{reply['id']}")["stage"] == "complete", 240)
    assert query_value(replies[-1]["url"], "TABLE t") == 1
