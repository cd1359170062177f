"""Open bugs of routines with polymorphic parameters."""

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedColumn,
                   reason="a polymorphic result has the type record, without its argument's fields")
def test_field_of_a_polymorphic_result_can_be_selected(connection):
    connection.execute("""CREATE TABLE seat AS SELECT 1 AS id;
        CREATE FUNCTION get_same(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $1'""")
    assert connection.execute("SELECT (get_same(seat)).id FROM seat").fetchall() == [(1,)]
