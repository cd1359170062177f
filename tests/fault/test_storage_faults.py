"""Storage nodes that are wiped, damaged, paused or rolled back under load end up with identical pages."""

import os
import random
import re
import shutil
import signal
import threading
import time
import urllib.request
from pathlib import Path

import psycopg
import pytest

from support.cluster import measure_directory_mib, wait_until

DATABASE_NAME = "counters"
ROW_COUNT = 50_000
PAGE_BYTES = 8192


class UpdateLoad:
    """One client that adds to random rows. No statement may fail."""

    def __init__(self, url):
        self.url = url
        self.commit_count = 0
        self.error = None
        self._is_stopping = threading.Event()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("create table counters (id int primary key, value int, padding bytea)")
            # The padding is 256 incompressible bytes, so the compressed log exceeds --redo-memory-mib.
            padding = " || ".join(f"md5(n || '-{index}')" for index in range(16))
            connection.execute(f"insert into counters select n, 0, decode({padding}, 'hex') "
                               f"from generate_series(1, {ROW_COUNT}) n")
        self._thread = threading.Thread(target=self._run)
        self._thread.start()

    def _run(self):
        try:
            with psycopg.connect(self.url, autocommit=True) as connection:
                while not self._is_stopping.is_set():
                    row_id = 1 + self.commit_count * 7919 % ROW_COUNT
                    connection.execute("update counters set value = value + 1 where id = %s", [row_id])
                    self.commit_count += 1
        except psycopg.Error as error:
            self.error = error

    def wait_for_commits(self, count=100):
        expected_count = self.commit_count + count
        wait_until(lambda: self.error or self.commit_count >= expected_count, 120)
        assert self.error is None

    def stop(self):
        self._is_stopping.set()
        self._thread.join()


@pytest.fixture
def private_cluster(start_cluster):
    # With little redo memory the table is checkpointed, so a rebuild copies pages and not only log.
    return start_cluster("--gateways", "1", "--node-flag", "storage:--redo-memory-mib=8")


@pytest.fixture
def load(private_cluster):
    update_load = UpdateLoad(private_cluster.create_database(DATABASE_NAME))
    update_load.wait_for_commits()
    yield update_load
    update_load.stop()


def read_metrics(node):
    with urllib.request.urlopen(f"http://{node['metrics_address']}/metrics") as response:
        return response.read().decode()


def verify_copies_and_rows(cluster, load, expects_repairs=False):
    """Compares the copies under load, then reads the table through a compute with a cold cache."""
    wait_until(lambda: all(node.get("trusted_volume_count") for node in cluster.get_nodes("storage")), 120)
    comparison = cluster.run_json("db", "verify", DATABASE_NAME)
    assert comparison["differing_page_count"] == 0
    assert expects_repairs or comparison["repaired_page_count"] == 0
    assert comparison["page_count"] > ROW_COUNT * 256 // PAGE_BYTES
    load.wait_for_commits()
    load.stop()
    old_pid = cluster.signal_compute(DATABASE_NAME)
    wait_until(lambda: cluster.get_database_status(DATABASE_NAME)["pid"] not in (None, 0, old_pid))
    with psycopg.connect(load.url) as connection:
        row = connection.execute("select count(*), sum(value) from counters").fetchone()
    assert row == (ROW_COUNT, load.commit_count)


def test_replaced_nodes_are_rebuilt(private_cluster, load):
    for name in ("storage-1", "storage-4"):
        private_cluster.run("node", "replace", name)
        load.wait_for_commits()
    verify_copies_and_rows(private_cluster, load)


def test_commits_go_on_while_two_nodes_are_paused(private_cluster, load):
    pids = [private_cluster.get_node(name)["pid"] for name in ("storage-2", "storage-5")]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        load.wait_for_commits(500)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    verify_copies_and_rows(private_cluster, load)


def test_a_lagging_copy_is_reported_and_catches_up_under_load(start_cluster):
    flags = ["--redo-memory-mib=8", "--repair-mib-per-second=2"]
    cluster = start_cluster("--gateways", "1", *(f"--node-flag=storage:{flag}" for flag in flags))
    url = cluster.create_database(DATABASE_NAME)
    stopped_names = ["storage-3", "storage-4"]

    def get_copies(state):
        copies = cluster.get_database_status(DATABASE_NAME)["copies"]
        return {copy["node"]: copy["lag_bytes"] for copy in copies if copy["state"] == state}

    def has_metric(pattern):
        return any(re.search(pattern, read_metrics(node), re.M) for node in cluster.get_nodes("controller"))

    for name in stopped_names:
        cluster.run("node", "stop", name)
    load = UpdateLoad(url)
    try:
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("create table filler (value text)")
            connection.execute("insert into filler select repeat('x', 1000) from generate_series(1, 8000)")
        assert sorted(get_copies("down")) == stopped_names
        for name in stopped_names:
            cluster.run("node", "start", name)
        wait_until(lambda: sum(lag_bytes > 2**20 for lag_bytes in get_copies("lagging").values()) == 2)
        for name in stopped_names:
            wait_until(lambda: has_metric(rf'^tusker_controller_copy_lag_bytes.*"{name}".* [1-9]'))
        assert has_metric(r"^tusker_controller_databases_without_spare_copy 1")

        wait_until(lambda: len(get_copies("current")) == 6, 60)
        wait_until(lambda: has_metric(r"^tusker_controller_databases_without_spare_copy 0"))
        for name in ("storage-5", "storage-6"):
            cluster.run("node", "stop", name)
        load.wait_for_commits()
    finally:
        load.stop()


def test_a_dropped_table_gives_its_disk_space_back(start_cluster):
    flags = ["--redo-memory-mib=8", "--retained-log-mib=0"]
    cluster = start_cluster("--gateways", "1", *(f"--node-flag=storage:{flag}" for flag in flags))
    directory = Path(cluster.get_node("storage-1")["data_dir"], "pages")

    with psycopg.connect(cluster.create_database(DATABASE_NAME), autocommit=True) as connection:
        connection.execute("create table filler (value bytea)")
        # Storage compresses each page, so the values are random.
        generator = random.Random(1)
        with connection.cursor().copy("copy filler from stdin") as copy:
            for value_bytes in [1000] * 25000 + [1000000] * 25:
                copy.write_row([generator.randbytes(value_bytes)])
        wait_until(lambda: measure_directory_mib(directory) > 45)
        connection.execute("drop table filler")
        # Further writes bring on the next checkpoint, which an idle volume would wait half a minute for.
        connection.execute("create table busy as select repeat('x', 100000) as value")
        rewrite = "update busy set value = repeat(md5(value), 3000)"
        wait_until(lambda: connection.execute(rewrite) and measure_directory_mib(directory) < 15, 120)


def test_zone_restored_from_a_snapshot_catches_up(private_cluster, load, tmp_path):
    directories = {name: private_cluster.get_node(name)["data_dir"] for name in ("storage-3", "storage-4")}
    for restores_snapshot in (False, True):
        for name, directory in directories.items():
            private_cluster.run("node", "stop", name)
            if restores_snapshot:
                shutil.rmtree(directory)
                shutil.copytree(tmp_path / name, directory)
            else:
                shutil.copytree(directory, tmp_path / name)
            private_cluster.run("node", "start", name)
        load.wait_for_commits(500)
    verify_copies_and_rows(private_cluster, load)


def test_damaged_pages_are_repaired(private_cluster, load):
    # A start removes the run files of an unpublished checkpoint, so damage to them needs no repair.
    node = private_cluster.get_node("storage-6")
    wait_until(lambda: re.search(r"^tusker_storage_checkpoints_total [1-9]", read_metrics(node), re.M))
    private_cluster.run("node", "stop", "storage-6")
    for path in Path(private_cluster.get_node("storage-6")["data_dir"]).glob("pages/*.run"):
        with path.open("r+b") as file:
            for offset in range(100, path.stat().st_size, 5 * PAGE_BYTES):
                file.seek(offset)
                file.write(b"damage")
    private_cluster.run("node", "start", "storage-6")
    verify_copies_and_rows(private_cluster, load, expects_repairs=True)
    metrics = read_metrics(private_cluster.get_node("storage-6"))
    assert re.search(r"^\w*repaired_pages_total [1-9]", metrics, re.MULTILINE)


def test_a_compute_paused_beyond_commit_timeout_reports_no_error(start_cluster):
    timeout_seconds = 3
    timeout_flag = f"controller:--commit-timeout-ms={timeout_seconds * 1000}"
    cluster = start_cluster("--gateways", "1", "--node-flag", timeout_flag)
    load = UpdateLoad(cluster.create_database(DATABASE_NAME))
    storage_pids = [node["pid"] for node in cluster.get_nodes("storage")]
    compute_pid = cluster.get_database_status(DATABASE_NAME)["pid"]
    # Storage is paused a little longer on both sides, so that a commit is waiting when the compute resumes.
    steps = [(storage_pids, signal.SIGSTOP, 0.2), ([compute_pid], signal.SIGSTOP, timeout_seconds + 0.5),
             ([compute_pid], signal.SIGCONT, 0.2), (storage_pids, signal.SIGCONT, 0)]
    try:
        load.wait_for_commits()
        for pids, signal_number, delay_seconds in steps:
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(delay_seconds)
        load.wait_for_commits()
    finally:
        load.stop()
