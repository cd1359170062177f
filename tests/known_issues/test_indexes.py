"""Open bugs of indexes."""

import pytest


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a partial expression index keeps a deleted row's entry if its predicate's result has changed",
)
def test_deleted_row_leaves_a_partial_index_whose_predicate_has_changed(connection):
    function = "CREATE OR REPLACE FUNCTION is_open(id int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    connection.execute(function.format("true"))
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, code text);
        CREATE UNIQUE INDEX ON seat (lower(code)) WHERE is_open(id); INSERT INTO seat VALUES (1, 'a')""")
    connection.execute(function.format("false"))
    connection.execute("DELETE FROM seat")
    connection.execute(function.format("true"))
    assert connection.execute("INSERT INTO seat VALUES (2, 'a') ON CONFLICT DO NOTHING").rowcount == 1
