"""Schema changes and loads are atomic and durable when the compute is killed in their middle."""

import concurrent.futures
import itertools
import threading

import psycopg

from support.cluster import wait_until

ROW_COUNT = 20_000
KILL_COUNT = 4
DATA = b"".join(b"%d\t%d\n" % (number * 7919 % ROW_COUNT, number) for number in range(ROW_COUNT))


def migrate_until_killed(url, table_numbers, acknowledged_tables, is_killed, pauses_for_kill):
    """A session that is idle at the kill resumes without an error, so `is_killed` has to end its loop."""
    try:
        with psycopg.connect(url, autocommit=True) as connection:
            for name in (f"t{number}" for number in table_numbers):
                with connection.transaction():
                    connection.execute(f"CREATE TABLE {name} (id int, code int UNIQUE)")
                    with connection.cursor().copy(f"COPY {name} FROM STDIN") as copy:
                        copy.write(DATA)
                    connection.execute(f"ALTER TABLE {name} ADD PRIMARY KEY (id), ADD flag int DEFAULT 1")
                acknowledged_tables.append(name)
                if pauses_for_kill:
                    is_killed.wait()
                connection.execute(f"ALTER TABLE {name} ALTER code TYPE numeric")
                connection.execute(f"CREATE INDEX CONCURRENTLY ON {name} ((code + 1))")
                if is_killed.is_set():
                    return
    except psycopg.OperationalError:
        pass


def test_killed_migrations_leave_whole_tables(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("migrated")
    table_numbers = itertools.count()
    acknowledged_tables = []
    for _ in range(KILL_COUNT):
        expected_count = len(acknowledged_tables) + 5
        is_killed = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            migrations = [
                pool.submit(migrate_until_killed, url, table_numbers, acknowledged_tables, is_killed, pauses)
                for pauses in (False, False, False, True)
            ]
            try:
                wait_until(lambda: len(acknowledged_tables) >= expected_count, timeout_seconds=120)
            finally:
                try:
                    cluster.signal_compute("migrated")
                finally:
                    is_killed.set()
            for migration in migrations:
                migration.result()

    with psycopg.connect(url, autocommit=True) as connection:
        tables = [
            name
            for name, in connection.execute("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
        ]
        assert set(acknowledged_tables) <= set(tables)
        for name in tables:
            totals = connection.execute(
                f"""SELECT count(*), sum(flag), sum((SELECT count(*) FROM {name} WHERE code = t.code)),
                      (SELECT count(*) FROM {name} WHERE code + 1 BETWEEN 101 AND 200) FROM {name} t"""
            ).fetchone()
            assert totals == (ROW_COUNT, ROW_COUNT, ROW_COUNT, 100), name
