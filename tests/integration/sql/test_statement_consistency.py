"""The parts of one statement agree with each other."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


def test_multiple_column_assignment_takes_one_unlocked_row(connection, database_url):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, label text);
        INSERT INTO seat VALUES (1, 'first'), (2, 'second');
        CREATE TABLE hold (seat_id int, gate int, label text); INSERT INTO hold DEFAULT VALUES;
        SET default_transaction_isolation = 'read committed'""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as holder:
        # The commit frees seat 1 while the statement is between its two columns.
        holder.execute("SELECT pg_advisory_xact_lock(1) FROM seat WHERE id = 1 FOR UPDATE")
        update = executor.submit(connection.execute, """UPDATE hold
            SET (seat_id, label) = (SELECT id, label FROM seat ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED),
                gate = length(pg_advisory_xact_lock(1)::text) RETURNING seat_id, label""")
        wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        holder.commit()
        assert update.result().fetchone() in [(1, "first"), (2, "second")]


@pytest.fixture
def seat_connection(connection):
    connection.execute("""CREATE TABLE seat AS SELECT generate_series(1, 100) AS id;
        CREATE FUNCTION count_seats(min_id int) RETURNS bigint STABLE LANGUAGE sql
          AS 'SELECT count(*) FROM seat WHERE id >= min_id';
        CREATE FUNCTION add_key() RETURNS bigint LANGUAGE plpgsql
          AS 'BEGIN ALTER TABLE seat ADD PRIMARY KEY (id); RETURN count_seats(1); END'""")
    return connection


@pytest.mark.parametrize("level", ["REPEATABLE READ", "READ COMMITTED"])
@pytest.mark.parametrize("change", ["ADD PRIMARY KEY (id)", "ADD number serial", "ALTER id TYPE numeric"])
def test_cursor_does_not_see_its_own_rewrite_as_empty(seat_connection, level, change):
    seat_connection.execute(f"""BEGIN ISOLATION LEVEL {level};
        DECLARE report CURSOR FOR SELECT count_seats(g) FROM generate_series(1, 2) g""")
    assert seat_connection.execute("FETCH 1 report").fetchall() == [(100,)]
    seat_connection.execute(f"ALTER TABLE seat {change}")
    assert seat_connection.execute("SELECT count_seats(2)").fetchall() == [(99,)]
    with pytest.raises(psycopg.errors.SerializationFailure, match="rewritten"):
        seat_connection.execute("FETCH 1 report")


def test_statement_does_not_see_its_own_rewrite_as_empty(seat_connection):
    with pytest.raises(psycopg.errors.SerializationFailure, match="rewritten"):
        seat_connection.execute("SELECT add_key(), count_seats(2)")
    assert seat_connection.execute("SELECT count_seats(2), add_key()").fetchall() == [(99, 100)]


def test_check_beside_a_rewrite_sees_the_rows(seat_connection):
    seat_connection.execute("ALTER TABLE seat ADD PRIMARY KEY (id), ADD CHECK (count_seats(id) = 101 - id)")
    assert seat_connection.execute("SELECT count_seats(1)").fetchall() == [(100,)]


def test_function_cannot_write_to_a_table_during_its_rewrite(seat_connection):
    seat_connection.execute("""CREATE FUNCTION add_seat() RETURNS int LANGUAGE sql
                               AS 'INSERT INTO seat VALUES (0) RETURNING 1'""")
    with pytest.raises(psycopg.errors.ObjectInUse):
        seat_connection.execute("ALTER TABLE seat ALTER id TYPE int USING id + add_seat()")
    assert seat_connection.execute("SELECT add_seat(), count_seats(0)").fetchall() == [(1, 100)]


def test_cursor_keeps_its_rows_after_its_index_is_dropped(seat_connection):
    seat_connection.execute("""INSERT INTO seat SELECT generate_series(101, 5000);
        CREATE INDEX seat_id ON seat (id); ANALYZE seat""")
    query = "SELECT id FROM seat WHERE id BETWEEN 1 AND 500 ORDER BY id"
    assert "seat_id" in str(seat_connection.execute(f"EXPLAIN {query}").fetchall())
    seat_connection.execute(f"""BEGIN; DECLARE seats CURSOR WITH HOLD FOR {query}; FETCH 1 seats;
        DROP INDEX seat_id; UPDATE seat SET id = -id; FETCH 99 seats; COMMIT""")
    assert seat_connection.execute("FETCH ALL seats").fetchall() == [(number,) for number in range(101, 501)]
