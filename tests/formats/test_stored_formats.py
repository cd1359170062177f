"""A cluster directory of each released format opens whole, and takes further writes."""

import psycopg
import pytest

from formats.make_archive import DATABASE_NAME, DIRECTORY, read_script, reserve_ports
from support.clients import run_psql
from support.cluster import Cluster, wait_until

RELATIONS = ["all_types", "sales.customers", "sales.orders", "sales.totals", "documents"]
INDEXED_COLUMNS = "abcdefghijklmnopqrtuvw"
READS = "SET timezone = 'UTC';" + "".join(f"SELECT * FROM {name} ORDER BY 1;" for name in RELATIONS)
WRITES = """
    UPDATE all_types SET f = f || '!', e = e + 1 WHERE id % 2 = 0;
    DELETE FROM sales.customers WHERE id % 7 = 0;
    INSERT INTO documents VALUES (repeat('new', 100000));
"""


def read_through_indexes(url):
    """Finds rows by keys that this release encodes, in indexes that the stored release wrote."""
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SET enable_seqscan = off")
        results = []
        for column in INDEXED_COLUMNS:
            for (value,) in connection.execute(f"SELECT {column}::text FROM all_types WHERE id % 50 = 1"):
                query = f"SELECT id FROM all_types WHERE {column} = %s"
                plan = str(connection.execute("EXPLAIN " + query, [value]).fetchall())
                assert f"all_types_{column}_idx" in plan or column in "hpu", plan
                results.append((column, value, sorted(connection.execute(query, [value]))))
        return sorted(results)


@pytest.mark.heavy
def test_stored_formats(postgresql):
    # The archives have the same ports, so they cannot be separate tests that run in parallel.
    for version in (1, 2, 3, 4):
        verify_archive(postgresql.create_database(), version)


def verify_archive(reference_url, version):
    run_psql(reference_url, read_script(version))
    with Cluster(ports=reserve_ports(), archive=DIRECTORY / f"format_{version}.tar.xz") as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        assert run_psql(url, READS) == run_psql(reference_url, READS)
        if version >= 3:
            read_counts = "SELECT * FROM sales.order_counts ORDER BY 1"
            assert run_psql(url, read_counts) == run_psql(reference_url, read_counts)
        if version >= 4:
            read_filler = "SELECT id, md5(body) FROM filler ORDER BY 1"
            assert run_psql(url, read_filler) == run_psql(reference_url, read_filler)
        assert read_through_indexes(url) == read_through_indexes(reference_url)
        status = cluster.get_database_status(DATABASE_NAME)
        assert (status["min_units"], status["max_units"]) == (2, 9)
        assert "2100-01-01" in cluster.run("db", "schedules", DATABASE_NAME).stdout

        assert run_psql(url, WRITES + READS) == run_psql(reference_url, WRITES + READS)
        with psycopg.connect(url, autocommit=True) as connection:
            assert connection.execute("SHOW lock_timeout").fetchone() == ("7s",)
            insert_order = "INSERT INTO sales.orders (customer_id, total) VALUES (%s, %s) RETURNING id"
            assert connection.execute(insert_order, [1, 5]).fetchone()[0] > 6000
            with pytest.raises(psycopg.errors.ForeignKeyViolation):
                connection.execute(insert_order, [10, 5])
            with pytest.raises(psycopg.errors.CheckViolation):
                connection.execute(insert_order, [1, 0])
            with pytest.raises(psycopg.errors.UniqueViolation, match="customers_email"):
                connection.execute("INSERT INTO sales.customers (email) VALUES ('USER1')")
        cluster.run("db", "verify", DATABASE_NAME)

        # A new compute reads every page from the converted files.
        wait_until(lambda: not list(cluster.data_directory.glob("nodes/*/data/pages/*.pages")), 120)
        expected_output = run_psql(url, READS)
        old_pid = cluster.signal_compute(DATABASE_NAME)
        wait_until(lambda: cluster.get_database_status(DATABASE_NAME)["pid"] not in (None, 0, old_pid))
        assert run_psql(url, READS) == expected_output
