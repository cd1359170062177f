"""An archive whose list of databases is written slowly."""

from concurrent.futures import ThreadPoolExecutor

from fault_support import FaultShim
from support.cluster import wait_until

DATABASE_COUNT = 12


def test_a_database_is_not_archived_before_its_name(start_cluster, tmp_path):
    archive_directory = tmp_path / "archive"
    archive_directory.mkdir()
    cluster, shim = start_cluster("--gateways", "1", "--archive-dir", archive_directory), FaultShim(tmp_path)
    shim.restart_node(cluster, "controller-1")
    shim.set_fault("sync-delay", 500_000)
    names = [f"shop{index}" for index in range(DATABASE_COUNT)]
    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        list(executor.map(cluster.create_database, names))
    unnamed_ids, lags_seconds = set(), set()

    def count_archived_databases():
        archived_ids = {path.parent.name for path in archive_directory.glob("*/log-*")}
        named_ids = {path.name.split(".")[1] for path in archive_directory.glob("databases/shop*")}
        unnamed_ids.update(archived_ids - named_ids)
        lags_seconds.update(cluster.get_database_status(name)["archive_lag_seconds"] for name in names)
        return len(archived_ids)

    wait_until(lambda: count_archived_databases() == DATABASE_COUNT, 120)
    assert not unnamed_ids
    assert max(lags_seconds) > 0
