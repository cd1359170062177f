"""A FETCH that fails does not leave its cursor behind rows that the client lacks."""

import psycopg
import pytest


@pytest.mark.parametrize("options", ["", "WITH HOLD"])
def test_fetch_that_is_canceled_during_its_output_closes_the_cursor(connection, options):
    connection.execute(f"""BEGIN; DECLARE seats CURSOR {options} FOR
        SELECT repeat('x', 10000) FROM generate_series(1, 4000); SAVEPOINT attempt""")
    connection.pgconn.send_query(b"FETCH ALL seats")
    connection.pgconn.set_single_row_mode()
    assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.SINGLE_TUPLE
    connection.cancel()
    *_, last_result = iter(connection.pgconn.get_result, None)
    assert last_result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
    connection.execute("ROLLBACK TO attempt")
    with pytest.raises(psycopg.errors.InvalidCursorName):
        connection.execute("FETCH seats")


def test_error_of_another_statement_keeps_the_cursor(connection):
    connection.execute("BEGIN; DECLARE seats CURSOR FOR VALUES (1), (2); SAVEPOINT attempt")
    for statement in ["FETCH seats; SELECT 1 / 0", "FETCH seats"]:
        with pytest.raises(psycopg.Error):
            connection.execute(statement)
    connection.execute("ROLLBACK TO attempt")
    assert connection.execute("FETCH seats").fetchall() == [(2,)]


def test_parse_that_fails_after_a_fetch_keeps_the_cursor(connection, database_url):
    connection.execute("""CREATE TABLE hall (id int); SET lock_timeout = 1;
        DECLARE seats CURSOR WITH HOLD FOR VALUES (1), (2)""")
    connection.execute("FETCH seats")
    with psycopg.connect(database_url) as holder:
        holder.execute("LOCK hall")
        result = connection.pgconn.prepare(b"halls", b"TABLE hall")
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"55P03"
    assert connection.execute("FETCH seats").fetchall() == [(2,)]
