"""A serialization failure names the default isolation level if that has caused it."""

import psycopg
import pytest


@pytest.mark.parametrize("modes, has_hint", [("", True), ("ISOLATION LEVEL REPEATABLE READ", False)])
def test_hint_names_the_default_level(connection, database_url, modes, has_hint):
    connection.execute("CREATE TABLE price AS SELECT 0 AS sold_count")
    connection.execute(f"BEGIN {modes}")
    connection.execute("TABLE price")
    with psycopg.connect(database_url) as other:
        other.execute("UPDATE price SET sold_count = 1")
    with pytest.raises(psycopg.errors.SerializationFailure) as failure:
        connection.execute("UPDATE price SET sold_count = 2")
    assert ("default_transaction_isolation" in (failure.value.diag.message_hint or "")) == has_hint
