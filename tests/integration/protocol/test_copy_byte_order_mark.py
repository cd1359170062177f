"""U+FEFF at the start of a table's first value is data, and not a byte order mark."""

import psycopg
import pytest

from support.clients import run_client, run_psql

ROWS = [("\ufeffann", 1), ("\ufeff", 2), ("bob\ufeff", 3)]


def create_customers(connection):
    connection.execute("CREATE TABLE customer (name text, id int)")
    connection.cursor().executemany("INSERT INTO customer VALUES (%s, %s)", ROWS)


@pytest.mark.parametrize("copy_format", ["text", "csv", "binary"])
def test_copied_rows_read_back(connection, reference_url, copy_format):
    create_customers(connection)
    with connection.cursor().copy(f"COPY customer TO STDOUT (FORMAT {copy_format})") as copy:
        data = b"".join(map(bytes, copy))
    with psycopg.connect(reference_url) as reference:
        for target in (connection, reference):
            target.execute("CREATE TABLE loaded (name text, id int)")
            with target.cursor().copy(f"COPY loaded FROM STDIN (FORMAT {copy_format})") as copy:
                copy.write(data)
            assert target.execute("TABLE loaded ORDER BY id").fetchall() == ROWS


def test_dump_of_postgresql_restores(database_url, connection, reference_url):
    with psycopg.connect(reference_url) as reference:
        create_customers(reference)
    run_psql(database_url, run_client("pg_dump", "--no-owner", reference_url))
    assert connection.execute("TABLE customer ORDER BY id").fetchall() == ROWS


@pytest.mark.parametrize("options, data", [("text", "\ufeffann\t1\r\n"), ("csv", "\ufeffann,1\r\n")])
def test_file_from_a_spreadsheet_loses_its_mark(connection, options, data):
    connection.execute("CREATE TABLE customer (name text, id int)")
    with connection.cursor().copy(f"COPY customer FROM STDIN (FORMAT {options})") as copy:
        copy.write(data)
    assert connection.execute("TABLE customer").fetchall() == [("ann", 1)]
