"""A crash of the compute during an upgrade. c96bea4 resumes no session, and 0.2.0 writes no session marks."""

import os
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import psycopg
import pytest
from control_plane_support import move_database, query_value

from support.cluster import BIN_DIRECTORY, wait_until
from upgrade.installation import install_programs, replace_compute
from upgrade.test_earlier_releases import DATABASE_NAME, OLD_DIRECTORY, MixedCluster, pytestmark  # noqa: F401

DIRECTORIES = {"old": OLD_DIRECTORY, "new": BIN_DIRECTORY}


def crash_compute(cluster):
    pid = cluster.signal_compute(DATABASE_NAME)
    wait_until(lambda: (status := cluster.get_database_status(DATABASE_NAME))["state"] == "ready"
               and status["pid"] not in (None, pid))


def has_session(url, connection, state):
    return query_value(url, "SELECT count(*) FROM pg_stat_activity "
                            f"WHERE pid = {connection.pgconn.backend_pid} AND state = '{state}'")


@pytest.mark.parametrize("gateway, computes",
                         [("old", ["new", "new"]), ("new", ["old", "old", "new", "new"])])
def test_crash_with_mixed_releases(tmp_path, gateway, computes):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(DIRECTORIES[computes[0]], tmp_path)
    (tmp_path / "tusker-gateway").unlink()
    (tmp_path / "tusker-gateway").symlink_to(DIRECTORIES[gateway] / "tusker-gateway")
    with MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        assert cluster.get_release_directory("gateway-1") == DIRECTORIES[gateway]
        for index, (crashed_compute, next_compute) in enumerate(zip(computes, computes[1:])):
            with (psycopg.connect(cluster.url, autocommit=True) as idle,
                  psycopg.connect(cluster.url, autocommit=True) as writer):
                idle.execute(f"SET app.tenant = 7; CREATE TABLE items_{index} AS SELECT 1 AS id")
                writer.execute(f"BEGIN; INSERT INTO items_{index} VALUES (2)")
                replace_compute(DIRECTORIES[next_compute], tmp_path)
                crash_compute(cluster)
                with psycopg.connect(cluster.url) as reader:
                    assert reader.execute(f"TABLE items_{index}").fetchall() == [(1,)]
                if "old" in (gateway, crashed_compute, next_compute):
                    for connection in idle, writer:
                        with pytest.raises(psycopg.OperationalError, match="compute process ended"):
                            connection.execute("COMMIT")
                        assert connection.closed
                else:
                    assert idle.execute("SHOW app.tenant").fetchone() == ("7",)
                    with pytest.raises(psycopg.errors.SerializationFailure):
                        writer.execute("COMMIT")


@pytest.mark.skipif("TUSKER_FORMAT_3_BIN_DIR" not in os.environ, reason="needs the programs of release 0.2.0")
@pytest.mark.parametrize("gateway", ["0.2.0", "new"])
def test_crash_beside_the_release_without_marks(tmp_path, gateway):
    directories = {"0.2.0": Path(os.environ["TUSKER_FORMAT_3_BIN_DIR"]).resolve(), "new": BIN_DIRECTORY}
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(directories["0.2.0"], tmp_path)
    (tmp_path / "tusker-gateway").unlink()
    (tmp_path / "tusker-gateway").symlink_to(directories[gateway] / "tusker-gateway")
    with (MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster,
          psycopg.connect(cluster.url, autocommit=True) as idle, ThreadPoolExecutor(1) as executor):
        idle.execute("CREATE TABLE items (id int)")
        for index, (crashed, following) in enumerate(pairwise(["0.2.0", "new", "new", "0.2.0"])):
            with (psycopg.connect(cluster.url, autocommit=True) as writer,
                  psycopg.connect(cluster.url, autocommit=True) as sleeper):
                idle.execute(f"SET app.tenant = {index}; INSERT INTO items VALUES (1)")
                writer.execute("BEGIN; INSERT INTO items VALUES (2); SET LOCAL TimeZone = 'Asia/Tokyo'")
                sleep = executor.submit(sleeper.execute, "SELECT pg_sleep(100)")
                wait_until(lambda: has_session(cluster.url, sleeper, "active"))
                replace_compute(directories[following], tmp_path)
                crash_compute(cluster)
                # Whether that statement has changed its session is not recorded by 0.2.0.
                assert "compute process ended" in str(sleep.exception())
                assert sleeper.closed == (crashed == "0.2.0")
                wait_until(lambda: has_session(cluster.url, idle, "idle"))
                assert idle.execute("SHOW app.tenant").fetchone() == (str(index),)
                with pytest.raises(psycopg.errors.SerializationFailure):
                    writer.execute("COMMIT")
                assert following == "0.2.0" or writer.info.parameter_status("TimeZone") == "UTC"


def test_prepared_literal_keeps_its_value_through_an_upgrade(tmp_path):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(OLD_DIRECTORY, tmp_path)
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


def test_prepared_nullif_keeps_its_type_through_an_upgrade(tmp_path):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(OLD_DIRECTORY, tmp_path)
    with (MixedCluster("--gateways", "1", "--compute-hosts", "2", bin_directory=tmp_path) as cluster,
          psycopg.connect(cluster.url, autocommit=True) as connection):
        connection.execute("""CREATE TABLE show AS SELECT timestamp '2027-03-01 20:00' AS starts_at;
            PREPARE get_start AS SELECT NullIf(starts_at, timestamptz 'epoch') FROM show""")
        expected = connection.execute("EXECUTE get_start").fetchall()
        replace_compute(BIN_DIRECTORY, tmp_path)
        for _ in range(2):
            move_database(cluster, DATABASE_NAME)
            assert connection.execute("EXECUTE get_start").fetchall() == expected
