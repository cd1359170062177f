"""Statements on cold data fetch their independent pages together. A miss is one wait for storage."""

import psycopg
import pytest

from support.cluster import wait_until

ROW_COUNT = 40_000
GROUP_COUNT = 400
GROUP_IDS = list(range(7, ROW_COUNT, GROUP_COUNT))
# Each row of a group is on its own page.
QUERIES = [
    "SELECT id, body FROM ticket WHERE group_id = 7 ORDER BY id LIMIT 100",
    "SELECT id, body FROM ticket WHERE group_id = 7",
    f"SELECT id, body FROM ticket WHERE id = ANY(ARRAY{GROUP_IDS})",
]


def get_miss_count(connection):
    return connection.execute("SELECT page_misses FROM tusker_status").fetchone()[0]


def try_connect(url):
    try:
        return psycopg.connect(url, autocommit=True)
    except psycopg.OperationalError:
        return None


@pytest.mark.parametrize("query", QUERIES, ids=["ordered_index", "index", "key_list"])
def test_a_cold_query_waits_for_few_of_its_pages(cluster, database, query):
    name, url = database
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE ticket (id int PRIMARY KEY, group_id int, body text)")
        with connection.cursor().copy("COPY ticket FROM STDIN") as copy:
            copy.write("".join(f"{key}\t{key % GROUP_COUNT}\t{key:0200}\n" for key in range(ROW_COUNT)))
        connection.execute("CREATE INDEX ON ticket (group_id); ANALYZE ticket")
    cluster.signal_compute(name)

    with wait_until(lambda: try_connect(url)) as connection:
        first_miss_count = get_miss_count(connection)
        assert sorted(connection.execute(query)) == [(key, f"{key:0200}") for key in GROUP_IDS]
        assert 0 < get_miss_count(connection) - first_miss_count < len(GROUP_IDS)
