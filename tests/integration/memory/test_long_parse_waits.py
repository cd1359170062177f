"""Long statements that wait to be prepared during a migration hold no memory budget."""

import contextlib

import psycopg

from support.cluster import wait_until

PADDING = "x" * 30000


def test_long_statements_behind_a_migration_do_not_delay_others(start_cluster):
    url = start_cluster("--gateways", "1").create_database("a", 1, 1)
    with contextlib.ExitStack() as stack:
        migrator, reader, *writers = [
            stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True)))
            for _ in range(200)]
        reader.execute("SET statement_timeout = '2s'")
        migrator.execute("CREATE TABLE seat (id int)")
        migrator.execute("BEGIN; ALTER TABLE seat ADD price int")
        for index, writer in enumerate(writers):
            writer.pgconn.send_query_params(
                f"INSERT INTO seat VALUES ($1) -- {index} {PADDING}".encode(), [b"1"])
        wait_until(lambda: migrator.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        for _ in range(100):
            reader.execute(f"SELECT 1 -- {PADDING}", prepare=False)
