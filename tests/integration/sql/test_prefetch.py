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


def create_cold_tokens(cluster, database):
    """Returns a connection to a restarted compute. Neighboring rows have different leaves in the index."""
    name, url = database
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"""
            CREATE TABLE ticket (id int PRIMARY KEY, token text, note int);
            INSERT INTO ticket SELECT id, repeat(md5(id::text), 6), 0 FROM generate_series(1, {ROW_COUNT}) id;
            CREATE INDEX ON ticket (token); ANALYZE ticket""")
    cluster.signal_compute(name)
    return wait_until(lambda: try_connect(url))


@pytest.mark.parametrize("statement", ["DELETE FROM ticket", "UPDATE ticket SET token = NULL"])
def test_a_cold_bulk_write_waits_for_few_index_leaves(cluster, database, statement):
    changed_count = 800
    with create_cold_tokens(cluster, database) as connection:
        first_miss_count = get_miss_count(connection)
        assert connection.execute(f"{statement} WHERE id <= {changed_count}").rowcount == changed_count
        assert 0 < get_miss_count(connection) - first_miss_count < changed_count / 2
        remaining = connection.execute("SELECT count(*), min(id) FROM ticket WHERE token > ''").fetchone()
        assert remaining == (ROW_COUNT - changed_count, changed_count + 1)
