"""Commands choose the right one of several databases that have had one name, or refuse to choose."""

import contextlib
import subprocess
import time
import urllib.error

import pytest
from control_plane_support import (
    call_api,
    create_with_row,
    list_databases,
    query_value,
    read_metric,
    start_nodes,
    stop_nodes,
)
from test_archive import IDS_SQL, get_restore_error, get_time, insert_and_archive, list_ranges, read_restored
from test_fleet_restore import replace_etcd, save_snapshot

from support.clients import run_psql
from support.cluster import wait_until


def get_qualified_name(cluster, name):
    return f"{name}.{cluster.get_database_status(name)['id']}"


def get_error(cluster, *arguments):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


@pytest.fixture
def slow_cluster(start_cluster):
    """Has a database `large`, whose full copy takes half a minute."""
    cluster = start_cluster("--gateways", "1", "--node-flag", "storage:--repair-mib-per-second=1")
    run_psql(
        cluster.create_database("large"),
        "CREATE TABLE filler AS SELECT repeat(md5(n::text), 30) FROM generate_series(1, 30000) n",
    )
    return cluster


@contextlib.contextmanager
def run_clone(cluster, name):
    with subprocess.Popen(cluster.make_command("db", "clone", "large", name, "--full-copy")) as process:
        try:
            wait_until(lambda: name in list_databases(cluster, "creating"))
            yield
        finally:
            process.kill()


def test_undrop_does_not_take_the_name_of_a_running_clone(slow_cluster):
    url = create_with_row(slow_cluster, "shop")
    slow_cluster.run("db", "drop", "shop")
    with run_clone(slow_cluster, "shop"):
        assert "exists" in get_error(slow_cluster, "db", "undrop", "shop")
        slow_cluster.run("db", "drop", "shop")
    slow_cluster.run("db", "undrop", "shop")
    assert slow_cluster.run("db", "url", "shop").stdout.strip() == url
    assert query_value(url, IDS_SQL) == [1]


@pytest.mark.parametrize("stopped_node_count", [2, 3])
def test_cancelling_an_interrupted_clone_spares_a_dropped_namesake(slow_cluster, stopped_node_count):
    url = create_with_row(slow_cluster, "shop")
    slow_cluster.run("db", "drop", "shop")
    node_names = [f"storage-{number + 1}" for number in range(stopped_node_count)]
    with run_clone(slow_cluster, "shop"):
        databases = call_api(slow_cluster, "GET", "/v1/databases")["databases"]
        [clone_id] = [database["id"] for database in databases if database["state"] == "creating"]
        stop_nodes(slow_cluster, "controller-1", "storage-6", *node_names)
        start_nodes(slow_cluster, "storage-6", "controller-1")
    # Four nodes prove that no client has used the clone, so the leader resumes it, and deletes it when it
    # fails. With three, only the operator can delete it.
    if stopped_node_count == 3:
        slow_cluster.run("db", "drop", "shop", "--purge", "--yes")
    else:
        wait_until(lambda: call_api(slow_cluster, "GET", f"/v1/creations/{clone_id}")["done_bytes"])
        stop_nodes(slow_cluster, "storage-6")
        node_names.append("storage-6")
    wait_until(lambda: not list_databases(slow_cluster, "creating"))
    assert "ambiguous" in get_error(slow_cluster, "db", "drop", "shop", "--purge", "--yes")
    start_nodes(slow_cluster, *node_names)
    slow_cluster.run("db", "undrop", "shop")
    assert query_value(url, IDS_SQL) == [1]


def test_an_id_chooses_among_dropped_databases(cluster):
    name = cluster.make_database_name()
    urls, qualified_names = [], []
    for value in range(3):
        urls.append(create_with_row(cluster, name, value))
        qualified_names.append(get_qualified_name(cluster, name))
        cluster.run("db", "drop", name)
    error = get_error(cluster, "db", "drop", name, "--purge", "--yes")
    assert all(qualified_name in error for qualified_name in qualified_names)
    for index, reference in ((0, qualified_names[0]), (2, name)):
        cluster.run("db", "undrop", reference)
        assert cluster.run("db", "url", name).stdout.strip() == urls[index]
        assert query_value(urls[index], IDS_SQL) == [index]
        cluster.drop_database(name)
    cluster.drop_database(qualified_names[1])
    assert name not in list_databases(cluster, "dropped")


def test_restore_follows_the_name_through_time(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    url = create_with_row(cluster, "source")
    copy_url = cluster.run("db", "clone", "source", "copy").stdout.strip()
    wait_until(lambda: list_ranges(cluster, "copy"))
    run_psql(url, "INSERT INTO t VALUES (2)")
    original_time = get_time()
    cluster.run("db", "rename", "source", "original")
    cluster.run("db", "rename", "copy", "source")
    copy_time = insert_and_archive(cluster, copy_url.replace("/copy", "/source"), 3)
    assert read_restored(cluster, original_time) == [1, 2]
    cluster.drop_database("source")
    cluster.run("db", "rename", "original", "source")
    insert_and_archive(cluster, url, 4)
    original_id = cluster.get_database_status("source")["id"]
    wait_until(lambda: list(tmp_path.glob(f"databases/source.{original_id}.*")))
    cluster.run("down")

    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    assert read_restored(empty_cluster, "latest") == [1, 2, 4]
    assert read_restored(empty_cluster, copy_time) == [1]
    assert read_restored(empty_cluster, original_time) == [1, 2]


def test_restore_ignores_a_purged_database_that_an_etcd_snapshot_lists(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    purged_time = insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    purged_id = cluster.get_database_status("source")["id"]
    save_snapshot(cluster)
    cluster.drop_database("source")
    wait_until(lambda: list(tmp_path.glob(f"databases/source.{purged_id}.*.*.[1-9]*")))
    restore_time = insert_and_archive(cluster, create_with_row(cluster, "source", 3), 4)
    cluster.run("db", "drop", "source")
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: "source" in list_databases(cluster, "dropped"))
    assert read_restored(cluster, restore_time) == [3]
    assert purged_id in get_restore_error(cluster, "latest")
    cluster.drop_database(f"source.{purged_id}")
    assert read_restored(cluster, restore_time) == [3]
    assert read_restored(cluster, purged_time) == [1]


def test_a_rehearsal_does_not_hide_the_real_database(start_cluster, tmp_path):
    flags = ("--gateways", "1", "--archive-dir", tmp_path)
    production = start_cluster(*flags)
    url = create_with_row(production, "source")
    insert_and_archive(production, url, 2)
    other_cluster = start_cluster(*flags)
    other_cluster.run("db", "restore", "source", "--at", "latest", "--to", "source")
    wait_until(lambda: len(list(tmp_path.glob("databases/source.*[0-9]"))) == 2)
    other_cluster.run("down")
    insert_and_archive(production, url, 3)
    assert read_restored(production, "latest") == [1, 2, 3]
    qualified_name = get_qualified_name(production, "source")
    production.run("db", "drop", "source")
    assert qualified_name in get_restore_error(production, "latest")
    production.run("down")

    empty_cluster = start_cluster(*flags)
    assert qualified_name in get_restore_error(empty_cluster, "latest")
    result = empty_cluster.run("db", "restore", qualified_name, "--at", "latest", "--to", "source")
    assert query_value(result.stdout.strip(), IDS_SQL) == [1, 2, 3]


def test_a_purge_decides_when_its_archive_expires(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    names = [f"tenant_{index}" for index in range(4)]
    for name in names:
        create_with_row(cluster, name)
    wait_until(lambda: all(list_ranges(cluster, name) for name in names))
    for name in names:
        cluster.run("db", "resize", name, "--archive-retention", "0", "--yes")
        cluster.drop_database(name)
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "controller-1")
    wait_until(lambda: not list(tmp_path.glob("databases/tenant_*")))


def test_a_pending_purge_blocks_only_the_removal_of_a_running_node(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "shop")
    node_names = [f"storage-{number}" for number in range(1, 5)]
    stop_nodes(cluster, *node_names)
    cluster.drop_database("shop")
    for name in node_names:
        wait_until(lambda: cluster.run("node", "remove", name, check=False).returncode == 0)
    assert 'purge of database "shop"' in get_error(cluster, "node", "remove", "storage-5")
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, "controller-1")
    assert cluster.run_json("db", "list")["databases"] == []


def test_replaced_nodes_do_not_bring_a_purged_database_back(start_cluster):
    cluster = start_cluster("--gateways", "1", "--storage-nodes", "9")
    create_with_row(cluster, "shop")
    member_names = cluster.get_database_status("shop")["storage_nodes"]
    members = [node for node in cluster.get_nodes() if node["name"] in member_names]
    names = {node["zone"]: node["name"] for node in members}.values()
    for name in names:
        stop_nodes(cluster, name)
        cluster.run("node", "drain", name)
    cluster.drop_database("shop")
    stop_nodes(cluster, "controller-1")
    start_nodes(cluster, *names, "controller-1")
    nodes = cluster.get_nodes("storage")
    wait_until(lambda: not any(read_metric(node, "tusker_storage_volumes") for node in nodes))
    assert cluster.run_json("db", "list")["databases"] == []


def test_restored_database_is_not_reported_missing_before_its_record_is_adopted(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    save_snapshot(cluster)
    cluster.run("db", "restore", "source", "--at", "latest", "--in-place")
    restored_id = cluster.get_database_status("source")["id"]
    # Two copies supply the record of the replaced database, but too few remain for that of the restored one.
    storage_names = [f"storage-{number}" for number in range(1, 5)]
    stop_nodes(cluster, "agent-1", *storage_names)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: "source" in list_databases(cluster, "dropped"))
    time.sleep(3)  # Audits of the replaced database alone must not forget the restored one.
    for name, expected_status in ("source", 503), ("unknown", 404):
        with pytest.raises(urllib.error.HTTPError) as error:
            call_api(cluster, "GET", f"/v1/databases/{name}")
        assert error.value.code == expected_status
    start_nodes(cluster, "agent-1", *storage_names)
    assert cluster.get_database_status("source")["id"] == restored_id
