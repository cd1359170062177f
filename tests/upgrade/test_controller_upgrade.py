"""New features beside a controller of an earlier release, which may lead again."""

import os
from pathlib import Path

from control_plane_support import find_leader
from test_tokens import create_token, run_with_token

from support.cluster import BIN_DIRECTORY, wait_until
from upgrade import test_earlier_releases
from upgrade.test_earlier_releases import DATABASE_NAME, OLD_DIRECTORY, MixedCluster

pytestmark = test_earlier_releases.pytestmark


def test_a_feature_is_refused_until_every_controller_is_upgraded(tmp_path):
    flags = ("--gateways", "1", "--controllers", "3", "--compute-hosts", "2", "--archive-dir", tmp_path)
    with MixedCluster(*flags) as cluster:
        cluster.bin_directory = BIN_DIRECTORY
        for name in ("agent-1", "agent-2"):
            cluster.restart_node(name)
        for name in ("controller-1", "controller-2", "controller-3"):
            cluster.run("node", "stop", name)
        cluster.start_node("controller-1", BIN_DIRECTORY)
        wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
        cluster.start_node("controller-2", BIN_DIRECTORY)
        cluster.start_node("controller-3", OLD_DIRECTORY)
        assert find_leader(cluster)["name"] == "controller-1"
        commands = [("resize", DATABASE_NAME, "--min-replicas", 1),
                    ("restore", DATABASE_NAME, "--at", "latest", "--in-place")]
        for command in commands[::-1]:
            assert "upgrade of controller controller-3" in cluster.run("db", *command, check=False).stderr
        cluster.run("db", "resize", DATABASE_NAME, "--max-units", 8)

        cluster.run("node", "stop", "controller-3")
        cluster.start_node("controller-3", BIN_DIRECTORY)
        wait_until(lambda: cluster.run("db", *commands[0], check=False).returncode == 0)
        assert cluster.get_database_status(DATABASE_NAME)["min_replicas"] == 1


def test_a_controller_of_0_2_0_does_not_lift_the_restriction_of_a_prewarm_file(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("shop")
    token = create_token(cluster, "scheduler", "--scope", "resize")
    path = tmp_path / "prewarm.sql"
    path.write_text("SELECT 1")
    run_with_token(cluster, token, "db", "schedule", "shop", "--at", "+1h", "--units", "2", "--for", "1h",
                   "--prewarm-file", path).check_returncode()
    for directory in Path(os.environ["TUSKER_FORMAT_3_BIN_DIR"]), BIN_DIRECTORY:
        cluster.run("node", "stop", "controller-1")
        cluster.bin_directory = directory
        cluster.run("node", "start", "controller-1")
        cluster.run("db", "resize", "shop", "--max-units", 8)
    [schedule] = cluster.run_json("db", "schedules", "shop")["schedules"]
    assert schedule["prewarm_sql"] == ""
