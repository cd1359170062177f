"""Long statements that wait to be prepared during a migration hold no memory budget."""

import contextlib

import psycopg
import pytest

from support.cluster import wait_until

PADDING = "x" * 30000
WRITER_COUNT = 198


@pytest.fixture
def connections(start_cluster):
    """Yields the migrator and a reader, after each writer has sent a long statement for the locked table."""
    url = start_cluster("--gateways", "1").create_database("a", 1, 1)
    with contextlib.ExitStack() as stack:
        migrator, reader, *writers = [
            stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True)))
            for _ in range(2 + WRITER_COUNT)]
        reader.execute("SET statement_timeout = '2s'")
        migrator.execute("CREATE TABLE seat (id int)")
        migrator.execute("BEGIN; ALTER TABLE seat ADD price int")
        for index, writer in enumerate(writers):
            writer.pgconn.send_query_params(
                f"INSERT INTO seat VALUES ($1) -- {index} {PADDING}".encode(), [b"1"])
        yield migrator, reader


def count_lock_waiters(connection):
    return connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount


def run_long_statements(connection):
    for _ in range(100):
        assert connection.execute(f"SELECT 1 -- {PADDING}", prepare=False).fetchone() == (1,)


def test_long_statements_behind_a_migration_return_their_budget(connections):
    migrator, reader = connections
    # A writer needs a budget to reach the lock, and the pinned share holds only a few dozen budgets.
    wait_until(lambda: count_lock_waiters(migrator) == WRITER_COUNT)
    run_long_statements(reader)


# The reader's first statement queues behind the writers, so its duration depends on the machine's load.
@pytest.mark.timing
def test_long_statements_behind_a_migration_do_not_delay_others(connections):
    migrator, reader = connections
    wait_until(lambda: count_lock_waiters(migrator) > 0)
    run_long_statements(reader)
