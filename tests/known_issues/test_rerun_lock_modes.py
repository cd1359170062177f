"""Open bugs of the row locks of a statement that has run again."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

BLOCK = """DO $$ DECLARE sold_count int := (SELECT sum(sold) FROM seat); BEGIN
    PERFORM FROM seat WHERE id = 1 FOR KEY SHARE;
    BEGIN
      PERFORM sold FROM seat ORDER BY id FOR UPDATE;
      RAISE 'sold out';
    EXCEPTION WHEN raise_exception THEN
    END; END $$"""


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="the rerun's weak request claims the stronger lock of the undone run")
def test_exception_block_releases_its_stronger_lock(connection, database_url):
    connection.execute("CREATE TABLE seat (id int PRIMARY KEY, sold int)")
    connection.execute("INSERT INTO seat VALUES (1, 0), (2, 0)")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        with psycopg.connect(database_url) as writer:
            writer.execute("UPDATE seat SET sold = 1 WHERE id = 2")
            call = executor.submit(caller.execute, BLOCK)
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        call.result()
        rows = connection.execute("SELECT id FROM seat ORDER BY id FOR NO KEY UPDATE SKIP LOCKED").fetchall()
        assert rows == [(1,), (2,)]
