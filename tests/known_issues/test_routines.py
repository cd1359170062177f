"""Known differences of routines from PostgreSQL."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, reason="RETURN applies assignment casts to the fields of a record")
def test_returned_record_needs_the_result_types(connection):
    connection.execute("CREATE TABLE pair (a int, b int)")
    connection.execute("CREATE FUNCTION f() RETURNS pair LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1.6, 2); END'")
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        connection.execute("SELECT * FROM f()")
