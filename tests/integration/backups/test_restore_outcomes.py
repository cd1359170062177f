"""What `db restore` reports is what happens, and `latest` has every commit that the cluster knows of."""

import os
import re
import signal
import subprocess
import urllib.error

import pytest
from control_plane_support import (
    create_with_row,
    list_databases,
    make_api_caller,
    query_value,
    start_nodes,
    stop_nodes,
)
from test_archive import IDS_SQL, get_restore_error, get_time, insert_and_archive, list_ranges, read_restored
from test_lost_commits import archive_a_commit_and_roll_back_its_copies
from test_restore_in_place import FILLER_SQL, make_arguments

from support.clients import run_psql
from support.cluster import wait_until


def test_latest_has_every_acknowledged_commit_or_fails(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "source")
    insert_and_archive(cluster, url, 2)
    run_psql(url, "INSERT INTO t VALUES (3)")
    assert read_restored(cluster, "latest") == [1, 2, 3]

    cluster.run("db", "resize", "source", "--archive-retention", "0", "--yes")
    wait_until(lambda: "archive_node" not in cluster.get_database_status("source"))
    run_psql(url, "INSERT INTO t VALUES (4)")
    result = cluster.run(*make_arguments("latest"), check=False)
    assert result.returncode == 1 and "its archive retention is 0" in result.stderr
    assert query_value(url, IDS_SQL) == [1, 2, 3, 4]
    assert read_restored(cluster, re.search(r"with --at (\S+)", result.stderr)[1]) == [1, 2, 3]


def test_a_restore_reports_no_failure_while_its_outcome_is_unknown(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=storage:--repair-mib-per-second=1")
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL)
    moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (2)")
    controller_pid = cluster.get_node("controller-1")["pid"]
    command = cluster.make_command(*make_arguments(moment))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "of about" in line)
        os.kill(controller_pid, signal.SIGSTOP)
        line = next(line for line in process.stderr if "cannot reach" in line)
        os.kill(controller_pid, signal.SIGCONT)
        process.communicate()
    assert line.startswith("waiting: ")
    wait_until(lambda: not list_databases(cluster, "creating"))
    assert query_value(url, IDS_SQL) == ([1] if process.returncode == 0 else [1, 2])
    cluster.run("node", "stop", "controller-1")
    assert "cannot reach" in cluster.run(*make_arguments(moment), check=False).stderr


def test_latest_knows_of_a_recovery_after_the_loss_of_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    archive_a_commit_and_roll_back_its_copies(cluster, create_with_row(cluster, "source"))
    make_api_caller(cluster)("POST", "/v1/databases/source/recover", {"max_rollback_nodes": 1})
    cluster.run("down")
    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    assert "may have abandoned" in get_restore_error(empty_cluster, "latest")

    # The marker goes once the outcome is known.
    start_nodes(cluster, "etcd-1", "etcd-2", "etcd-3", "controller-1", "gateway-1", "agent-1",
                *(f"storage-{number}" for number in (3, 4, 5, 6)))
    wait_until(lambda: not list(tmp_path.glob("*/recovery-*")), 60)
    assert read_restored(cluster, "latest") == [1]
    assert read_restored(empty_cluster, "latest") == [1]


def test_a_refused_recovery_leaves_no_marker(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "source")
    stop_nodes(cluster, "controller-1", *(f"storage-{number}" for number in (3, 4, 5, 6)))
    start_nodes(cluster, "controller-1")
    with pytest.raises(urllib.error.HTTPError, match="503"):
        make_api_caller(cluster)("POST", "/v1/databases/source/recover", {"max_rollback_nodes": 1})
    assert not list(tmp_path.glob("*/recovery-*"))


def test_an_interrupted_restore_keeps_the_url_of_the_replaced_database(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag=storage:--repair-mib-per-second=4")
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL)
    old_id = cluster.get_database_status("source")["id"]
    command = cluster.make_command(*make_arguments("latest"))
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        next(line for line in process.stderr if "as of" in line)
        process.kill()
    wait_until(lambda: list_databases(cluster, "dropped"), 120)
    cluster.run("db", "drop", "source")
    cluster.run("db", "undrop", f"source.{old_id}")
    assert cluster.run("db", "url", "source").stdout.strip() == url


def test_restorable_has_the_times_before_a_restore_in_place(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "source")
    moment = insert_and_archive(cluster, url, 2)
    cluster.run(*make_arguments(moment))
    insert_and_archive(cluster, url, 3)
    replaced_range, current_range = list_ranges(cluster)
    assert read_restored(cluster, replaced_range["end_time"]) == [1, 2]
    assert read_restored(cluster, current_range["end_time"]) == [1, 3]
