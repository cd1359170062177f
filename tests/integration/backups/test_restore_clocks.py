"""A small difference between the hosts' clocks never makes a restore omit or add a commit."""

import datetime
import os
import re
import subprocess
import time
from pathlib import Path

import pytest
from control_plane_support import create_with_row, query_value
from test_archive import get_restore_error, get_time, insert_and_archive, read_restored

from support.clients import run_psql
from support.cluster import wait_until


def set_clock_offset(cluster, node_name, offset_seconds, directory):
    """Restarts the node. An agent's later computes inherit the offset."""
    shim_path, source_path = directory / f"{node_name}.so", Path(__file__).with_name("clock_shim.c")
    compiler_flags = ["-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}"]
    subprocess.run(["cc", *compiler_flags, "-o", shim_path, source_path], check=True)
    asan_options = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    cluster.run("node", "stop", node_name)
    subprocess.run(cluster.make_command("node", "start", node_name), check=True,
                   env=os.environ | {"LD_PRELOAD": str(shim_path), "ASAN_OPTIONS": asan_options})
    wait_until(lambda: cluster.get_node(node_name)["state"] == "up")


@pytest.mark.parametrize("offset_seconds", [4, -4])
def test_a_time_within_the_skew_of_a_commit_is_refused(start_cluster, tmp_path, offset_seconds):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    cluster.run("node", "stop", "agent-2")
    url = create_with_row(cluster, "source")
    first_moment, start_time = get_time(), time.monotonic()
    cluster.run("node", "start", "agent-2")
    set_clock_offset(cluster, "agent-2", offset_seconds, tmp_path)
    assert read_restored(cluster, "latest") == [1]
    time.sleep(max(0, start_time + 9 - time.monotonic()))  # The skew then does not reach back to row 1.
    cluster.run("db", "move", "source", "--host", "agent-2")
    before_insert = get_time()
    run_psql(url, "INSERT INTO t VALUES (2)")
    after_insert = get_time()
    cluster.run("db", "move", "source", "--host", "agent-1")

    error = get_restore_error(cluster, after_insert if offset_seconds > 0 else before_insert)
    earlier_time, later_time = re.search(r"ambiguous.* restored are (\S+) and (\S+)", error).groups()
    assert read_restored(cluster, earlier_time) == [1]
    wait_until(lambda: datetime.datetime.fromisoformat(later_time).timestamp() < time.time())
    assert read_restored(cluster, later_time) == [1, 2]
    assert read_restored(cluster, first_moment) == [1]


@pytest.mark.parametrize("commits_again", [False, True])
def test_a_move_to_a_host_that_is_behind_hides_no_commit(start_cluster, tmp_path, commits_again):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    set_clock_offset(cluster, "agent-2", -15, tmp_path)
    cluster.run("node", "drain", "agent-2")
    url = create_with_row(cluster, "source")
    cluster.run("node", "undrain", "agent-2")
    time.sleep(16)  # The database then exists at every time that agent-2 shows.
    insert_and_archive(cluster, url, 2)
    cluster.run("db", "move", "source", "--host", "agent-2")
    if commits_again:
        run_psql(url, "INSERT INTO t VALUES (3)")
    moment = query_value(url, "SELECT clock_timestamp()").isoformat()
    assert "ambiguous" in get_restore_error(cluster, moment)
