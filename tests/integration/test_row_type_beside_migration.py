"""Variables that take their type from a table whose columns change during the call."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from support.cluster import wait_until

DROP = "ALTER TABLE seats DROP legacy"
ADD = "ALTER TABLE seats ADD tax int"
REPLACE = "ALTER TABLE seats DROP legacy, ADD tax int"
RETYPE = "ALTER TABLE seats ALTER price TYPE numeric USING price + 0.25"
RECREATE = """CREATE TABLE copied AS SELECT fee, price FROM seats; DROP TABLE seats;
    ALTER TABLE copied RENAME TO seats"""
ROW_FUNCTIONS = """
    CREATE FUNCTION get_price(seat seats) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN PERFORM FROM seats; RETURN seat.price; END $$;
    CREATE FUNCTION get_seat() RETURNS seats LANGUAGE plpgsql AS $$
        DECLARE seat seats; BEGIN SELECT * INTO seat FROM seats; RETURN seat; END $$;
    CREATE FUNCTION read_seat(OUT seat seats) LANGUAGE plpgsql AS $$
        BEGIN SELECT * INTO seat FROM seats; END $$;
    CREATE FUNCTION list_seats() RETURNS SETOF seats LANGUAGE plpgsql AS $$
        BEGIN RETURN QUERY SELECT * FROM seats; END $$;
    CREATE FUNCTION select_seat() RETURNS seats LANGUAGE sql AS 'SELECT * FROM seats'"""
DECLARATIONS = "DECLARE seat seats%ROWTYPE; other seats; amount seats.price%TYPE; total amount%TYPE;"


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("""CREATE TABLE seats AS SELECT 0 AS legacy, 100 AS price, 5 AS fee;
        CREATE TABLE results (value text)""")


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


def create_function(connection, body, result_type="text"):
    connection.execute(
        f"CREATE FUNCTION run_body() RETURNS {result_type} LANGUAGE plpgsql "
        f"AS $$ {DECLARATIONS} BEGIN {body}; END $$")


CASES = {
    "row_type": (DROP, "SELECT * INTO seat FROM seats", "seat.price", "100"),
    "table_type": (REPLACE, "SELECT * INTO other FROM seats", "other.price", "100"),
    "dynamic": (DROP, "EXECUTE 'SELECT * FROM seats' INTO seat", "seat.price", "100"),
    "returning": (DROP, "UPDATE seats SET fee = 6 RETURNING * INTO seat", "seat", "(100,6)"),
    "loop": (DROP, "FOR seat IN SELECT * FROM seats LOOP END LOOP", "seat.price", "100"),
    "cursor": (DROP, "DECLARE c CURSOR FOR TABLE seats; BEGIN OPEN c; FETCH c INTO seat; END",
               "seat.price", "100"),
    "subquery": (DROP, "seat := (SELECT seats FROM seats)", "seat.price", "100"),
    "recreated_table": (RECREATE, "SELECT * INTO seat FROM seats", "seat.fee", "5"),
    "retyped_row": (RETYPE, "SELECT * INTO seat FROM seats", "seat.price", "100.25"),
    "retyped_field": (RETYPE, "seat.fee := 1; SELECT price INTO seat.price FROM seats",
                      "seat", "(,100.25,1)"),
    "column_type": (RETYPE, "SELECT price INTO amount FROM seats; total := amount", "total", "100.25"),
    "earlier_scalar": (RETYPE, "amount := 7; PERFORM FROM seats", "amount + 1", "8"),
    "earlier_field": (RETYPE, "seat.price := 7; PERFORM FROM seats; other := seat",
                      "other.price + seat.price", "14"),
    "earlier_row": (REPLACE, "seat := ROW(1, 2, 3); PERFORM FROM seats; other := seat", "other.price", "2"),
    "expanded_row": (REPLACE, "seat.price := 7; INSERT INTO seats SELECT seat.* RETURNING price INTO amount",
                     "amount", "7"),
}


@pytest.mark.parametrize("case", CASES)
def test_function_follows_the_table(connection, run_during_migration, case):
    migration, body, expression, expected = CASES[case]
    create_function(connection, f"{body}; RETURN {expression}")
    assert run_during_migration(migration, "SELECT run_body()").fetchone() == (expected,)


@pytest.mark.parametrize("case", ["row_type", "column_type", "expanded_row"])
@pytest.mark.parametrize("caller", ["block", "procedure", "trigger", "nested"])
def test_other_callers_follow_the_table(connection, run_during_migration, caller, case):
    migration, body, expression, expected = CASES[case]
    body += f"; INSERT INTO results VALUES ({expression})"
    if caller == "block":
        statement = f"DO $$ {DECLARATIONS} BEGIN {body}; END $$"
    elif caller == "procedure":
        connection.execute(
            f"CREATE PROCEDURE run_body() LANGUAGE plpgsql AS $$ {DECLARATIONS} BEGIN COMMIT; {body}; END $$")
        statement = "CALL run_body()"
    elif caller == "trigger":
        create_function(connection, f"{body}; RETURN NULL", "trigger")
        connection.execute("CREATE TRIGGER on_delete AFTER DELETE ON results EXECUTE FUNCTION run_body()")
        statement = "DO $$ BEGIN DELETE FROM results; END $$"
    else:
        create_function(connection, body, "void SET search_path = public")
        statement = "DO $$ BEGIN PERFORM run_body(); END $$"
    run_during_migration(migration, statement)
    assert connection.execute("TABLE results").fetchall() == [(expected,)]


def test_argument_keeps_its_columns(connection, run_during_migration):
    connection.execute(ROW_FUNCTIONS)
    create_function(connection, "seat.price := 7; seat.fee := 1; RETURN get_price(seat) + get_price(seat)")
    assert run_during_migration(REPLACE, "SELECT run_body()").fetchone() == ("14",)


@pytest.mark.parametrize("function", ["get_seat", "read_seat", "list_seats", "select_seat"])
def test_result_with_a_dropped_column_is_not_shifted(connection, run_during_migration, function):
    connection.execute(ROW_FUNCTIONS)
    statement = f"SELECT price FROM {function}()"
    with suppress(psycopg.errors.DatatypeMismatch):  # Unless the lock wait reruns the whole statement.
        assert run_during_migration(REPLACE, statement).fetchone() == (100,)
    assert connection.execute(statement).fetchone() == (100,)


@pytest.mark.parametrize("function", ["get_seat", "read_seat"])
def test_result_omits_an_added_column(connection, run_during_migration, function):
    connection.execute(ROW_FUNCTIONS)
    assert run_during_migration(ADD, f"SELECT price, fee FROM {function}()").fetchone() == (100, 5)


@pytest.mark.parametrize("body, expression", [
    (f"{DROP}; SELECT * INTO seat FROM seats", "seat.price"),
    (f"SELECT * INTO seat FROM seats; {DROP}", "seat.legacy + seat.price"),
    ("ALTER TABLE seats ALTER price TYPE bool USING true; amount := 100", "amount"),
    (f"BEGIN {DROP}; SELECT * INTO seat FROM seats; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END",
     "seat.price"),
    ("""FOR seat IN SELECT 0, 100, 5 FROM generate_series(1, 2) LOOP
        ALTER TABLE seats DROP IF EXISTS legacy; COMMIT; END LOOP""", "seat.price"),
], ids=["later_row", "earlier_row", "column_type", "rollback", "committing_loop"])
def test_block_changes_the_table_itself(connection, body, expression):
    connection.execute(
        f"DO $$ {DECLARATIONS} BEGIN {body}; INSERT INTO results VALUES ({expression}); END $$")
    assert connection.execute("TABLE results").fetchall() == [("100",)]
