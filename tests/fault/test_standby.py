"""A warm standby: its placement, cache, size and usage, and its promotion."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from integration.control_plane_support import read_metric
from support.cluster import Cluster, read_memory_bytes, wait_until

MIB = 1 << 20


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--compute-hosts", "4") as cluster:
        yield cluster


class Database:
    """Has one table, which is cached."""

    def __init__(self, cluster, row_count=40_000, min_replicas=1):
        self.cluster = cluster
        self.name = cluster.make_database_name()
        self.url = cluster.run("db", "create", self.name, "--min-units=8", "--max-units=8",
                               f"--min-replicas={min_replicas}").stdout.strip()
        self.execute("create table items (id int primary key, version int, body text)")
        self.execute(
            f"insert into items select id, 0, repeat('x', 1000) from generate_series(1, {row_count}) id")

    def execute(self, statement):
        with psycopg.connect(self.url, autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchone() if cursor.description else None

    def get_status(self):
        return self.cluster.get_database_status(self.name)

    def wait_for_standby(self, is_expected=lambda standby: standby["buffer_pool_bytes"] > 38 * MIB):
        def find_standby():
            return next((standby for standby in self.get_status()["replicas"]
                         if standby["state"] == "ready" and is_expected(standby)), None)

        return wait_until(find_standby, 60, "the standby is ready")

    def wait_for_mirrored_cache(self):
        return self.wait_for_standby(
            lambda standby: standby["buffer_pool_bytes"] >= self.get_status()["buffer_pool_bytes"] - MIB // 4)

    def check_promotion(self, standby, version_sum):
        wait_until(lambda: (status := self.get_status())["state"] == "ready"
                   and status["pid"] == standby["pid"], 30, "the standby serves")
        log = self.cluster.run("db", "logs", self.name).stdout
        assert int(log.rpartition("promoted with ")[2].split()[0]) >= 38
        assert self.execute("select sum(version) from items") == (version_sum,)
        assert self.get_status()["page_misses"] < 200


@pytest.fixture
def database(cluster):
    database = Database(cluster)
    yield database
    cluster.run("up")
    cluster.drop_database(database.name)


def is_running(pid):
    return Path(f"/proc/{pid}/exe").exists()


def test_a_crash_promotes_the_standby_with_its_cache(database):
    zones = {node["name"]: node["zone"] for node in database.cluster.get_nodes("agent")}
    for round_number in (1, 2):
        standby = database.wait_for_mirrored_cache()
        assert zones[standby["host"]] != zones[database.get_status()["host"]]
        pid = database.get_status()["pid"]
        with psycopg.connect(database.url) as uncommitted:
            uncommitted.execute("update items set version = 1000 where id <= 100")
            database.execute("update items set version = version + 1 where id > 30000")
            os.kill(pid, signal.SIGKILL)
            database.check_promotion(standby, round_number * 10_000)
            uncommitted.close()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_host_promotes_the_standby(database, signal_number):
    standby = database.wait_for_mirrored_cache()
    database.execute("update items set version = 1")
    status = database.get_status()
    pids = [database.cluster.get_node(status["host"])["pid"], status["pid"]]
    for pid in pids:
        os.kill(pid, signal_number)
    try:
        database.check_promotion(standby, 40_000)
    finally:
        for pid in filter(is_running, pids):
            os.kill(pid, signal.SIGCONT)
    wait_until(lambda: not is_running(status["pid"]))
    assert database.wait_for_standby()["host"] != standby["host"]


def test_commits_go_on_while_the_standby_is_paused_or_killed(database):
    standby = database.wait_for_mirrored_cache()
    writer_pid = database.get_status()["pid"]
    os.kill(standby["pid"], signal.SIGSTOP)
    try:
        database.execute("update items set version = 1, body = repeat('y', 1000)")
    finally:
        if is_running(standby["pid"]):  # Its agent restarts it after 2 s.
            os.kill(standby["pid"], signal.SIGCONT)
    killed_pid = database.wait_for_standby()["pid"]
    os.kill(killed_pid, signal.SIGKILL)
    database.execute("update items set version = 2")
    database.wait_for_standby(lambda standby: standby["pid"] != killed_pid)
    standby = database.wait_for_mirrored_cache()
    assert database.cluster.signal_compute(database.name) == writer_pid
    database.check_promotion(standby, 80_000)


def test_a_hung_standby_is_restarted_on_its_host(database):
    hung_standby = database.wait_for_standby()
    os.kill(hung_standby["pid"], signal.SIGSTOP)
    successor = database.wait_for_standby(lambda standby: standby["pid"] != hung_standby["pid"])
    assert successor["host"] == hung_standby["host"]


def test_the_standby_follows_the_size_and_is_metered_until_it_is_removed(database):
    cluster = database.cluster
    standby = database.wait_for_standby()
    cluster.resize_database(database.name, 1, 1)
    assert database.wait_for_standby(lambda standby: standby["units"] == 1)["pid"] == standby["pid"]
    assert read_memory_bytes(standby["pid"]) <= database.get_status()["memory_cap_bytes"]
    cluster.resize_database(database.name, 12, 12)
    database.wait_for_standby(lambda standby: standby["units"] == 12)
    metric_name = f'tusker_replica_units{{database="{database.name}"}}'
    assert read_metric(cluster.get_node(standby["host"]), metric_name) == 12

    cluster.run("db", "resize", database.name, "--min-replicas=0")
    wait_until(lambda: not is_running(standby["pid"]))
    assert database.get_status()["replicas"] == []
    [usage] = wait_until(lambda: [row for row in cluster.run_json("usage")["usage"]
                                  if row["name"] == database.name and row["replica_unit_seconds"] > 0])
    assert usage["replica_unit_seconds"] <= usage["unit_seconds"]


def test_a_drop_ends_the_standby_and_an_undrop_restores_it(database):
    pid = database.wait_for_standby()["pid"]
    database.cluster.run("db", "drop", database.name)
    wait_until(lambda: not is_running(pid))
    database.cluster.run("db", "undrop", database.name)
    database.wait_for_standby(lambda standby: standby["units"] == 8)


def test_a_move_warms_its_destination_without_billing_a_replica(cluster):
    database = Database(cluster, row_count=80_000, min_replicas=0)
    host = next(node["name"] for node in cluster.get_nodes("agent")
                if node["name"] != database.get_status()["host"])
    with psycopg.connect(database.url, autocommit=True) as connection:
        connection.execute("create temporary table kept as select 7")
        assert "warming" in cluster.run("db", "move", database.name, "--host", host).stderr
        assert connection.execute("select * from kept").fetchone() == (7,)
    status = database.get_status()
    assert (status["host"], status["replicas"]) == (host, [])
    database.check_promotion(status, 0)
    cluster.drop_database(database.name)
    time.sleep(2)  # An agent reports the usage of a compute about a second after its end.
    rows = wait_until(lambda: cluster.run_json("usage", database.name)["usage"])
    assert {row["replica_unit_seconds"] for row in rows} == {0}


def test_concurrent_moves_to_different_hosts_finish(cluster):
    database = Database(cluster, row_count=80_000, min_replicas=0)
    hosts = {node["name"] for node in cluster.get_nodes("agent")} - {database.get_status()["host"]}

    def move_database(host):
        return cluster.run("db", "move", database.name, "--host", host, check=False, timeout=45).returncode

    with ThreadPoolExecutor() as executor:
        # A move fails if the next one takes the database away before it serves.
        assert 0 in list(executor.map(move_database, hosts))
    assert database.get_status()["host"] in hosts
    assert database.execute("select count(*) from items") == (80_000,)
    cluster.drop_database(database.name)


@pytest.mark.parametrize("flag", ["--min-replicas=9", "--min-replicas=-1", "--max-replicas=1"])
def test_other_replica_counts_are_refused(cluster, flag):
    result = cluster.run("db", "create", "refused", flag, check=False)
    assert result.returncode != 0 and "must be equal, and between 0 and 8" in result.stderr


def test_a_standby_needs_a_second_host(start_cluster):
    result = start_cluster().run("db", "create", "refused", "--min-replicas=1", check=False)
    assert result.returncode != 0 and "needs 2 compute hosts" in result.stderr
