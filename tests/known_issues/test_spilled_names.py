"""Open bugs of rows that are computed before they are sent."""

import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a label is looked up when its row is sent")
def test_row_has_the_label_of_its_computation(connection):
    connection.execute("""CREATE TYPE state AS ENUM ('free');
        CREATE FUNCTION rename_last(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
          IF id = 3000 THEN ALTER TYPE state RENAME VALUE 'free' TO 'open'; END IF;
          RETURN repeat('x', 200); END $$""")
    query = "SELECT 'free'::state, rename_last(id) FROM generate_series(1, 3000) id"
    assert [label for label, _ in connection.execute(query)].count("open") == 1
