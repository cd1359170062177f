"""This build beside the programs of the releases before the previous one."""

import contextlib
import os
import time
from pathlib import Path

import psycopg
import pytest

from history.cluster_control import COMPUTE
from support.cluster import BIN_DIRECTORY, wait_until
from upgrade import test_rolling_upgrade
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, run_stateful_session, upgrade_storage_nodes

pytestmark = pytest.mark.skipif(
    not {"TUSKER_OLD_BIN_DIR", "TUSKER_FORMAT_2_BIN_DIR", "TUSKER_FORMAT_3_BIN_DIR"} <= os.environ.keys(),
    reason="the variables of docs/upgrading.md do not name the earlier releases",
)

OLD_DIRECTORY = Path(os.environ.get("TUSKER_OLD_BIN_DIR", "")).resolve()
# ce991b7, whose computes have an earlier transaction format.
FORMAT_2_DIRECTORY = Path(os.environ.get("TUSKER_FORMAT_2_BIN_DIR", "")).resolve()
# 3571bf99, which is 0.2.0.
FORMAT_3_DIRECTORY = Path(os.environ.get("TUSKER_FORMAT_3_BIN_DIR", "")).resolve()


class MixedCluster(test_rolling_upgrade.MixedCluster):
    def __init__(self, *up_arguments, bin_directory=OLD_DIRECTORY):
        super().__init__(*up_arguments, bin_directory=bin_directory)


def query_upper_case(url):
    with psycopg.connect(url) as connection:
        return connection.execute("SELECT upper('é')").fetchone()[0]


def test_database_of_an_upgraded_host_never_goes_to_an_old_one():
    with MixedCluster("--compute-hosts", "2", "--gateways", "2", bin_directory=FORMAT_2_DIRECTORY) as cluster:
        with psycopg.connect(cluster.url) as connection:  # An empty database would take the new locale.
            connection.execute("CREATE TABLE t (name text)")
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
        assert query_upper_case(cluster.url) == "É"
        assert [query_upper_case(url) for url in new_urls] == ["É"] * 3


def test_old_compute_refuses_a_database_that_a_new_one_has_opened(tmp_path):
    def install_compute(bin_directory):
        replace_compute(bin_directory, tmp_path)
        cluster.control.refresh()
        cluster.control.kill([COMPUTE])

    install_programs(FORMAT_2_DIRECTORY, tmp_path)
    with MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        with contextlib.closing(psycopg.connect(cluster.url)) as connection:
            connection.execute("CREATE TABLE t AS SELECT 1 AS n FROM generate_series(1, 10000)")
            connection.commit()
            connection.execute("UPDATE t SET n = 2")  # The new compute has to roll this back.
            with psycopg.connect(cluster.url) as other_connection:
                other_connection.execute("CREATE TABLE later_commit (n int)")
            install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url) as connection:
            connection.execute("ALTER TABLE t ALTER n SET (counter = true)")
        install_compute(FORMAT_2_DIRECTORY)
        (log_path,) = cluster.data_directory.glob("nodes/*/data/computes/*/log")
        wait_until(lambda: "transaction format version 3" in log_path.read_text())
        with pytest.raises(psycopg.OperationalError):
            psycopg.connect(cluster.url, connect_timeout=2)
        install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url) as connection:
            assert connection.execute("SELECT sum(n) FROM t").fetchone() == (10000,)


def test_new_gateway_serves_an_old_compute_and_its_successor():
    with MixedCluster("--gateways", "1") as cluster:
        for name in ("controller-1", "agent-1", "gateway-1"):
            cluster.restart_node(name)
        cluster.bin_directory = BIN_DIRECTORY
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(cluster.url, user="unknown")
        with run_stateful_session(cluster.url, key=1), psycopg.connect(cluster.url) as connection:
            assert connection.execute(f"SELECT length('{'x' * 8000}')").fetchone() == (8000,)
            connection.commit()
            assert cluster.get_release_directory(COMPUTE) == OLD_DIRECTORY
            cluster.run("upgrade")
            connection.execute("CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'")
            assert connection.execute("SELECT get_one()").fetchone() == (1,)
