"""With --data-key-file, no stored file shows a row, and keys can be added and retired."""

import hashlib
import secrets
import subprocess
from pathlib import Path

from control_plane_support import create_with_row, query_value, read_metric
from test_archive import get_restore_error, get_time, insert_and_archive, read_restored

from support.clients import run_psql
from support.cluster import wait_until

ROW_COUNT = 20000
COUNT_SQL = "SELECT count(*) FROM (TABLE plain UNION TABLE secret) u"
FILLER_SQL = "CREATE TABLE {0} AS SELECT md5('{0}' || n) FROM generate_series(1, {1}) n"


def list_files(*directories):
    paths = [path for directory in directories for path in directory.rglob("*")]
    return [path for path in paths if path.is_file() and "etcd" not in str(path)]


def list_files_with_rows(table_name, *directories):
    # Compression keeps most of these values as literals.
    values = [hashlib.md5(f"{table_name}{number}".encode()).hexdigest().encode() for number in range(1, 9)]
    contents = ((path, path.read_bytes()) for path in list_files(*directories))
    return [path for path, data in contents if any(value in data for value in values)]


def hash_files(directory):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in list_files(directory)}


def wait_for_run_files(cluster):
    directories = list(Path(cluster.data_directory).glob("nodes/storage-*/data/pages"))
    wait_until(lambda: all(any(directory.glob("*.run")) for directory in directories), 120)


def wait_for_rotation(cluster):
    for node in cluster.get_nodes("storage"):
        for name in ("files", "archives"):
            wait_until(lambda: read_metric(node, f"tusker_storage_{name}_with_old_key") == 0, 180)


def test_encryption_is_enabled_and_its_key_is_replaced(start_cluster, tmp_path):
    key_path, archive_directory = tmp_path / "data.key", tmp_path / "archive"
    first_key, second_key = secrets.token_hex(32), secrets.token_hex(32)
    cluster = start_cluster("--archive-dir", archive_directory)
    nodes_directory = Path(cluster.data_directory) / "nodes"
    url = create_with_row(cluster, "source")
    run_psql(url, FILLER_SQL.format("plain", ROW_COUNT))
    plain_moment = get_time()
    insert_and_archive(cluster, url, 2)
    wait_for_run_files(cluster)
    cluster.run("down")
    assert {".segment", ".log"} <= {path.suffix for path in list_files_with_rows("plain", nodes_directory)}
    assert list_files_with_rows("plain", archive_directory)

    key_path.write_text(first_key)
    cluster.run("up", "--data-key-file", key_path)
    run_psql(url, FILLER_SQL.format("secret", ROW_COUNT))
    encrypted_moment = get_time()
    insert_and_archive(cluster, url, 3)
    cluster.run("down")
    assert list_files_with_rows("secret", nodes_directory, archive_directory) == []

    key_path.write_text(second_key)
    node_directory = nodes_directory / "storage-1"
    hashes = hash_files(node_directory)
    command = [cluster.bin_directory / "tusker-storage", "--config", node_directory / "config.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "--data-key-file lacks that key" in result.stderr
    assert hash_files(node_directory) == hashes

    key_path.write_text(f"{second_key}\n{first_key}\n")
    cluster.run("up", "--node-flag=storage:--retained-log-seconds=5")
    assert read_restored(cluster, plain_moment) == [1]
    assert read_restored(cluster, encrypted_moment) == [1, 2]
    wait_for_rotation(cluster)
    cluster.run("down")
    assert list_files_with_rows("plain", nodes_directory) == []
    assert list_files_with_rows("secret", nodes_directory) == []

    key_path.write_text(second_key)
    cluster.run("up")
    assert query_value(url, COUNT_SQL) == 2 * ROW_COUNT
    assert read_restored(cluster, "latest", lambda url: query_value(url, COUNT_SQL)) == 2 * ROW_COUNT
    assert cluster.run_json("db", "verify", "source")["repaired_page_count"] == 0
    assert "--data-key-file lacks that key" in get_restore_error(cluster, encrypted_moment)
