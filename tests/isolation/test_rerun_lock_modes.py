"""A statement that has run again holds its row locks in the modes that its last run needs."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

BLOCK = """DO $$ DECLARE sold_count int := (SELECT sum(sold) FROM seat); BEGIN
    {statement};
    BEGIN
      PERFORM sold FROM seat ORDER BY id FOR UPDATE;
      RAISE 'sold out';
    EXCEPTION WHEN raise_exception THEN
    END; END $$"""


@pytest.mark.parametrize(("statement", "free_mode", "busy_mode"), [
    ("PERFORM FROM seat WHERE id = 1 FOR KEY SHARE", "NO KEY UPDATE", "UPDATE"),
    ("PERFORM FROM seat WHERE id = 1 FOR SHARE", "SHARE", "NO KEY UPDATE"),
    ("UPDATE seat SET sold = 1 WHERE id = 1", "KEY SHARE", "SHARE"),
], ids=["key_share", "share", "update"])
def test_exception_block_releases_its_stronger_lock(
        connection, database_url, statement, free_mode, busy_mode):
    def list_free_seats(mode):
        return connection.execute(f"SELECT id FROM seat ORDER BY id FOR {mode} SKIP LOCKED").fetchall()

    connection.execute("CREATE TABLE seat (id int PRIMARY KEY, sold int)")
    connection.execute("INSERT INTO seat VALUES (1, 0), (2, 0)")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as caller:
        with psycopg.connect(database_url) as writer:
            writer.execute("UPDATE seat SET sold = 1 WHERE id = 2")
            call = executor.submit(caller.execute, BLOCK.format(statement=statement))
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        call.result()
        assert list_free_seats(free_mode) == [(1,), (2,)]
        assert list_free_seats(busy_mode) == [(2,)]
