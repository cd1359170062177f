"""The copies that TLS and a delayed link make of the output and the log stay under the memory cap."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_memory_progress import connect, get_value

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def test_large_results_and_writes_beside_a_full_buffer_pool(start_cluster):
    cluster = start_cluster("--gateways", "1", "--round-trip-ms", "zone=2,gateway=10,client=0")
    url = cluster.create_database("shop", 1, 1)

    def read_values(_):
        with connect(url) as session:
            return [len(get_value(session, "SELECT repeat('z', 6000000)")) for _ in range(4)]

    with connect(url) as connection, CapMonitor(cluster, "shop", url):
        connection.execute(
            "CREATE TABLE note AS SELECT repeat(md5(n::text), 20) FROM generate_series(1, 60000) n")
        with ThreadPoolExecutor(2) as executor:
            assert list(executor.map(read_values, range(2))) == [[6_000_000] * 4] * 2
