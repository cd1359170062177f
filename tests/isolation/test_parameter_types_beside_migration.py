"""A statement that waits for a change of a column's type stores no value that was read as the old type."""

import psycopg
import pytest

from support.migrations import insert_beside_type_change


@pytest.mark.parametrize("old_type, new_type, value", [
    ("timestamp", "timestamptz", "2027-01-01 10:00+09"),
    ("date", "timestamp", "2027-01-01 10:30"),
    ("real", "float8", "1234567.89"),
    ("int", "text", "00123"),
])
def test_parameter_of_the_old_type_is_not_stored(connection, database_url, old_type, new_type, value):
    with pytest.raises(psycopg.errors.SerializationFailure, match=r"parameter \$1"):
        insert_beside_type_change(database_url, old_type, new_type, value)
    connection.execute("INSERT INTO item VALUES (%s)", [value])
    assert connection.execute(f"SELECT value = {new_type} '{value}' FROM item").fetchall() == [(True,)]


@pytest.mark.parametrize("old_type, new_type, value", [
    ("int", "bigint", "123"),
    ("int[]", "bigint[]", "{1,2}"),
    ("varchar(2)", "text", "longer"),
    ("date", "timestamp", None),
])
def test_parameter_that_both_types_read_alike_is_stored(connection, database_url, old_type, new_type, value):
    insert_beside_type_change(database_url, old_type, new_type, value)
    assert connection.execute("SELECT value::text FROM item").fetchall() == [(value,)]
