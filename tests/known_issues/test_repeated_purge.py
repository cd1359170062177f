"""Open bugs of purges."""

import pytest
from test_fleet_restore import replace_etcd, save_snapshot
from test_lost_commits import count_volumes

from support.cluster import wait_until


@pytest.mark.xfail(strict=False, raises=TimeoutError, reason="the missing copies may be on unmounted disks")
def test_a_repeated_purge_ends_if_the_archive_has_expired(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--archive-dir", tmp_path)
    cluster.run("db", "create", "source", "--archive-retention", "1s")
    directory = tmp_path / cluster.get_database_status("source")["id"]
    save_snapshot(cluster)
    cluster.drop_database("source")
    wait_until(lambda: count_volumes(cluster) == 0, 60)
    wait_until(lambda: not directory.exists() and not list(tmp_path.glob("databases/source.*")), 60)
    replace_etcd(cluster, restores_snapshot=True)
    wait_until(lambda: list(tmp_path.glob("databases/source.*")), 60)
    cluster.drop_database("source")
    wait_until(lambda: cluster.get_node("storage-1")["database_count"] == 0, 20)
