"""A clone or restore has the settings of its source."""

from test_archive import list_ranges

from support.cluster import wait_until

SETTINGS = {
    "min_units": 2,
    "max_units": 9,
    "hold_seconds": 11,
    "cpu_percent": 55,
    "storage_quota_bytes": 100 << 20,
    "archive_retention_seconds": 40 * 86400,
}
FLAGS = ["--min-units=2", "--max-units=9", "--hold-seconds=11", "--cpu-percent=55", "--storage-quota-mib=100"]


def get_settings(cluster, name):
    status = cluster.get_database_status(name)
    return {key: status[key] for key in SETTINGS}


def test_a_copy_inherits_every_setting_even_after_the_loss_of_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    cluster.run("db", "create", "source", *FLAGS, "--archive-retention=40d")
    wait_until(lambda: list_ranges(cluster, "source") and list(tmp_path.glob("databases/source.*[0-9]")))
    assert "retention is 40 days" in cluster.run("db", "clone", "source", "cloned").stderr
    cluster.run("db", "restore", "source", "--at=latest", "--to=restored")
    assert get_settings(cluster, "cloned") == get_settings(cluster, "restored") == SETTINGS
    cluster.run("db", "clone", "source", "unarchived", "--archive-retention=0")
    assert get_settings(cluster, "unarchived") == SETTINGS | {"archive_retention_seconds": 0}
    cluster.run("down")

    empty_cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    empty_cluster.run("db", "restore", "source", "--at=latest", "--to=source")
    assert get_settings(empty_cluster, "source") == SETTINGS
