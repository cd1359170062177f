"""A new compute logs page images only once every storage node of its database can apply them."""

import re
import urllib.request

import psycopg

from support.cluster import BIN_DIRECTORY, wait_until
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from upgrade.test_rolling_upgrade import DATABASE_NAME, MixedCluster

pytestmark = needs_previous_release

ROW_COUNT = 20000
ROW_BYTES = 200


def read_log_bytes(cluster):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    address = cluster.control.nodes["storage-1"]["metrics_address"]
    with opener.open(f"http://{address}/metrics", timeout=30) as response:
        sample = re.search(r"^tusker_storage_appended_log_bytes_total (\S+)", response.read().decode(), re.M)
    return float(sample.group(1))


def measure_load(cluster, table_name):
    """Returns the bytes of log for each byte of rows."""
    start_bytes = read_log_bytes(cluster)
    with psycopg.connect(cluster.url, autocommit=True) as connection:
        connection.execute(f"CREATE TABLE {table_name} (id int PRIMARY KEY, body text)")
        with connection.cursor().copy(f"COPY {table_name} FROM STDIN") as copy:
            for row_id in range(ROW_COUNT):
                copy.write_row((row_id, "x" * ROW_BYTES))
    cluster.run("db", "verify", DATABASE_NAME)
    return (read_log_bytes(cluster) - start_bytes) / (ROW_COUNT * ROW_BYTES)


def restart_compute(cluster):
    old_pid = cluster.signal_compute(DATABASE_NAME)
    wait_until(lambda: cluster.get_database_status(DATABASE_NAME)["pid"] not in (None, 0, old_pid))


def test_images_wait_for_the_last_storage_node():
    with MixedCluster("--gateways", "1") as cluster:
        for role in ("storage", "controller", "agent"):
            for node in cluster.get_nodes(role):
                if node["name"] != "storage-6":
                    cluster.restart_node(node["name"])
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("upgrade")
        assert measure_load(cluster, "before_upgrade") > 0.9

        cluster.restart_node("storage-6")
        restart_compute(cluster)
        assert measure_load(cluster, "after_upgrade") < 0.5

        restart_compute(cluster)
        with psycopg.connect(cluster.url) as connection:
            for table_name in ("before_upgrade", "after_upgrade"):
                query = f"SELECT count(*), sum(length(body)) FROM {table_name}"
                assert connection.execute(query).fetchone() == (ROW_COUNT, ROW_COUNT * ROW_BYTES)


def test_slices_are_not_placed_on_a_storage_node_that_cannot_apply_images():
    def get_status():
        return cluster.get_database_status(DATABASE_NAME)

    flags = ["controller:--slice-above-mib=1", "controller:--slice-count=4",
             "controller:--inventory-seconds=1", "storage:--redo-memory-mib=8"]
    with MixedCluster("--gateways=1", "--storage-nodes=9", *[f"--node-flag={flag}" for flag in flags],
                      bin_directory=BIN_DIRECTORY) as cluster:
        cluster.control.refresh()
        name = cluster.control.get_names("spare-storage")[0]
        cluster.control.kill([name])
        cluster.control.wipe(name)
        cluster.start_node(name, PREVIOUS_DIRECTORY)
        with psycopg.connect(cluster.url, autocommit=True) as connection:
            connection.execute("CREATE TABLE seat AS SELECT md5(n::text) FROM generate_series(1, 300000) n")
        wait_until(lambda: {"slices", "slicing_obstacle"} & get_status().keys(), 90)
        assert f"node {name} has not reported" in get_status().get("slicing_obstacle", "")

        cluster.control.refresh()
        cluster.control.kill([name])
        cluster.start_node(name)
        wait_until(lambda: get_status().get("slices", {}).get("state") == "current", 90)
        cluster.run("db", "verify", DATABASE_NAME)
