"""A routine with a %ROWTYPE variable that waits for a change of that table's columns."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the variable keeps the old columns")
def test_variable_has_the_columns_of_the_locked_table(connection, database_url):
    connection.execute("""CREATE TABLE seats AS SELECT 0 AS legacy, 100 AS price, 5 AS fee;
        CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS $$ DECLARE seat seats%ROWTYPE;
        BEGIN SELECT * INTO seat FROM seats; RETURN seat.price; END $$""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as migrator:
        migrator.execute("ALTER TABLE seats DROP legacy")
        call = executor.submit(connection.execute, "SELECT get_price()")
        wait_until(lambda: migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
    assert call.result().fetchone() == (100,)
