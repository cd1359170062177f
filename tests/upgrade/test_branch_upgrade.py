"""db clone while the storage nodes are upgraded from the previous release."""

import psycopg

from support.cluster import BIN_DIRECTORY
from support.releases import needs_previous_release
from upgrade.test_rolling_upgrade import DATABASE_NAME, MixedCluster

pytestmark = needs_previous_release


def count_rows(url):
    with psycopg.connect(url) as connection:
        return connection.execute("SELECT count(*) FROM t").fetchone()[0]


def test_a_clone_is_a_full_copy_until_every_storage_node_is_upgraded():
    with MixedCluster("--gateways", "1") as cluster:
        with psycopg.connect(cluster.url) as connection:
            connection.execute("CREATE TABLE t AS SELECT generate_series(1, 1000) AS id")
        for name in ("controller-1", *(f"storage-{number}" for number in range(1, 6))):
            cluster.restart_node(name)
        cluster.bin_directory = BIN_DIRECTORY
        full_copy = cluster.run("db", "clone", DATABASE_NAME, "copy")
        assert "making a full copy, because storage node storage-6 runs an earlier" in full_copy.stderr
        assert count_rows(full_copy.stdout.strip()) == 1000
        cluster.drop_database("copy")  # restart_node expects one database.
        cluster.restart_node("storage-6")
        branch = cluster.run("db", "clone", DATABASE_NAME, "branch")
        assert "making a full copy" not in branch.stderr
        assert count_rows(branch.stdout.strip()) == 1000
