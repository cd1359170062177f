"""The procedure of docs/upgrading.md, from the programs of the previous release to this build."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from control_plane_support import move_database, query_value

from history.cluster_control import COMPUTE, ClusterControl
from history.onsale import OnSale
from history.records import Round
from support.cluster import BIN_DIRECTORY, Cluster, wait_until
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from upgrade.installation import install_programs, replace_compute

pytestmark = needs_previous_release

ONSALE_RATE = float(os.environ.get("TUSKER_ONSALE_RATE", 1500))
ONSALE_SESSION_COUNT = int(os.environ.get("TUSKER_ONSALE_SESSIONS", 500))
ONSALE_SECONDS = float(os.environ.get("TUSKER_ONSALE_SECONDS", 60))
DATABASE_NAME = "tickets"


class MixedCluster(Cluster):
    """Starts with the programs of `bin_directory`, and with one database."""

    def __init__(self, *up_arguments, bin_directory=PREVIOUS_DIRECTORY):
        super().__init__(*up_arguments, bin_directory=bin_directory)
        self.url = self.create_database(DATABASE_NAME)
        self.control = ClusterControl(self, DATABASE_NAME)

    def get_release_directory(self, name):
        self.control.refresh()
        return Path(f"/proc/{self.control.nodes[name]['pid']}/exe").resolve().parent

    def start_node(self, name, bin_directory=BIN_DIRECTORY):
        command = [bin_directory / "tusker", "--data-dir", self.data_directory, "node", "start", name]
        subprocess.run(command, check=True, timeout=150)

    def restart_node(self, name, bin_directory=BIN_DIRECTORY, downtime_seconds=0, is_wiped=False):
        """Like systemctl, it leaves an agent's computes running."""
        self.control.refresh()
        self.control.kill([name])
        if is_wiped:
            self.control.wipe(name)
        time.sleep(downtime_seconds)
        self.start_node(name, bin_directory)
        if name.startswith("storage"):
            wait_until(lambda: self.control.is_trusted(name), 60, f"{name} is trusted")
        wait_until(lambda: all(node.get("state", "up") == "up" for node in self.get_nodes() if node["pid"]))
        assert self.get_release_directory(name) == bin_directory

    def drain_gateway(self, name):
        self.signal_node(name, signal.SIGUSR1)
        wait_until(lambda: "draining" in (self.data_directory / f"nodes/{name}/log").read_text())


@contextlib.contextmanager
def run_stateful_session(url, key):
    """Commits on one connection throughout, and requires that its session state and every commit survive."""
    is_stopped = threading.Event()

    def commit_until_stopped(connection):
        commit_count, max_seconds = 0, 0
        while not is_stopped.wait(0.01) or commit_count == 0:
            start_time = time.monotonic()
            with connection.transaction():
                commit_count += 1
                assert connection.execute("EXECUTE increment").fetchone() == (commit_count, "Asia/Tokyo")
            max_seconds = max(max_seconds, time.monotonic() - start_time)
        print(f"session {key}: {commit_count} commits, the slowest in {max_seconds:.3f} s")

    with psycopg.connect(url, autocommit=True) as connection, ThreadPoolExecutor(1) as executor:
        connection.execute(f"""
            CREATE TABLE session_{key} AS SELECT 0 AS total; SET TimeZone = 'Asia/Tokyo';
            SELECT pg_advisory_lock({key}); PREPARE increment AS
            UPDATE session_{key} SET total = total + 1 RETURNING total, current_setting('TimeZone')""")
        future = executor.submit(commit_until_stopped, connection)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()
        assert connection.execute(f"SELECT pg_advisory_unlock({key})").fetchone() == (True,)
        connection.execute(f"DROP TABLE session_{key}")


def require_catch_up(cluster, name, bin_directory):
    for fault in ({"downtime_seconds": 2}, {"is_wiped": True}):
        start_time = time.monotonic()
        cluster.restart_node(name, bin_directory, **fault)
        restart_seconds = time.monotonic() - start_time
        cluster.run("db", "verify", DATABASE_NAME)
        print(f"{name} with {fault} was trusted after {restart_seconds:.1f} s, "
              f"and verified after {time.monotonic() - start_time:.1f} s")


def upgrade_storage_nodes(cluster, has_faults):
    old_directory = cluster.bin_directory
    for number in range(1, 7):
        cluster.restart_node(f"storage-{number}")
        if has_faults and number == 1:  # All of its peers are old.
            require_catch_up(cluster, "storage-1", BIN_DIRECTORY)
        if has_faults and number == 5:  # All of its peers are new.
            require_catch_up(cluster, "storage-6", old_directory)


@pytest.mark.parametrize("has_faults", [False, True])
@pytest.mark.timing
@pytest.mark.heavy
def test_upgrade_at_the_peak_of_an_onsale_fails_no_transaction(tmp_path, has_faults):
    def print_progress(step):
        print(f"{step} were upgraded after {time.monotonic() - start_time:.1f} s")

    flags = ["--compute-hosts", "2", "--controllers", "2", "--gateways", "5"]
    with MixedCluster(*flags) as cluster:
        cluster.run("node", "stop", "gateway-5")
        old_gateways = [f"gateway-{number}" for number in range(1, 5)]
        record = Round(number=1, seed=0, account_count=0)
        onsale = OnSale(cluster.url, ONSALE_RATE, ONSALE_SESSION_COUNT, ONSALE_SECONDS, record, tmp_path)
        with onsale, run_stateful_session(cluster.url, key=1):
            start_time = time.monotonic()
            upgrade_storage_nodes(cluster, has_faults)
            print_progress("the storage nodes")
            cluster.restart_node("controller-1")
            if has_faults:  # The old controller leads again, after the new one has.
                time.sleep(3)
                cluster.restart_node("controller-1", downtime_seconds=5)
            for name in ("controller-2", "agent-1", "agent-2"):
                cluster.restart_node(name)
            cluster.bin_directory = BIN_DIRECTORY
            print_progress("the controllers and agents")
            assert cluster.get_release_directory(COMPUTE) == PREVIOUS_DIRECTORY
            cluster.run("upgrade")
            assert cluster.get_release_directory(COMPUTE) == BIN_DIRECTORY
            print_progress("the computes")

            cluster.start_node("gateway-5")
            for name in old_gateways:
                cluster.drain_gateway(name)
            with run_stateful_session(cluster.url, key=2):
                for host in ("agent-1", "agent-2") * has_faults:  # Through gateways of both releases.
                    cluster.run("db", "move", DATABASE_NAME, "--host", host)
            upgrade_seconds = time.monotonic() - start_time
        print(f"the upgrade took {upgrade_seconds:.1f} s: {record.onsale_report.get('figures')}")
        assert [check for check in record.onsale_report["checks"] if not check["passed"]] == []
        assert upgrade_seconds < ONSALE_SECONDS, "the peak ended before the upgrade did"
        for name in old_gateways:
            wait_until(lambda: cluster.get_release_directory(name) == BIN_DIRECTORY)
        cluster.run("db", "verify", DATABASE_NAME)


def test_every_setting_of_an_old_session_survives():
    def read_settings():
        return [connection.execute("SELECT current_setting(%s)", [name]).fetchone() for name in names]

    with MixedCluster("--gateways", "1") as cluster, psycopg.connect(cluster.url) as connection:
        connection.autocommit = True
        connection.execute("SET app.tenant = 'a'; CREATE SEQUENCE s START 7; SELECT nextval('s')")
        names = ["app.tenant"]
        for (name,) in connection.execute("SELECT name FROM pg_settings").fetchall():
            with contextlib.suppress(psycopg.DatabaseError):  # Some cannot be changed.
                connection.execute("SELECT set_config(%s, current_setting(%s), false)", [name, name])
                names.append(name)
        expected_settings = read_settings()
        assert len(expected_settings) > 20
        for name in ("controller-1", "agent-1"):
            cluster.restart_node(name)
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("upgrade")
        assert cluster.get_release_directory(COMPUTE) == BIN_DIRECTORY
        assert read_settings() == expected_settings
        assert connection.execute("SELECT currval('s'), nextval('s') > 7").fetchone() == (7, True)


@pytest.mark.parametrize("gateway_directory", [PREVIOUS_DIRECTORY, BIN_DIRECTORY], ids=["old", "new"])
def test_sessions_survive_crashes_of_an_old_and_a_new_compute(tmp_path, gateway_directory):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(PREVIOUS_DIRECTORY, tmp_path)
    (tmp_path / "tusker-gateway").unlink()
    (tmp_path / "tusker-gateway").symlink_to(gateway_directory / "tusker-gateway")
    with (MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster,
          psycopg.connect(cluster.url, autocommit=True) as idle):
        idle.execute("CREATE TABLE items (id int)")
        for index, next_directory in enumerate([PREVIOUS_DIRECTORY, BIN_DIRECTORY, BIN_DIRECTORY]):
            with psycopg.connect(cluster.url, autocommit=True) as writer:
                idle.execute(f"SET app.tenant = {index}; INSERT INTO items VALUES (1)")
                writer.execute("BEGIN; INSERT INTO items VALUES (2)")
                replace_compute(next_directory, tmp_path)
                pid = cluster.signal_compute(DATABASE_NAME)
                wait_until(lambda: (status := cluster.get_database_status(DATABASE_NAME))["state"] == "ready"
                           and status["pid"] not in (None, pid))
                assert idle.execute("SHOW app.tenant").fetchone() == (str(index),)
                with pytest.raises(psycopg.errors.SerializationFailure):
                    writer.execute("COMMIT")
                assert idle.execute("SELECT sum(id) FROM items").fetchone() == (index + 1,)


def test_database_of_an_upgraded_host_never_goes_to_an_old_one():
    with MixedCluster("--compute-hosts", "2", "--gateways", "2") as cluster:
        cluster.run("db", "move", DATABASE_NAME, "--host", "agent-2")
        upgrade_storage_nodes(cluster, has_faults=False)
        for name in ("controller-1", "agent-1"):
            cluster.restart_node(name)
        cluster.bin_directory = BIN_DIRECTORY
        new_urls = [cluster.create_database(name) for name in ("a", "b", "c")]
        with run_stateful_session(cluster.url, key=1):
            cluster.run("db", "move", DATABASE_NAME, "--host", "agent-1")
            for command in (["db", "move", DATABASE_NAME, "--host", "agent-2"], ["upgrade"]):
                with pytest.raises(RuntimeError, match="older release"):
                    cluster.run(*command)

        def list_hosts():
            return {database["host"] for database in cluster.run_json("db", "list")["databases"]}

        cluster.run("node", "stop", "agent-1")
        cluster.restart_node("controller-1")  # It has never had a connection to agent-1.
        time.sleep(6)
        assert list_hosts() == {"agent-1"}
        cluster.restart_node("agent-2")
        wait_until(lambda: list_hosts() == {"agent-2"})
        assert [query_value(url, "SELECT 1") for url in (cluster.url, *new_urls)] == [1] * 4


def test_prepared_literal_keeps_its_value_through_an_upgrade(tmp_path):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(PREVIOUS_DIRECTORY, tmp_path)
    with (MixedCluster("--gateways", "1", "--compute-hosts", "2", bin_directory=tmp_path) as cluster,
          psycopg.connect(cluster.url, autocommit=True) as connection):
        connection.execute("CREATE TABLE event (id int PRIMARY KEY, starts_at timestamptz)")
        connection.execute("PREPARE add AS INSERT INTO event VALUES ($1, '2027-03-01 10:00')")
        connection.execute("SET TIME ZONE 'Asia/Tokyo'; EXECUTE add(1)")
        replace_compute(BIN_DIRECTORY, tmp_path)
        move_database(cluster, DATABASE_NAME)
        connection.execute("EXECUTE add(2)")
        assert connection.execute("SELECT count(DISTINCT starts_at) FROM event").fetchone() == (1,)
        connection.execute("CREATE INDEX ON event (starts_at)")
        connection.execute("EXECUTE add(3)")
        assert connection.execute("SELECT count(DISTINCT starts_at) FROM event").fetchone() == (2,)
