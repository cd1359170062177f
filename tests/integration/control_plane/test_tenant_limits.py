"""What one database can take of the disks that it shares."""

import shutil
import time
import urllib.request

import psycopg
import pytest
from control_plane_support import create_with_row, query_value
from fault_support import FaultShim

from support.cluster import wait_until

INSERT_MEGABYTE = "INSERT INTO big SELECT repeat(md5(n::text), 32) FROM generate_series(1, 1000) n"


def try_statement(connection, sql):
    try:
        return connection.execute(sql)
    except psycopg.errors.DiskFull:
        return None


def test_the_log_rotates_and_its_end_can_be_read(cluster, database_name, connection):
    connection.execute("SET log_min_duration_statement = 0")
    for index in range(5000):
        connection.execute(f"SELECT 'marker {index}' -- {'x' * 900}", prepare=False)
    database_id = cluster.get_database_status(database_name)["id"]
    paths = cluster.data_directory.glob(f"nodes/*/data/computes/{database_id}/log*")
    assert sum(path.stat().st_size for path in paths) < 2.1 * 2**20
    lines = cluster.run("db", "logs", database_name, "--lines", 950).stdout.splitlines()
    assert [int(line.split("'marker ")[1].split("'")[0]) for line in lines] == list(range(4050, 5000))


@pytest.mark.parametrize("repeat_count", [32, 3200])
def test_the_quota_stops_growth_until_space_is_freed(cluster, database_name, connection, repeat_count):
    insert = f"INSERT INTO big SELECT repeat(md5('a'), {repeat_count}) "
    insert += f"FROM generate_series(1, {32000 // repeat_count})"
    connection.execute("CREATE TABLE big (value text)")
    cluster.run("db", "resize", database_name, "--storage-quota-mib", 10)
    assert cluster.get_database_status(database_name)["storage_quota_bytes"] == 10 * 2**20
    for removal in ("DELETE FROM big", "TRUNCATE big"):
        assert 0 < sum(bool(try_statement(connection, insert)) for _ in range(30)) <= 10
        with pytest.raises(psycopg.errors.DiskFull, match="storage quota of 10 MiB"):
            connection.execute("CREATE TABLE copy AS TABLE big")
        connection.execute(removal)
        wait_until(lambda: try_statement(connection, ";".join([insert] * 3)))
    cluster.run("db", "resize", database_name, "--storage-quota-mib", 0)
    wait_until(lambda: try_statement(connection, ";".join([insert] * 12)))


def test_a_large_database_leaves_the_last_storage_space_to_its_neighbors(start_cluster, tmp_path):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    for node in cluster.get_nodes("storage"):
        shim.restart_node(cluster, node["name"])
    small_url = create_with_row(cluster, "small")
    with psycopg.connect(cluster.create_database("large"), autocommit=True) as connection:
        connection.execute("CREATE TABLE big (value text);" + ";".join([INSERT_MEGABYTE] * 10))
        reserved_bytes = min(2 * 2**30, shutil.disk_usage(cluster.data_directory).total // 10)
        shim.set_fault("free-bytes", reserved_bytes + 2**20)
        with pytest.raises(psycopg.errors.DiskFull, match="too little free disk"):
            for _ in range(300):
                connection.execute("INSERT INTO big VALUES (repeat('x', 10000))")
                time.sleep(0.1)
        assert query_value(small_url, "INSERT INTO t SELECT generate_series(2, 9999) RETURNING id") == 2
        shim.set_fault("free-bytes", reserved_bytes + 2**30)
        wait_until(lambda: try_statement(connection, INSERT_MEGABYTE))


def test_spill_files_take_no_more_of_a_disk_than_they_leave(start_cluster, tmp_path):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    shim.restart_node(cluster, "agent-1")
    url = cluster.create_database("a", min_units=2, max_units=2)
    sql = "SELECT count(value) FROM "
    sql += "(SELECT repeat(md5(n::text), 32) AS value FROM generate_series(1, 100000) n ORDER BY 1) s"
    shim.set_fault("free-bytes", 10 * 2**20)
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded, match="share of its host's disk"):
        query_value(url, sql)
    shim.set_fault("free-bytes", 2**30)
    assert query_value(url, sql) == 100000


def test_the_quota_error_and_status_name_an_old_transaction(cluster, database_name, database_url, connection):
    connection.execute("CREATE TABLE seat AS SELECT md5(id::text) AS token FROM generate_series(1, 5000) id")
    cluster.run("db", "resize", database_name, "--storage-quota-mib", 8)
    update = "UPDATE seat SET token = md5(token)"
    with psycopg.connect(database_url) as reader:
        reader.execute("SELECT count(*), pg_sleep(1) FROM seat")
        pid = reader.info.backend_pid
        with pytest.raises(psycopg.errors.DiskFull, match=rf"(?s)are undo.*pg_terminate_backend\({pid}\)"):
            for _ in range(500):
                connection.execute(update)
        status = cluster.get_database_status(database_name)
        assert status["oldest_transaction_pid"] == pid and status["oldest_transaction_seconds"] >= 1
        assert status["storage_used_bytes"] > status["undo_bytes"] > 4 * 2**20
        address = cluster.get_node(status["host"])["metrics_address"]
        metrics = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
        for name in ("storage_used_bytes", "storage_quota_bytes", "undo_bytes", "oldest_transaction_seconds"):
            assert f'tusker_compute_{name}{{database="{database_name}"}}' in metrics
    wait_until(lambda: try_statement(connection, update))
