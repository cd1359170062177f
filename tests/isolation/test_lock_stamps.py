"""Locks that others take and release do not fail an old transaction."""

import psycopg


def test_old_transaction_locks_a_row_that_nobody_else_has_locked(connection, database_url):
    connection.execute("""CREATE TABLE section (id int PRIMARY KEY);
        CREATE TABLE ticket (section_id int REFERENCES section);
        INSERT INTO section SELECT generate_series(0, 20000)""")
    with psycopg.connect(database_url) as buyer:
        buyer.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        buyer.execute("SELECT count(*) FROM ticket")
        for first_id in range(1, 20000, 100):
            connection.execute(f"INSERT INTO ticket SELECT generate_series({first_id}, {first_id + 99})")
        assert buyer.execute("SELECT id FROM section WHERE id = 0 FOR UPDATE").fetchall() == [(0,)]
