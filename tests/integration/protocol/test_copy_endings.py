"""COPY data that starts or ends in unusual ways."""

import psycopg
import pytest

ENDINGS = ["\\N\\", "a\\", "a\\\\", "\\", "a\\.\n", "\\N\\.\n", "a\\.\n\\.\n", "a\\\\.\n", "a\\\\\\.\n",
           "a\\.b\n", "\\.\\", "\\.b\n", "a.\n", "\\.\nb\n"]


def copy_notes(connection, data):
    """Returns the rows or the SQLSTATE."""
    connection.execute("DELETE FROM note")
    try:
        with connection.cursor().copy("COPY note FROM STDIN") as copy:
            copy.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return connection.execute("SELECT body FROM note ORDER BY body").fetchall()


@pytest.fixture
def connection(connection):
    connection.execute("CREATE TEMP TABLE note (body text); SET default_transaction_read_only = on")
    return connection


def test_endings_give_the_results_of_postgresql(connection, reference_url):
    with psycopg.connect(reference_url, autocommit=True) as reference:
        reference.execute("CREATE TABLE note (body text)")
        for data in ("first\n" + ending for ending in ENDINGS):
            assert copy_notes(connection, data) == copy_notes(reference, data), data


def test_rows_after_a_misplaced_end_marker_are_not_discarded(connection):
    assert copy_notes(connection, "a\\.\nb\n") == "22P04"


def test_blank_first_line_loses_no_row(database_url):
    with psycopg.connect(database_url) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE pair (a text, b text)")
        for start in ["\n", "\n\n", "\nA, b\n", "x,y\n", "x,y\n\n"]:
            with cursor.copy("COPY pair FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(start + "1,2\n")
            assert cursor.execute("DELETE FROM pair RETURNING *").fetchall() == [("1", "2")], start
