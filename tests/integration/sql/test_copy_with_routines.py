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


@pytest.mark.parametrize("statement", [
    "COPY event (id, name) FROM STDIN",
    "INSERT INTO event (id, name) VALUES (1, 'A'), (2, 'B'), (3, 'C')",
    "INSERT INTO event (id, name) SELECT n, chr(64 + n) FROM generate_series(1, 3) n ON CONFLICT DO NOTHING",
], ids=["copy", "values", "on_conflict"])
def test_trigger_sees_no_value_of_the_previous_row(connection, statement):
    connection.execute("""
        CREATE TABLE event (id int PRIMARY KEY, name text, slug text, discount int, seen_label text,
                            label text GENERATED ALWAYS AS (name || '!') STORED);
        CREATE FUNCTION complete_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          NEW.slug := coalesce(NEW.slug, lower(NEW.name));
          NEW.seen_label := NEW.label;
          IF NEW.id = 1 THEN NEW.discount := 50; END IF;
          RETURN NEW;
        END $$;
        CREATE TRIGGER complete BEFORE INSERT ON event FOR EACH ROW EXECUTE FUNCTION complete_event()""")
    if statement.startswith("COPY"):
        with connection.cursor().copy(statement) as copy:
            copy.write("1\tA\n2\tB\n3\tC\n")
    else:
        connection.execute(statement)
    rows = connection.execute("SELECT slug, discount, seen_label, label FROM event ORDER BY id").fetchall()
    assert rows == [("a", 50, None, "A!"), ("b", None, None, "B!"), ("c", None, None, "C!")]
