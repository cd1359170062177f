"""Functions under contention, and at the smallest size."""

import concurrent.futures

import psycopg
import pytest


def test_contended_function_never_aborts(database_url, connection):
    connection.execute("""CREATE TABLE stock AS SELECT 1500 AS remaining;
        CREATE TABLE sale (number int PRIMARY KEY);
        CREATE FUNCTION buy() RETURNS bool LANGUAGE plpgsql AS $$
        DECLARE
          available int := (SELECT remaining FROM stock);
        BEGIN
          IF available = 0 THEN RETURN false; END IF;
          UPDATE stock SET remaining = available - 1;
          INSERT INTO sale VALUES (available);
          RETURN true;
        END $$""")

    def count_purchases(_):
        with psycopg.connect(database_url, autocommit=True) as buyer:
            return sum(buyer.execute("SELECT buy()").fetchone()[0] for _ in range(100))

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        assert sum(pool.map(count_purchases, range(16))) == 1500
    assert connection.execute("SELECT count(*) FROM sale").fetchone() == (1500,)


@pytest.mark.parametrize(
    "body, expected_sqlstate",
    [
        ("LOOP value := value || value; END LOOP", "53200"),
        ("LOOP RAISE NOTICE '%', repeat(value, 10000); END LOOP", "53200"),
        ("LOOP PERFORM pg_notify('a', random()::text); END LOOP", "54000"),
    ],
)
def test_unbounded_loop_fails_within_the_memory_cap(cluster, database, connection, body, expected_sqlstate):
    cluster.resize_database(database[0], 1, 1)
    connection.execute("SET statement_timeout = '60s'")
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(f"DO $$ DECLARE value text := 'x'; BEGIN {body}; END $$")
    assert raised.value.sqlstate == expected_sqlstate
    assert connection.execute("SELECT 1").fetchone() == (1,)
