"""A routine with a %ROWTYPE or %TYPE variable that waits for a change of that table's columns."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.parametrize("migration, body, expected", [
    ("""CREATE TABLE copied AS SELECT price, fee FROM seats; ALTER TABLE seats RENAME TO archived;
        ALTER TABLE copied RENAME TO seats""", "SELECT * INTO seat FROM seats; RETURN seat.price", "100"),
    ("ALTER TABLE seats DROP legacy, ADD tax int", """seat.price := 100; seat.fee := 5;
        EXECUTE 'INSERT INTO seats SELECT ($1).* RETURNING price' INTO amount USING seat;
        RETURN amount""", "100"),
    ("ALTER TABLE seats ALTER price TYPE numeric USING price + 0.25",
     "SELECT price INTO amount FROM seats; RETURN amount", "100.25"),
    ("ALTER TABLE seats DROP legacy, ADD tax int", "RETURN (SELECT price FROM select_seat())", "100"),
    ("ALTER TABLE seats DROP legacy, ADD tax int", "RETURN (SELECT price FROM list_seats())", "100"),
], ids=["table_swap", "expanded_row", "column_type", "sql_result", "return_query"])
def test_variable_has_the_columns_of_the_locked_table(connection, database_url, migration, body, expected):
    connection.execute(f"""CREATE TABLE seats AS SELECT 0 AS legacy, 100 AS price, 5 AS fee;
        CREATE FUNCTION select_seat() RETURNS seats LANGUAGE sql AS 'TABLE seats';
        CREATE FUNCTION list_seats() RETURNS SETOF seats LANGUAGE plpgsql AS $$
        BEGIN RETURN QUERY TABLE seats; END $$;
        CREATE FUNCTION get_price() RETURNS text LANGUAGE plpgsql AS $$
        DECLARE seat seats%ROWTYPE; amount seats.price%TYPE; BEGIN {body}; END $$""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as migrator:
        migrator.execute(migration)
        call = executor.submit(connection.execute, "SELECT get_price()")
        wait_until(lambda: migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
    assert call.result().fetchone() == (expected,)
