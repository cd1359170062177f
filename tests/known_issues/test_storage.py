"""Known issues of storage. Those that need a simulated disk are expected failures in tests/simulation."""

import secrets
import time

from control_plane_support import create_with_row, read_metric
from test_archive import insert_and_archive
from test_encryption import FILLER_SQL, list_files_with_rows

from support.clients import run_psql
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue

RETENTION_SECONDS = 4


@expect_known_issue("objects expire only after an image, and only by the time of the last commit")
def test_unencrypted_objects_of_an_idle_database_expire(start_cluster, tmp_path):
    key_path, archive_directory = tmp_path / "data.key", tmp_path / "archive"
    cluster = start_cluster("--gateways", "1", "--archive-dir", archive_directory)
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL.format("plain", 100))
    insert_and_archive(cluster, url, 2)
    assert list_files_with_rows("plain", archive_directory)
    cluster.run("db", "resize", "source", "--archive-retention", f"{RETENTION_SECONDS}s", "--yes")
    cluster.run("down")
    key_path.write_text(secrets.token_hex(32))
    cluster.run("up", "--data-key-file", key_path)
    for node in cluster.get_nodes("storage"):
        wait_until(lambda: read_metric(node, "tusker_storage_archives_with_old_key") == 0, 120)
    time.sleep(4 * RETENTION_SECONDS)
    paths = list_files_with_rows("plain", archive_directory)
    check_known_issue(bool(paths), f"{len(paths)} unencrypted objects have outlived the retention")
