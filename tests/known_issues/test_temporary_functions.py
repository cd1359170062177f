"""Open bugs of functions in pg_temp."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.AmbiguousFunction,
                   reason="the search for the function to replace skips temporary schemas")
def test_temporary_function_can_be_replaced(connection):
    for value in (1, 2):
        connection.execute(f"CREATE OR REPLACE FUNCTION pg_temp.get_value() RETURNS int RETURN {value}")
    assert connection.execute("SELECT pg_temp.get_value()").fetchall() == [(2,)]
