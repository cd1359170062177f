"""Open bugs in the results of SQL functions."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a row is expanded although the result is text")
def test_row_is_cast_to_a_text_result(connection):
    connection.execute("""CREATE TABLE seat AS SELECT 1 AS id;
        CREATE FUNCTION show_seat() RETURNS text LANGUAGE sql AS 'SELECT seat FROM seat'""")
    assert connection.execute("SELECT show_seat()").fetchall() == [("(1)",)]
