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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a custom setting ends with its last value")
@pytest.mark.parametrize("statement", ["BEGIN; SET LOCAL app.tenant = 'a'; COMMIT",
                                       "SET app.tenant = 'a'; RESET ALL"], ids=["set_local", "reset_all"])
def test_custom_setting_stays_defined(database_url, statement):
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute(statement)
        assert connection.execute("SELECT current_setting('app.tenant', true)").fetchall() == [("",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the literal keeps its value from PREPARE")
def test_prepared_literal_is_read_again_after_its_table_changes(database_url):
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute("CREATE TABLE stamp (at timestamptz)")
        connection.execute("PREPARE add_stamp AS INSERT INTO stamp VALUES ('now')")
        for statement in ["EXECUTE add_stamp", "ALTER TABLE stamp ADD note text", "EXECUTE add_stamp"]:
            connection.execute(statement)
        assert connection.execute("SELECT count(DISTINCT at) FROM stamp").fetchall() == [(2,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.LockNotAvailable,
                   reason="a standard body locks every table that it names")
def test_regclass_literal_of_a_standard_body_takes_no_lock(database_url):
    with psycopg.connect(database_url, autocommit=True) as caller, psycopg.connect(database_url) as holder:
        caller.execute("""CREATE TABLE seat (); SET lock_timeout = '100ms';
                          CREATE FUNCTION is_seat(id oid) RETURNS bool RETURN id = 'seat'::regclass""")
        holder.execute("LOCK seat")
        assert caller.execute("SELECT is_seat(0)").fetchall() == [(False,)]
