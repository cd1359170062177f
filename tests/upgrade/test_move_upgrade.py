"""Moves between the previous release's compute and this one's, in both directions."""

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, MixedCluster

pytestmark = needs_previous_release


@pytest.mark.parametrize("gateway_directory", [PREVIOUS_DIRECTORY, BIN_DIRECTORY], ids=["old", "new"])
def test_idle_sessions_survive_moves_between_releases(tmp_path, gateway_directory):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(PREVIOUS_DIRECTORY, tmp_path)
    # Beside upgraded storage nodes, a new compute raises the redo version, and an old one cannot follow it.
    for name, directory in ("tusker-gateway", gateway_directory), ("tusker-storage", PREVIOUS_DIRECTORY):
        (tmp_path / name).unlink()
        (tmp_path / name).symlink_to(directory / name)
    with (MixedCluster("--gateways", "1", "--compute-hosts", "2", bin_directory=tmp_path) as cluster,
          psycopg.connect(cluster.url, autocommit=True) as idle,
          psycopg.connect(cluster.url, autocommit=True) as holder):
        idle.execute("PREPARE read_tenant AS SELECT current_setting('app.tenant')")
        holder.execute("SELECT pg_advisory_lock(1)")
        for index, next_directory in enumerate([BIN_DIRECTORY, BIN_DIRECTORY, PREVIOUS_DIRECTORY]):
            idle.execute(f"SET app.tenant = {index}")
            replace_compute(next_directory, tmp_path)
            host = cluster.get_database_status(DATABASE_NAME)["host"]
            cluster.run("db", "move", DATABASE_NAME, "--host", "agent-1" if host == "agent-2" else "agent-2")
            assert idle.execute("EXECUTE read_tenant").fetchone() == (str(index),)
            assert idle.execute("SELECT pg_try_advisory_lock(1)").fetchone() == (False,)
        assert holder.execute("SELECT pg_advisory_unlock(1)").fetchone() == (True,)
