"""A new compute reads from storage nodes that do not know batches of pages."""

from integration.bulk_read_support import (
    check_items,
    load_items,
    scan_until_batches_are_read,
    sum_storage_metric,
)
from support.cluster import BIN_DIRECTORY
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, MixedCluster

pytestmark = needs_previous_release


def test_scans_work_with_no_and_with_one_upgraded_storage_node(tmp_path):
    install_programs(PREVIOUS_DIRECTORY, tmp_path)
    replace_compute(BIN_DIRECTORY, tmp_path)
    with MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        cluster.resize_database(DATABASE_NAME, 1, 1)
        load_items(cluster.url)
        check_items(cluster.url)
        assert sum_storage_metric(cluster, "batch_pages_total") == 0
        cluster.restart_node("storage-1")
        scan_until_batches_are_read(cluster, cluster.url)
