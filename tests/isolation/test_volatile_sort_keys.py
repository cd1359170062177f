"""A locking query that has waited computes a volatile sort key again from the row's newest version."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.parametrize("query", [
    "SELECT price, add_fee(price) FROM seats ORDER BY 2 FOR UPDATE",
    "SELECT price, add_fee(price) FROM seats ORDER BY id, 2 LIMIT 2 FOR SHARE",
    "SELECT price, (SELECT add_fee(price)) FROM seats ORDER BY 2 FOR UPDATE",
    "SELECT * FROM (SELECT price, add_fee(price) FROM seats ORDER BY 2) priced FOR UPDATE",
    "SELECT * FROM (SELECT price, add_fee(price) FROM seats) priced ORDER BY 2 FOR UPDATE",
])
def test_sort_key_has_the_locked_version(connection, database_url, query):
    connection.execute("""CREATE TABLE seats (id int PRIMARY KEY, price int);
        INSERT INTO seats VALUES (1, 100), (2, 300);
        CREATE FUNCTION add_fee(price int) RETURNS text LANGUAGE plpgsql AS
        $$ BEGIN RETURN 'the price with fees is ' || price + 5; END $$;
        SET default_transaction_isolation = 'read committed'""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as writer:
        writer.execute("UPDATE seats SET price = 200 WHERE id = 1")
        result = executor.submit(connection.execute, query)
        wait_until(lambda: result.done() or writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount)
    assert result.result().fetchall() == [
        (200, "the price with fees is 205"), (300, "the price with fees is 305")]


def test_sort_key_of_an_unchanged_row_is_computed_once(connection):
    connection.execute("CREATE TABLE seats AS SELECT 1 AS id; CREATE SEQUENCE numbers")
    rows = connection.execute("SELECT nextval('numbers') FROM seats ORDER BY 1 FOR UPDATE").fetchall()
    assert rows == [(1,)]
