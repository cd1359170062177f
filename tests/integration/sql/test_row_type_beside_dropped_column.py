"""Assignment to a variable of a table's row type, when that table's columns change during the call."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

DROP = "ALTER TABLE seats DROP legacy"
READ = "SELECT * INTO seat FROM seats"


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("""CREATE TABLE seats AS SELECT 0 AS legacy, 100 AS price, 5 AS fee;
        CREATE TABLE archived AS TABLE seats; CREATE TABLE results (price int)""")


@pytest.fixture
def run_during_migration(connection, database_url):
    def run_statement(migration, statement):
        with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as migrator:
            migrator.execute(migration)
            call = executor.submit(connection.execute, statement)
            wait_until(lambda: call.done()
                       or migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
        return call.result()
    return run_statement


def make_body(statements):
    return f"$$ DECLARE seat seats%ROWTYPE; BEGIN {statements}; INSERT INTO results SELECT seat.price; END $$"


@pytest.mark.parametrize("migration", [DROP, f"{DROP}, ADD tax int"])
@pytest.mark.parametrize("statements", [
    READ,
    "EXECUTE 'TABLE seats' INTO seat",
    "UPDATE seats SET fee = 6 RETURNING * INTO seat",
    "FOR seat IN TABLE seats LOOP END LOOP",
    "DECLARE c CURSOR FOR TABLE seats; BEGIN OPEN c; FETCH c INTO seat; END",
    "seat := (SELECT seats FROM seats)",
    f"BEGIN {READ}; EXCEPTION WHEN OTHERS THEN END",
])
def test_function_reads_the_remaining_columns(connection, run_during_migration, migration, statements):
    connection.execute(f"CREATE FUNCTION run_body() RETURNS void LANGUAGE plpgsql AS {make_body(statements)}")
    run_during_migration(migration, "SELECT run_body()")
    assert connection.execute("TABLE results").fetchall() == [(100,)]


@pytest.mark.parametrize("statement", ["DO {}", "CALL run_body()", "DO $$ BEGIN CALL run_body(); END $$"])
def test_rerun_undoes_earlier_writes(connection, run_during_migration, statement):
    body = make_body(f"INSERT INTO results VALUES (1); {READ}")
    connection.execute(f"CREATE PROCEDURE run_body() LANGUAGE plpgsql AS {body}")
    run_during_migration(DROP, statement.format(body))
    assert connection.execute("TABLE results ORDER BY 1").fetchall() == [(1,), (100,)]


@pytest.mark.parametrize("migration, statements", [
    ("ALTER TABLE seats RENAME price TO cost", READ),
    ("ALTER TABLE seats ADD tax int", READ),
    ("ALTER TABLE seats DROP fee", READ),
    ("ALTER TABLE seats ALTER price TYPE bigint", READ),
    (DROP, "PERFORM FROM seats; seat := ROW(0, 100, 5)"),
    (f"{DROP}, ADD tax int", "PERFORM FROM seats; SELECT * INTO seat FROM archived"),
])
def test_aligned_row_needs_no_rerun(connection, run_during_migration, migration, statements):
    run_during_migration(migration, "DO " + make_body(f"COMMIT; {statements}"))
    assert connection.execute("TABLE results").fetchall() == [(100,)]


def test_shifted_row_fails_after_commit(run_during_migration):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="dropped during the call"):
        run_during_migration(DROP, "DO " + make_body(f"COMMIT; {READ}"))


def test_own_drop_is_not_rerun(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="dropped during the call"):
        connection.execute("DO " + make_body(f"{DROP}; {READ}"))
