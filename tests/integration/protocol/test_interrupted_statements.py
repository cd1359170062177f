"""What outlives a statement is intact after a timeout or a stack overflow has ended it anywhere."""

import contextlib
import hashlib

import psycopg
import pytest
from wire_client import WireClient, make_query


def run_with_timeout_in_savepoint(connection, statement, timeout_ms):
    connection.execute("SAVEPOINT attempt")
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        connection.execute(f"SET LOCAL statement_timeout = {timeout_ms}; {statement}")
    while True:
        with contextlib.suppress(psycopg.errors.QueryCanceled):  # The timeout also applies to this.
            return connection.execute("ROLLBACK TO attempt")


def test_a_scroll_cursor_has_all_rows_or_has_failed_after_a_timeout(connection):
    connection.execute("CREATE TABLE document AS SELECT n AS id, repeat(md5(n::text), 3125) AS body "
                       "FROM generate_series(1, 100) n")
    expected_rows = [(n, hashlib.md5(str(n).encode()).hexdigest()) for n in range(1, 101)]
    for timeout_ms in [1, 2, 3] * 5:
        connection.execute("BEGIN; DECLARE documents SCROLL CURSOR FOR SELECT * FROM document")
        run_with_timeout_in_savepoint(connection, "MOVE LAST documents", timeout_ms)
        with contextlib.suppress(psycopg.errors.InvalidCursorName):
            connection.execute("MOVE ABSOLUTE 0 documents")
            rows = connection.execute("FETCH ALL documents").fetchall()
            assert [(row_id, body[-32:]) for row_id, body in rows] == expected_rows
        connection.execute("ROLLBACK")


def test_a_row_whose_last_columns_do_not_fit_leaves_no_partial_message(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    with contextlib.closing(WireClient(database_url)) as client:
        client.socket.settimeout(20)
        outcomes = set()
        # The short columns make the buffer of the long one double, which fails first.
        for size_mb in range(8, 16):
            client.send(make_query(f"SELECT repeat('x', {size_mb}000000)" + ", repeat('y', 128)" * 12))
            outcomes.add("".join(message_type for message_type, _ in client.read_messages("Z", 1)))
        assert outcomes <= {"TDCZ", "TEZ", "EZ"} and "TDCZ" in outcomes and len(outcomes) > 1


@pytest.mark.parametrize("depth", range(2000, 4000, 400))
def test_a_deep_expression_in_a_recursion_fails_its_statement(connection, depth):
    expression = "concat(" * depth + "recurse(n + 1)" + ")" * depth
    with pytest.raises(psycopg.errors.StatementTooComplex):
        connection.execute(f"CREATE FUNCTION recurse(n int) RETURNS text LANGUAGE plpgsql "
                           f"AS $$BEGIN RETURN {expression}; END$$")
        connection.execute("SELECT recurse(0)")
    assert connection.execute("SELECT 1").fetchone() == (1,)
