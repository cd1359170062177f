"""Open bugs of locks."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure,
                   reason="a statement that has called nextval and setval cannot be rerun")
def test_single_function_call_survives_a_conflict_after_setval(connection, database_url):
    connection.execute("""CREATE SEQUENCE ticket_number; CREATE TABLE seat (id int PRIMARY KEY, price int);
        INSERT INTO seat VALUES (1, 10);
        CREATE FUNCTION double_price() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE old_price int := (SELECT max(price) FROM seat);
        BEGIN
          PERFORM setval('ticket_number', nextval('ticket_number') + 100);
          UPDATE seat SET price = 2 * old_price;
        END $$""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url, autocommit=True) as caller:
        with psycopg.connect(database_url) as writer:
            writer.execute("UPDATE seat SET price = 20")
            call = executor.submit(caller.execute, "SELECT double_price()")
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        call.result()
    assert connection.execute("SELECT price FROM seat").fetchall() == [(40,)]
