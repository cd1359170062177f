"""Open bugs of indexes."""

import pytest


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a partial index keeps a deleted row's entry if both its key and its predicate give other results",
)
def test_deleted_row_leaves_a_partial_index_whose_function_has_changed(connection):
    function = "CREATE OR REPLACE FUNCTION get_rank(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {}'"
    connection.execute(function.format(1))
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY);
        CREATE UNIQUE INDEX ON seat (get_rank(id)) WHERE get_rank(id) > 0; INSERT INTO seat VALUES (1)""")
    connection.execute(function.format(0))
    connection.execute("DELETE FROM seat")
    connection.execute(function.format(1))
    assert connection.execute("INSERT INTO seat VALUES (2) ON CONFLICT DO NOTHING").rowcount == 1
