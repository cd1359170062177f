"""Samples and the size functions cover the rows whose values are in overflow pages."""

import re

import pytest

LARGE_TEXT = "(SELECT string_agg(md5(part::text), '') FROM generate_series(1, {byte_count} / 32) part)"


def get_value(connection, query):
    return connection.execute(query).fetchone()[0]


@pytest.mark.parametrize("columns", [
    "is_published bool, description text", "description text, is_published bool",
    "".join(f"filler_{index} int, " for index in range(300)) + "description text, is_published bool"],
    ids=["before", "after", "wide"])
@pytest.mark.parametrize("byte_count", [4200, 40000])
def test_the_automatic_sample_counts_large_rows(cluster, database_name, connection, columns, byte_count):
    cluster.resize_database(database_name, 2, 2)  # The larger rows then leave no memory free.
    connection.execute(f"""
        CREATE TABLE event (id int PRIMARY KEY, {columns});
        INSERT INTO event (id, is_published, description)
        SELECT n, n % 5 <> 0, repeat('x', sign(n % 5)::int * {byte_count}) FROM generate_series(1, 1000) n;
        CREATE TABLE ticket AS SELECT n % 1000 + 1 AS event_id FROM generate_series(1, 400000) n""")
    # A costly plan makes the planner sample its tables.
    connection.execute("SELECT is_published, count(*) FROM ticket JOIN event ON id = event_id GROUP BY 1")
    plan = get_value(connection, "EXPLAIN SELECT id FROM event WHERE is_published")
    assert int(re.search(r"rows=(\d+)", plan)[1]) == pytest.approx(800, rel=0.3)


@pytest.mark.parametrize("row_count, interval, byte_count", [
    (40, 1, 102400), (20000, 20000, 4096000), (24000, 10, 16000)], ids=["all", "one", "sampled"])
def test_sizes_include_large_values(connection, row_count, interval, byte_count):
    filler_bytes = 900 if interval == 10 else 10
    connection.execute(f"""
        CREATE TABLE event (id int PRIMARY KEY, seat_map text);
        INSERT INTO event SELECT n, CASE n % {interval} WHEN 0 THEN {LARGE_TEXT.format(byte_count=byte_count)}
          ELSE repeat('x', {filler_bytes}) END FROM generate_series(1, {row_count}) n""")
    large_bytes = row_count // interval * byte_count
    tree_bytes = get_value(connection, "SELECT pg_relation_size('event')")
    for function in "pg_table_size", "pg_total_relation_size":
        overflow_bytes = get_value(connection, f"SELECT {function}('event')") - tree_bytes
        assert overflow_bytes == pytest.approx(large_bytes, rel=0.25)
    assert get_value(connection, "SELECT pg_database_size(current_database())") > large_bytes
