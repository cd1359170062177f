"""A routine that runs during COPY sees the rows before the current one."""
import psycopg
import pytest

SCHEMA = """
    CREATE TABLE sale (id int PRIMARY KEY, earlier_count bigint);
    CREATE FUNCTION count_sales() RETURNS bigint LANGUAGE plpgsql
      AS 'BEGIN RETURN (SELECT count(*) FROM sale); END';
    CREATE FUNCTION set_count() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN NEW.earlier_count := count_sales(); RETURN NEW; END'
"""


@pytest.mark.parametrize("definition, condition, expected_rows", [
    ("CREATE TRIGGER t BEFORE INSERT ON sale FOR EACH ROW WHEN (NEW.id > 1) EXECUTE FUNCTION set_count()",
     "true", [(1, None), (2, 1), (3, 2)]),
    ("ALTER TABLE sale ALTER earlier_count SET DEFAULT count_sales()", "true", [(1, 0), (2, 1), (3, 2)]),
    ("", "id = 1 OR count_sales() < 2", [(1, None), (2, None)]),
    ("ALTER TABLE sale ADD CHECK (count_sales() = id - 1)", "true", [(1, None), (2, None), (3, None)]),
], ids=["trigger", "default", "where", "check"])
def test_routine_sees_earlier_rows(database_url, definition, condition, expected_rows):
    with psycopg.connect(database_url) as connection:
        connection.execute(f"{SCHEMA}; {definition}")
        with connection.cursor().copy(f"COPY sale (id) FROM STDIN WHERE {condition}") as copy:
            copy.write("1\n2\n3\n")
        assert connection.execute("SELECT * FROM sale ORDER BY id").fetchall() == expected_rows
