"""Locks that others take and release do not fail an old transaction."""

import psycopg
import pytest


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


def begin_outdated_transaction(connection, database_url):
    """Returns a connection whose snapshot cannot advance past the next change of the table `ticket`."""
    buyer = psycopg.connect(database_url)
    buyer.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    buyer.execute("SELECT count(*) FROM ticket")
    connection.execute("INSERT INTO ticket VALUES (1)")
    return buyer


def is_stamped(buyer, statement):
    buyer.execute("SAVEPOINT attempt")
    try:
        buyer.execute(statement)
        return False
    except psycopg.errors.SerializationFailure:
        return True
    finally:
        buyer.execute("ROLLBACK TO attempt")


@pytest.mark.parametrize("end", ["COMMIT", "ROLLBACK"])
def test_transaction_with_many_locks_stamps_only_its_rows(connection, database_url, end):
    connection.execute("""CREATE TABLE section AS SELECT generate_series(1, 6000) AS id;
        ALTER TABLE section ADD PRIMARY KEY (id); CREATE TABLE ticket (id int)""")
    with begin_outdated_transaction(connection, database_url) as buyer:
        connection.execute(f"""BEGIN; SELECT FROM section WHERE id % 2 = 0 FOR SHARE;
            SAVEPOINT s; SELECT FROM section FOR UPDATE; ROLLBACK TO s; {end}""")
        for section_id in range(1, 6000, 101):
            lock = f"SELECT FROM section WHERE id = {section_id} FOR"
            assert is_stamped(buyer, f"{lock} UPDATE") == (section_id % 2 == 0)
            assert not is_stamped(buyer, f"{lock} SHARE")


@pytest.mark.parametrize("lock", ["FROM section WHERE id = ANY (ARRAY(SELECT {})) FOR UPDATE",
                                  "pg_advisory_xact_lock(id) FROM (SELECT {} AS id) ids"])
def test_stamps_stay_exact_beyond_memory(cluster, database_name, database_url, lock):
    lock_count = 200_000
    cluster.resize_database(database_name, 1, 1)
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute(f"""CREATE TABLE section (id int PRIMARY KEY); CREATE TABLE ticket (id int);
            INSERT INTO section SELECT generate_series(1, {lock_count + 100})""")
        with begin_outdated_transaction(connection, database_url) as buyer:
            connection.execute(f"""DO $$ BEGIN
                FOR first_id IN 1..{lock_count} BY 500 LOOP
                  PERFORM {lock.format("generate_series(first_id, first_id + 499)")};
                  COMMIT;
                END LOOP; END $$""")
            for section_id in [*range(1, lock_count, 4001), *range(lock_count, lock_count + 20)]:
                assert is_stamped(buyer, "SELECT " + lock.format(section_id)) == (section_id <= lock_count)
