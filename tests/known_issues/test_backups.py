"""Known issues of the archive, and of new features during an upgrade."""

from control_plane_support import create_with_row, find_leader, read_metric
from test_archive import get_time, insert_and_archive, list_ranges, read_restored
from test_restore_points import list_copy_states

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue
from upgrade import test_rolling_upgrade
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster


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


@test_rolling_upgrade.pytestmark
@expect_known_issue("a new controller accepts a setting that an older one, which may lead again, discards")
def test_a_setting_is_refused_or_kept_beside_an_older_controller():
    with MixedCluster("--gateways", "1", "--controllers", "2", "--compute-hosts", "2") as cluster:
        def restart_controllers(name, bin_directory, other_name, other_directory):
            """The first then leads."""
            cluster.run("node", "stop", other_name)
            cluster.run("node", "stop", name)
            cluster.start_node(name, bin_directory)
            wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
            cluster.start_node(other_name, other_directory)
            assert find_leader(cluster)["name"] == name

        cluster.bin_directory = BIN_DIRECTORY
        for name in ("agent-1", "agent-2"):
            cluster.restart_node(name)
        restart_controllers("controller-1", BIN_DIRECTORY, "controller-2", OLD_DIRECTORY)
        result = cluster.run("db", "resize", DATABASE_NAME, "--min-replicas", 1, check=False)
        if result.returncode != 0:
            assert "upgrade" in result.stderr
            return
        restart_controllers("controller-2", OLD_DIRECTORY, "controller-1", BIN_DIRECTORY)
        cluster.run("db", "resize", DATABASE_NAME, "--max-units", 8)
        restart_controllers("controller-1", BIN_DIRECTORY, "controller-2", BIN_DIRECTORY)
        replica_count = cluster.get_database_status(DATABASE_NAME)["min_replicas"]
        check_known_issue(replica_count == 0, "min_replicas is 0 again")
        assert replica_count == 1


@expect_known_issue("the gauge of old keys omits the objects that remain after the retention is set to 0")
def test_a_finished_rotation_covers_a_database_that_is_no_longer_archived(start_cluster, tmp_path):
    key_path, old_key, new_key = tmp_path / "data.key", "a" * 64, "b" * 64
    flags = ("--gateways", "1", "--archive-dir", tmp_path / "archive", "--data-key-file", key_path)
    key_path.write_text(old_key)
    cluster = start_cluster(*flags)
    insert_and_archive(cluster, create_with_row(cluster, "source"), 2)
    cluster.run("db", "resize", "source", "--archive-retention", "0", "--yes")
    cluster.run("down")
    key_path.write_text(f"{new_key}\n{old_key}")
    cluster.run("up")
    for node in cluster.get_nodes("storage"):
        wait_until(lambda: read_metric(node, "tusker_storage_archives_with_old_key") == 0, 120)
    if not list_ranges(cluster):
        return
    cluster.run("down")
    key_path.write_text(new_key)
    empty_cluster = start_cluster(*flags)
    result = empty_cluster.run("db", "restore", "source", "--at", "latest", "--to", "copy", check=False)
    check_known_issue("is encrypted with key" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@expect_known_issue("restorable lists the times before a rename, at which the name meant another database")
def test_a_listed_time_restores_the_renamed_database(start_cluster):
    cluster = start_cluster("--gateways", "1")
    create_with_row(cluster, "source", 1)
    create_with_row(cluster, "staging", 2)
    wait_until(lambda: any(row["end_time"] != row["start_time"] for row in list_ranges(cluster, "staging")))
    cluster.run("db", "rename", "source", "retired")
    cluster.run("db", "rename", "staging", "source")
    for time_range in list_ranges(cluster):
        ids = read_restored(cluster, time_range["end_time"])
        check_known_issue(ids == [1], "the restore has the row of the earlier holder of the name")
        assert ids == [2]
