"""After a change of the data key, a storage node of 0.2.0 can write its journal to an unlinked file."""

import psycopg

from support.cluster import BIN_DIRECTORY, Cluster
from upgrade.test_earlier_releases import FORMAT_3_DIRECTORY, pytestmark  # noqa: F401


def test_down_keeps_the_commits_in_unlinked_segments():
    with Cluster("--gateways", "1", bin_directory=FORMAT_3_DIRECTORY) as cluster:
        url = cluster.create_database("shop")
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("CREATE TABLE ticket (id int)")
            for path in cluster.data_directory.glob("nodes/storage-*/data/journal/*.segment"):
                path.unlink()
            for ticket_id in range(10):
                connection.execute("INSERT INTO ticket VALUES (%s)", [ticket_id])
        cluster.bin_directory = BIN_DIRECTORY
        assert cluster.run("down").stderr.count("Restored ") >= 6
        cluster.run("up")
        with psycopg.connect(url) as connection:
            assert connection.execute("SELECT count(*) FROM ticket").fetchone() == (10,)
