"""Restores of commits that a compute made while its host's clock was ahead."""

import os
import re
import subprocess
from pathlib import Path

from control_plane_support import create_with_row, query_value
from test_archive import IDS_SQL, get_time

from support.cluster import wait_until


def test_a_time_after_a_corrected_step_of_the_clock_can_be_restored(start_cluster, tmp_path):
    shim_path, source_path = tmp_path / "clock_shim.so", Path(__file__).with_name("clock_shim.c")
    compiler_flags = ["-shared", "-fPIC", "-DOFFSET_SECONDS=3600"]
    subprocess.run(["cc", *compiler_flags, "-o", shim_path, source_path], check=True)
    (tmp_path / "archive").mkdir()
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path / "archive")
    url = create_with_row(cluster, "source")

    def restart_compute(variables):
        cluster.run("node", "stop", "agent-1")
        command = cluster.make_command("node", "start", "agent-1")
        subprocess.run(command, env=os.environ | variables, check=True)
        pid = cluster.signal_compute("source")
        wait_until(lambda: (status := cluster.get_database_status("source"))["state"] == "ready"
                   and status["pid"] != pid)

    def restore_ids(moment, name):
        result = cluster.run("db", "restore", "source", "--at", moment, "--to", name)
        return query_value(result.stdout.strip(), IDS_SQL)

    asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    restart_compute({"LD_PRELOAD": str(shim_path), "ASAN_OPTIONS": asan_options})
    before_insert = get_time()
    query_value(url, "INSERT INTO t VALUES (2) RETURNING id")
    # The archive cannot tell whether this time precedes the commit.
    result = cluster.run("db", "restore", "source", "--at", before_insert, "--to", "refused", check=False)
    earlier_time, later_time = re.search(r"ambiguous.* restored are (\S+) and (\S+)", result.stderr).groups()
    assert restore_ids(earlier_time, "earlier") == [1]
    assert restore_ids(later_time, "later") in ([1], [1, 2])

    # Each attempt is refused until the commit has been archived, and none may omit the commit.
    def restore_present():
        return cluster.run("db", "restore", "source", "--at", get_time(), "--to", "ahead", check=False).stdout

    assert query_value(wait_until(restore_present, 60).strip(), IDS_SQL) == [1, 2]

    restart_compute({})
    paths = set(tmp_path.glob("archive/*/log-*"))
    query_value(url, "INSERT INTO t VALUES (3) RETURNING id")
    wait_until(lambda: set(tmp_path.glob("archive/*/log-*")) - paths)
    assert restore_ids(get_time(), "corrected") == [1, 2, 3]
