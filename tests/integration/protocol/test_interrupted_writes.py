"""A timeout may end a statement at any large allocation, but not inside a mini-transaction."""

import psycopg
import pytest

# Values of many overflow pages, so that most of the time passes between two checks of the executor.
INSERT_LARGE_VALUES = "insert into documents select n, repeat('x', 2000000) from generate_series(1, 10000) n"


def test_timeout_during_a_mini_transaction(cluster):
    name = cluster.make_database_name()
    url = cluster.create_database(name, min_units=4, max_units=4)
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("create table documents (id integer primary key, body text)")
        for timeout_ms in range(5, 45):
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute(f"set local statement_timeout = {timeout_ms}; {INSERT_LARGE_VALUES}")
        connection.execute("insert into documents values (1, repeat('y', 2000000))")
        rows = connection.execute("select id, body = repeat('y', 2000000) from documents").fetchall()
    cluster.drop_database(name)
    assert rows == [(1, True)]
