"""A crash ends a session with 57P02 if its gateway or either compute runs c96bea4, without resumption."""

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY, wait_until
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster, pytestmark  # noqa: F401

DIRECTORIES = {"old": OLD_DIRECTORY, "new": BIN_DIRECTORY}


def crash_compute(cluster):
    pid = cluster.signal_compute(DATABASE_NAME)
    wait_until(lambda: (status := cluster.get_database_status(DATABASE_NAME))["state"] == "ready"
               and status["pid"] not in (None, pid))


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
