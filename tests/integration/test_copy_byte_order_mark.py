"""U+FEFF at the start of a table's first value is data, and not a byte order mark."""

import psycopg
import pytest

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
