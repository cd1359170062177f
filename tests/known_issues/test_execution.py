"""Open bugs of statement execution. README.md lists the known issues."""
import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure,
                   reason="following such a change needs a rerun, which a cursor cannot make")
@pytest.mark.parametrize("change, query", [
    ("id = 2", "SELECT id FROM seat FOR UPDATE"),
    ("section = 2", "SELECT section FROM seat WHERE NOT EXISTS "
                    "(SELECT FROM closed WHERE closed.section = seat.section) FOR UPDATE"),
], ids=["primary_key", "join_column"])
def test_cursor_locks_the_newest_version_of_a_changed_row(database_url, change, query):
    with psycopg.connect(database_url, autocommit=True) as writer, psycopg.connect(database_url) as reader:
        writer.execute("""CREATE TABLE seat (id int PRIMARY KEY, section int); INSERT INTO seat VALUES (1, 1);
                          CREATE TABLE closed (section int)""")
        reader.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        reader.execute(f"DECLARE seats CURSOR FOR {query}")
        writer.execute(f"UPDATE seat SET {change}")
        assert reader.execute("FETCH ALL FROM seats").fetchall() == [(2,)]
