"""Open bugs of locks."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.xfail(strict=True, raises=psycopg.errors.LockNotAvailable,
                   reason="a lock that an earlier run has moved to pages counts as older than the block")
def test_exception_block_releases_the_many_row_locks_of_an_earlier_run(connection, database_url):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY);
        INSERT INTO seat SELECT generate_series(1, 2000);
        CREATE TABLE total (value int); INSERT INTO total VALUES (0);
        CREATE FUNCTION try_seats() RETURNS void LANGUAGE plpgsql AS $$
        DECLARE old_value int := (SELECT value FROM total);
        BEGIN
          PERFORM FROM seat FOR UPDATE;
          UPDATE total SET value = old_value + 1;
          RAISE 'sold out';
        EXCEPTION WHEN raise_exception THEN
        END $$""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        with psycopg.connect(database_url) as writer:
            writer.execute("UPDATE total SET value = 1")
            call = executor.submit(caller.execute, "SELECT try_seats()")
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        call.result()
        assert connection.execute("SELECT FROM seat FOR UPDATE NOWAIT").rowcount == 2000
