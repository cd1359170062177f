"""A database whose pages are sliced over twelve storage nodes."""

import concurrent.futures
import shutil
import threading
from pathlib import Path

import psycopg
import pytest

from support.cluster import wait_until

ROW_COUNT = 100_000
FLAGS = ["controller:--slice-above-mib=16", "controller:--slice-count=8", "controller:--inventory-seconds=1",
         "storage:--redo-memory-mib=16", "storage:--retained-log-mib=0"]


def get_slices(cluster, name):
    return cluster.get_database_status(name).get("slices", {})


def wait_until_current(cluster, name, node_count):
    expected = {"state": "current", "node_count": node_count}
    wait_until(lambda: expected.items() <= get_slices(cluster, name).items(), timeout_seconds=120)


def list_files(cluster, pattern):
    return [path for node in cluster.get_nodes("storage") for path in Path(node["data_dir"]).glob(pattern)]


def read_digest(url):
    with psycopg.connect(url, autocommit=True) as connection:
        return connection.execute(
            "SELECT count(*), sum(version), count(*) FILTER (WHERE body = repeat(md5(id::text), 12)) "
            "FROM items"
        ).fetchone()


def create_sliced_database(cluster, name):
    url = cluster.create_database(name, 1, 2)
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY, version int, body text)")
        connection.execute(
            "INSERT INTO items SELECT id, 0, repeat(md5(id::text), 12) "
            f"FROM generate_series(1, {ROW_COUNT}) id")
    wait_until_current(cluster, name, 12)
    volume_id = list_files(cluster, "slices/*.slice")[0].name.split("-")[0]
    wait_until(lambda: not list_files(cluster, f"pages/{volume_id}-*"), timeout_seconds=60)
    return url


@pytest.fixture
def sliced_cluster(start_cluster):
    node_flags = [f"--node-flag={flag}" for flag in FLAGS]
    return start_cluster("--storage-nodes=12", "--compute-hosts=2", *node_flags)


def test_a_zone_and_a_node_are_lost_under_load(sliced_cluster):
    cluster = sliced_cluster
    url = create_sliced_database(cluster, "large")
    stop_event = threading.Event()

    def update_rows():
        with psycopg.connect(url, autocommit=True) as connection:
            update_count = 0
            while not stop_event.is_set():
                row_id = update_count * 7919 % ROW_COUNT + 1
                update_count += connection.execute(
                    "UPDATE items SET version = version + 1 WHERE id = %s", [row_id]).rowcount
            return update_count

    nodes = cluster.get_nodes("storage")
    log_members = {copy["node"] for copy in cluster.get_database_status("large")["copies"]}
    lost_nodes = [node for node in nodes if node["zone"] == nodes[0]["zone"]]
    lost_nodes.append(
        next(node for node in nodes if node not in lost_nodes and node["name"] not in log_members))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        updates = executor.submit(update_rows)
        try:
            for node in lost_nodes:
                cluster.signal_node(node["name"])
            wait_until(lambda: get_slices(cluster, "large")["min_copy_count"] == 3, timeout_seconds=60)
            for node in lost_nodes:
                shutil.rmtree(node["data_dir"])
                cluster.run("node", "start", node["name"])
            wait_until_current(cluster, "large", 12)
            cluster.run("node", "drain", lost_nodes[-1]["name"])
            assert get_slices(cluster, "large")["node_count"] == 11
        finally:
            stop_event.set()
    assert updates.result() > 0
    cluster.signal_compute("large")
    assert read_digest(url) == (ROW_COUNT, updates.result(), ROW_COUNT)
    cluster.run("db", "verify", "large")
    wait_until(lambda: not list(Path(lost_nodes[-1]["data_dir"]).glob("slices/*.slice")), timeout_seconds=60)


def test_a_node_with_only_slices_is_replaced(sliced_cluster):
    cluster = sliced_cluster
    url = create_sliced_database(cluster, "large")
    log_members = cluster.get_database_status("large")["storage_nodes"]
    node = next(node for node in cluster.get_nodes("storage") if node["name"] not in log_members)
    slice_count = len(list(Path(node["data_dir"]).glob("slices/*.slice")))
    assert slice_count > 0
    cluster.run("node", "replace", node["name"], timeout=120)
    assert len(list(Path(node["data_dir"]).glob("slices/*.slice"))) == slice_count
    wait_until_current(cluster, "large", 12)
    assert read_digest(url) == (ROW_COUNT, 0, ROW_COUNT)


def test_a_sliced_database_is_cloned_restored_moved_and_purged(sliced_cluster):
    cluster = sliced_cluster
    url = create_sliced_database(cluster, "large")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("UPDATE items SET version = 1 WHERE id % 10 = 0")
    expected = (ROW_COUNT, ROW_COUNT // 10, ROW_COUNT)
    assert "current, 8 slices on 12 nodes, at least 6 copies" in cluster.run("db", "status", "large").stdout
    assert cluster.run_json("db", "verify", "large")["page_count"] > ROW_COUNT * 384 // 8192

    for name, flags in [("cloned", []), ("copied", ["--full-copy"])]:
        assert read_digest(cluster.run("db", "clone", "large", name, *flags).stdout.strip()) == expected
    cluster.run("db", "resize", "large", "--min-replicas=1")
    wait_until(lambda: cluster.get_database_status("large")["replicas"], timeout_seconds=60)
    cluster.signal_compute("large")
    assert read_digest(url) == expected
    restored_url = cluster.run("db", "restore", "large", "--at=now", "--to=restored").stdout.strip()
    assert read_digest(restored_url) == expected

    for name in ("large", "cloned", "copied", "restored"):
        cluster.drop_database(name)
    wait_until(lambda: not list_files(cluster, "slices/*.slice"), timeout_seconds=120)


def test_a_new_leader_counts_slices_before_a_log_member_answers(sliced_cluster):
    cluster = sliced_cluster
    create_sliced_database(cluster, "large")
    log_members = cluster.get_database_status("large")["storage_nodes"]
    for name in [*log_members, "controller-1"]:
        cluster.run("node", "stop", name)
    cluster.run("node", "start", "controller-1")

    def list_slice_holders():
        return [node for node in cluster.get_nodes("storage") if node["name"] not in log_members]

    wait_until(lambda: all("database_count" in node for node in list_slice_holders()))
    assert [node["database_count"] for node in list_slice_holders()] == [1] * 6


def test_slices_stay_on_their_nodes_after_the_loss_of_etcd(sliced_cluster):
    cluster = sliced_cluster
    create_sliced_database(cluster, "large")
    expected_paths = set(list_files(cluster, "slices/*.slice"))
    control_nodes = cluster.get_nodes("etcd") + cluster.get_nodes("controller")
    for node in control_nodes:
        cluster.run("node", "stop", node["name"])
        if node["role"] == "etcd":
            shutil.rmtree(node["data_dir"])
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(lambda node: cluster.run("node", "start", node["name"]), control_nodes))
    wait_until(lambda: cluster.run("db", "status", "large", check=False).returncode == 0, timeout_seconds=120)
    wait_until(lambda: all("database_count" in node for node in cluster.get_nodes("storage")), 60)
    wait_until_current(cluster, "large", 12)
    assert set(list_files(cluster, "slices/*.slice")) == expected_paths


def test_the_status_says_why_a_database_is_not_sliced(start_cluster):
    flags = ["controller:--slice-above-mib=1", "controller:--inventory-seconds=1",
             "storage:--redo-memory-mib=16"]
    cluster = start_cluster("--gateways=1", *[f"--node-flag={flag}" for flag in flags])
    with psycopg.connect(cluster.create_database("shop", 1, 2), autocommit=True) as connection:
        connection.execute("CREATE TABLE seat AS SELECT repeat('x', 500) FROM generate_series(1, 40000)")
    reason = "has fewer than 3 storage nodes"
    wait_until(lambda: reason in cluster.get_database_status("shop").get("slicing_obstacle", ""), 90)
    assert reason in cluster.run("db", "status", "shop").stdout
