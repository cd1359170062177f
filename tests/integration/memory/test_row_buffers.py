"""The buffers in which a statement reads and copies rows count toward the memory cap."""

import psycopg
import pytest
from test_memory_progress import connect, get_value

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


@pytest.mark.parametrize("branch", [
    "SELECT ascii(body) FROM document",
    "SELECT ascii(body) FROM document WHERE id = 1",
    "SELECT ascii(body) FROM document WHERE id = 1 FOR KEY SHARE",
], ids=["range_scans", "point_scans", "row_locks"])
def test_statement_with_many_row_buffers_stays_under_the_cap(cluster, database_name, database_url, branch):
    def make_query(branch_count):
        branches = f"SELECT * FROM ({branch}) b UNION ALL " * branch_count
        return f"SELECT count(n) FROM ({branches} SELECT length(pg_sleep(0.2)::text)) branches(n)"

    cluster.resize_database(database_name, 1, 1)
    with connect(database_url, options="-c statement_timeout=30s") as connection:
        # Each buffer is shorter than an allocation that operator new can refuse.
        connection.execute("CREATE TABLE document (id int PRIMARY KEY, body text); "
                           "INSERT INTO document VALUES (1, repeat(md5(''), 1800))")
        with CapMonitor(cluster, database_name, database_url):
            with pytest.raises(psycopg.errors.OutOfMemory):
                connection.execute(make_query(850))
            assert get_value(connection, make_query(50)) == 51
