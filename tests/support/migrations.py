"""Runs a statement that has to wait for a schema change."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from support.cluster import wait_until


def insert_beside_type_change(url: str, old_type: str, new_type: str, value: str | None,
                              is_named: bool = False) -> None:
    """Creates item(value), and inserts `value` as an untyped parameter before the type's change commits."""
    with psycopg.connect(url, autocommit=True) as writer, ThreadPoolExecutor(1) as executor:
        writer.execute(f"CREATE TABLE item (value {old_type})")
        with psycopg.connect(url) as migrator:
            migrator.execute(f"ALTER TABLE item ALTER value TYPE {new_type}")
            insertion = executor.submit(writer.execute, "INSERT INTO item VALUES (%s)", [value],
                                        prepare=is_named)
            wait_until(lambda: migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
        insertion.result()
