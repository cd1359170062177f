"""`tusker upgrade` within one release, which needs no second build."""

import subprocess

import psycopg

from support.cluster import BIN_DIRECTORY, Cluster, wait_until
from upgrade.installation import install_programs, replace_compute


def test_only_outdated_computes_are_replaced_and_a_transaction_delays_only_its_own(tmp_path):
    def list_values(field):
        return {name: cluster.get_database_status(name)[field] for name in urls}

    install_programs(BIN_DIRECTORY, tmp_path)
    with Cluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        urls = {name: cluster.create_database(name) for name in "abc"}
        cluster.create_database("dropped")
        cluster.run("db", "drop", "dropped")
        replace_compute(BIN_DIRECTORY, tmp_path)
        cluster.run("upgrade", "b")
        assert list_values("is_outdated") == {"a": True, "b": False, "c": True}

        with psycopg.connect(urls["a"]) as connection:
            connection.execute("CREATE TABLE t AS SELECT 1")
            with subprocess.Popen(cluster.make_command("upgrade"), stderr=subprocess.PIPE) as command:
                try:
                    assert b"waiting for a: the session with pid" in command.stderr.readline()
                    wait_until(lambda: list_values("is_outdated") == {"a": True, "b": False, "c": False})
                finally:
                    connection.commit()
                assert command.wait(60) == 0
            assert connection.execute("TABLE t").fetchall() == [(1,)]

        pids = list_values("pid")
        cluster.run("upgrade")
        assert list_values("pid") == pids and not any(list_values("is_outdated").values())
        assert "does not exist" in cluster.run("upgrade", "dropped", check=False).stderr


def test_a_database_that_is_dropped_meanwhile_is_skipped(tmp_path):
    install_programs(BIN_DIRECTORY, tmp_path)
    with Cluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        connections = {name: psycopg.connect(cluster.create_database(name)) for name in "ab"}
        for connection in connections.values():
            connection.execute("CREATE TABLE t AS SELECT 1")
        replace_compute(BIN_DIRECTORY, tmp_path)
        with subprocess.Popen(cluster.make_command("upgrade"), stderr=subprocess.PIPE) as command:
            try:
                assert b"waiting for a" in command.stderr.readline()
                cluster.run("db", "drop", "a")
            finally:
                for connection in connections.values():
                    connection.close()
            command.communicate(timeout=60)
        assert command.returncode == 0 and not cluster.get_database_status("b")["is_outdated"]


def test_a_database_with_a_standby_is_upgraded_by_its_promotion(tmp_path):
    def list_ready_pids():
        replicas = cluster.get_database_status("a")["replicas"]
        return {replica["pid"] for replica in replicas if replica["state"] == "ready"}

    install_programs(BIN_DIRECTORY, tmp_path)
    with Cluster("--compute-hosts", "2", bin_directory=tmp_path) as cluster:
        url = cluster.run("db", "create", "a", "--min-units=2", "--min-replicas=1").stdout.strip()
        outdated_pids = wait_until(list_ready_pids)
        replace_compute(BIN_DIRECTORY, tmp_path)
        [pid] = wait_until(lambda: list_ready_pids() - outdated_pids)
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("CREATE TEMPORARY TABLE t AS SELECT 1")
            cluster.run("upgrade")
            assert connection.execute("TABLE t").fetchall() == [(1,)]
        status = cluster.get_database_status("a")
        assert (status["pid"], status["is_outdated"]) == (pid, False)
