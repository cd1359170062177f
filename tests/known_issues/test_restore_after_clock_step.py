"""Open bugs of restores."""

import os
import subprocess
import time
from pathlib import Path

import pytest
from control_plane_support import create_with_row, query_value
from test_archive import IDS_SQL, get_time

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a step forward looks like an idle period")
def test_a_time_after_a_corrected_step_of_the_clock_can_be_restored(start_cluster, tmp_path):
    shim_path = tmp_path / "clock_shim.so"
    source_path = Path(__file__).parents[1] / "integration/backups/clock_shim.c"
    compiler_flags = ["-shared", "-fPIC", "-DOFFSET_SECONDS=3600"]
    subprocess.run(["cc", *compiler_flags, "-o", shim_path, source_path], check=True)
    (tmp_path / "archive").mkdir()
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path / "archive")
    url = create_with_row(cluster, "source")

    def insert_and_archive(row_id):
        paths = set(tmp_path.glob("archive/*/log-*"))
        query_value(url, f"INSERT INTO t VALUES ({row_id}) RETURNING id")
        wait_until(lambda: set(tmp_path.glob("archive/*/log-*")) - paths)

    for row_id, variables in ((2, {"LD_PRELOAD": str(shim_path)}), (3, {})):
        cluster.run("node", "stop", "agent-1")
        command = cluster.make_command("node", "start", "agent-1")
        subprocess.run(command, env=os.environ | variables, check=True)
        pid = cluster.signal_compute("source")
        wait_until(lambda: (status := cluster.get_database_status("source"))["state"] == "ready"
                   and status["pid"] != pid)
        insert_and_archive(row_id)
    time.sleep(6)  # A restore tolerates a step back of 5 s.
    result = cluster.run("db", "restore", "source", "--at", get_time(), "--to", "restored", check=False)
    assert "ambiguous" not in result.stderr
    assert query_value(result.stdout.strip(), IDS_SQL) == [1, 2, 3]
