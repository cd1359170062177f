"""A standby in a cluster that still has programs of the previous release."""

import time
from pathlib import Path

import psycopg
import pytest

from support.cluster import wait_until
from upgrade import test_earlier_releases
from upgrade.test_earlier_releases import DATABASE_NAME, OLD_DIRECTORY, MixedCluster

pytestmark = test_earlier_releases.pytestmark


def test_an_old_agent_starts_no_writer_from_the_files_of_a_standby():
    with MixedCluster("--compute-hosts", "2") as cluster:
        for node in cluster.get_nodes("controller") + cluster.get_nodes("agent"):
            cluster.restart_node(node["name"])
        cluster.bin_directory = test_earlier_releases.BIN_DIRECTORY
        wait_until(lambda: not cluster.run("db", "resize", DATABASE_NAME, "--min-replicas=1",
                                           check=False).returncode)
        read_only_url = cluster.run("db", "url", DATABASE_NAME, "--read-only").stdout.strip()
        reader = psycopg.connect(read_only_url, autocommit=True)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            reader.execute("CREATE TABLE t ()")
        cluster.run("upgrade")
        control = cluster.control
        wait_until(lambda: control.try_refresh() and control.get_standby().get("state") == "ready")
        writer, standby = control.database_status, control.get_standby()
        with reader:  # Its gateway is old, and has received a route with a replica.
            assert reader.execute("SELECT 1").fetchone() == (1,)
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                reader.execute("BEGIN READ WRITE; CREATE TABLE t ()")

        with psycopg.connect(cluster.url, autocommit=True) as connection:
            # Without a controller, the old agent has only the assignment on its disk.
            control.kill([*control.get_names("controller"), standby["host"], "standby"])
            cluster.start_node(standby["host"], OLD_DIRECTORY)
            log_path = Path(control.nodes[standby["host"]]["data_dir"]) / "computes" / writer["id"] / "log"
            wait_until(lambda: "cannot serve" in log_path.read_text())
            time.sleep(1)
            connection.execute("CREATE TABLE t AS SELECT 1")
        assert Path(f"/proc/{writer['pid']}/exe").exists()
