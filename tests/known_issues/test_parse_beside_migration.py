"""Open bugs of statements that are parsed while a schema change is uncommitted."""

import psycopg
import pytest

from support.migrations import insert_beside_type_change


@pytest.mark.xfail(strict=True, raises=(AssertionError, psycopg.errors.SerializationFailure),
                   reason="Parse infers the parameters' types without waiting for the table's lock")
@pytest.mark.parametrize("is_named", [False, True])
def test_parameter_has_the_new_type_of_its_column(connection, database_url, is_named):
    insert_beside_type_change(database_url, "int", "text", "00123", is_named)
    assert connection.execute("TABLE item").fetchall() == [("00123",)]
