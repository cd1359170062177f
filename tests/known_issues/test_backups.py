"""Known issues of the archive."""

from control_plane_support import create_with_row
from test_archive import get_time, insert_and_archive
from test_restore_points import list_copy_states

from support.clients import run_psql
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("a rebuilt copy does not fetch the log that the others keep for the archive")
def test_unarchived_log_survives_the_replacement_of_every_copy(start_cluster, tmp_path):
    directory = tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", directory)
    create_with_row(cluster, "template")
    # No copy of a clone has the log from LSN 0, so an empty one is rebuilt from pages.
    url = cluster.run("db", "clone", "template", "source").stdout.strip()
    insert_and_archive(cluster, url, 2)
    directory.rename(tmp_path / "unmounted")
    run_psql(url, "INSERT INTO t VALUES (3)")
    unarchived_moment = get_time()
    run_psql(url, "INSERT INTO t VALUES (4)")
    for node in cluster.get_nodes("storage"):
        cluster.run("node", "replace", node["name"])
        wait_until(lambda: list_copy_states(cluster) == ["current"] * 6, 60)
    (tmp_path / "unmounted").rename(directory)
    insert_and_archive(cluster, url, 5)
    result = cluster.run("db", "restore", "source", "--at", unarchived_moment, "--to", "copy", check=False)
    check_known_issue("after a gap" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
