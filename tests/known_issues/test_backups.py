"""Known issues of the archive, and of new features during an upgrade."""

from control_plane_support import create_with_row, find_leader
from test_archive import list_ranges, read_restored

from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue
from upgrade import test_rolling_upgrade
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster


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
