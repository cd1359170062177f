"""Commands that destroy data ask first, and a retention is never other than it seems."""

import os
import pty
import subprocess
import time

from control_plane_support import create_with_row, list_databases, query_value
from test_archive import list_ranges

from support.cluster import wait_until


def run_on_terminal(cluster, arguments, get_answer):
    """Calls `get_answer` once the command has printed its prompt. Returns the exit status."""
    primary, secondary = pty.openpty()
    with subprocess.Popen(cluster.make_command(*arguments), stdin=secondary, stderr=secondary) as process:
        os.close(secondary)
        output = b""
        while b"to continue" not in output:
            output += os.read(primary, 4096)
        os.write(primary, get_answer().encode())
    os.close(primary)
    return process.returncode


def test_a_purge_in_a_script_needs_yes_and_names_its_target(cluster, database):
    name, _ = database
    dropped_id = cluster.get_database_status(name)["id"]
    cluster.run("db", "drop", name)
    url = create_with_row(cluster, name)
    serving_id = cluster.get_database_status(name)["id"]
    result = cluster.run("db", "drop", name, "--purge", check=False)
    assert result.returncode == 1 and "--yes" in result.stderr
    assert f"{serving_id} (ready, not dropped)" in result.stderr and f"{dropped_id} (dropped" in result.stderr
    assert cluster.run("db", "drop", f"{name}.{dropped_id}", "--purge", check=False).returncode == 1
    assert name in list_databases(cluster, "dropped")
    cluster.run("db", "drop", f"{name}.{dropped_id}", "--purge", "--yes")
    assert name not in list_databases(cluster, "dropped")
    assert query_value(url, "SELECT id FROM t") == 1


def test_a_purge_on_a_terminal_deletes_only_the_confirmed_database(cluster):
    def replace_database():
        cluster.run("db", "drop", name)
        cluster.create_database(name)
        return "yes\n"

    name = cluster.make_database_name()
    cluster.create_database(name)
    command = ["db", "drop", name, "--purge"]
    for get_answer in (lambda: "\n", lambda: "\x04", replace_database):
        assert run_on_terminal(cluster, command, get_answer) == 1
        assert name in list_databases(cluster)
    assert run_on_terminal(cluster, command, lambda: " Yes\n") == 0
    assert name not in list_databases(cluster)


def test_a_retention_that_discards_history_needs_yes(start_cluster, tmp_path):
    def set_retention(*arguments):
        result = cluster.run("db", "resize", "shop", "--archive-retention", *arguments, check=False)
        return cluster.get_database_status("shop")["archive_retention_seconds"], result.stderr

    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    create_with_row(cluster, "shop")
    wait_until(lambda: list_ranges(cluster, "shop"))
    time.sleep(1.1)  # The history is then older than the shortest retention.
    assert set_retention("1d") == (86400, "backups: the archive retention is 1 day\n")
    for duration, expected_error in [("1M", "ambiguous"), ("1s", "--yes"), ("0", "--yes")]:
        seconds, message = set_retention(duration)
        assert seconds == 86400 and expected_error in message
    assert set_retention("0", "--yes") == (0, "backups: none: the archive retention is 0\n")


def test_a_retention_needs_an_archive(start_cluster):
    cluster = start_cluster("--gateways", "1", "--no-archive")
    cluster.run("db", "create", "shop", "--archive-retention", "0")
    for command in (["create", "other"], ["resize", "shop"], ["clone", "shop", "other"]):
        result = cluster.run("db", *command, "--archive-retention", "30d", check=False)
        assert result.returncode == 1 and "the cluster has no archive" in result.stderr
    assert list(list_databases(cluster)) == ["shop"]
    assert cluster.get_database_status("shop")["backups"] == "none: the cluster has no archive"
