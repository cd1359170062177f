"""Variables and results that have a table's types, when that table's columns change during the call."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until

DROP = "ALTER TABLE seats DROP legacy"
ADD = "ALTER TABLE seats ADD tax int DEFAULT 19"
RETYPE = "ALTER TABLE seats ALTER price TYPE numeric USING price + 0.25"
RENAME = "ALTER TABLE seats RENAME price TO cost; ALTER TABLE seats RENAME fee TO price"
COPY = "CREATE TABLE copied AS SELECT price, fee, legacy FROM seats"
SWAP = f"{COPY}; ALTER TABLE seats RENAME TO old_seats; ALTER TABLE copied RENAME TO seats"
REPLACE = f"{COPY}; DROP TABLE seats; ALTER TABLE copied RENAME TO seats"
# The default search path starts with the schema that has the user's name.
RELOCATE = "CREATE SCHEMA tusker; CREATE TABLE seats AS SELECT price, fee FROM seats; DROP TABLE public.seats"
MIGRATIONS = [ADD, f"{DROP}, ADD tax int", RETYPE, RENAME, SWAP, REPLACE, RELOCATE]
READ = "SELECT * INTO seat FROM seats"


@pytest.fixture(autouse=True)
def create_tables(connection):
    connection.execute("""CREATE TABLE seats AS SELECT 0 AS legacy, 100 AS price, 5 AS fee;
        CREATE TABLE archived AS TABLE seats; CREATE TABLE results (price numeric);
        CREATE TABLE audit (document jsonb)""")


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
    ("ALTER TABLE seats RENAME fee TO cost", READ),
    ("ALTER TABLE seats ADD tax int", READ),
    ("ALTER TABLE seats DROP fee", READ),
    ("ALTER TABLE seats ALTER price TYPE bigint", READ),
    (DROP, "PERFORM FROM seats; seat := ROW(0, 100, 5)"),
    (f"{DROP}, ADD tax int", "PERFORM FROM seats; SELECT * INTO seat FROM archived"),
])
def test_aligned_row_needs_no_rerun(connection, run_during_migration, migration, statements):
    run_during_migration(migration, "DO " + make_body(f"COMMIT; {statements}"))
    assert connection.execute("TABLE results").fetchall() == [(100,)]


@pytest.fixture(params=["waiting", "after_commit", "own_change"])
def run_beside_migration(request, connection, run_during_migration):
    def run_block(migration, statements):
        if request.param == "own_change":
            return connection.execute("DO " + make_body(f"{migration}; {statements}"))
        prefix = "COMMIT; " if request.param == "after_commit" else ""
        return run_during_migration(migration, "DO " + make_body(prefix + statements))
    return run_block


@pytest.mark.parametrize("migration", MIGRATIONS)
def test_assigned_row_has_the_new_columns(connection, run_beside_migration, migration):
    run_beside_migration(migration, f"{READ}; INSERT INTO audit VALUES (to_jsonb(seat))")
    assert (connection.execute("SELECT * FROM audit, results").fetchall()
            == connection.execute("SELECT to_jsonb(seats), price FROM seats").fetchall())


def test_null_variable_has_the_new_columns(connection, run_beside_migration):
    run_beside_migration(f"{RETYPE}, DROP legacy, ADD tax int", """DELETE FROM seats;
        seat.price := 1.25; seat.tax := 7; INSERT INTO seats VALUES (seat.*)""")
    assert connection.execute("TABLE seats").fetchall() == [(1.25, None, 7)]


WHOLE_ROW_USES = [
    "INSERT INTO seats VALUES (seat.*)",
    "INSERT INTO seats SELECT (seat).*",
    "EXECUTE 'INSERT INTO seats SELECT ($1).*' USING seat",
]


@pytest.mark.parametrize("statement", WHOLE_ROW_USES)
def test_earlier_row_is_built_again(connection, run_during_migration, statement):
    run_during_migration(f"{DROP}, ADD tax int", "DO " + make_body(f"seat.price := 80; {statement}"))
    assert connection.execute("TABLE seats ORDER BY 1").fetchall() == [(80, None, None), (100, 5, None)]


@pytest.mark.parametrize("statement", WHOLE_ROW_USES)
def test_earlier_row_fails_after_commit(run_during_migration, statement):
    body = make_body(f"seat.price := 80; COMMIT; {statement}")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        run_during_migration(f"{DROP}, ADD tax int", "DO " + body)


@pytest.mark.parametrize("statement", WHOLE_ROW_USES)
def test_earlier_row_takes_wider_types(connection, run_during_migration, statement):
    connection.execute("ALTER TABLE seats ADD PRIMARY KEY (price)")
    body = make_body(f"seat := ROW(0, 80, 5); COMMIT; {statement}")
    run_during_migration("ALTER TABLE seats ALTER price TYPE bigint USING price::bigint", "DO " + body)
    assert connection.execute("TABLE seats ORDER BY 1").fetchall() == [(0, 80, 5), (0, 100, 5)]


@pytest.mark.parametrize("statement", WHOLE_ROW_USES)
def test_earlier_row_loses_a_dropped_column(connection, run_during_migration, statement):
    body = make_body(f"seat := ROW(0, 80, 5); COMMIT; {statement}")
    run_during_migration(f"{DROP}; ALTER TABLE seats RENAME fee TO tax", "DO " + body)
    assert connection.execute("TABLE seats ORDER BY 1").fetchall() == [(80, 5), (100, 5)]


def test_earlier_row_takes_the_new_column_names(connection):
    connection.execute(DROP)
    connection.execute("DO " + make_body(
        f"{READ}; ALTER TABLE seats RENAME fee TO tax; INSERT INTO audit SELECT to_jsonb(seat)"))
    assert connection.execute("TABLE audit").fetchall() == [({"price": 100, "tax": 5},)]


@pytest.mark.parametrize("migration", [migration for migration in MIGRATIONS if migration != ADD] + [
    "ALTER TABLE seats ALTER price TYPE bigint USING price * 100",
    f"{RENAME}; {ADD}",
    f"{RETYPE}; {ADD}",
    f"ALTER TABLE seats DROP fee, ADD fee int; {ADD}",
    f"{ADD}; ALTER TABLE seats ALTER tax TYPE int USING price",
    "ALTER TABLE seats ADD tax serial",
    "ALTER TABLE seats ADD tax int GENERATED ALWAYS AS (price / 5) STORED",
    "ALTER TABLE seats RENAME TO old_seats; CREATE TABLE seats AS SELECT *, 19 AS tax FROM old_seats",
])
def test_earlier_row_fails_after_own_change(connection, migration):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        connection.execute("DO " + make_body(f"{READ}; {migration}; PERFORM to_jsonb(seat)"))


@pytest.mark.parametrize("migration, expected", [
    (ADD, (19,)),
    (f"{ADD}; ALTER TABLE seats ALTER tax SET DEFAULT 7", (19,)),
    ("ALTER TABLE seats ADD tax int, ADD label text NOT NULL DEFAULT 'stalls'", (None, "stalls")),
])
@pytest.mark.parametrize("statement", WHOLE_ROW_USES)
def test_earlier_row_gains_added_columns(connection, run_during_migration, statement, migration, expected):
    connection.execute(f"CREATE PROCEDURE run_body() LANGUAGE plpgsql AS "
                       f"{make_body(f'SELECT * INTO seat FROM archived; COMMIT; {statement}')}")
    run_during_migration(migration, "CALL run_body()")
    assert connection.execute("TABLE seats").fetchall() == [(0, 100, 5, *expected)] * 2


def test_committing_loop_gains_another_sessions_column(connection, database_url):
    connection.execute(f"{DROP}; INSERT INTO seats VALUES (200, 6)")
    body = make_body("""FOR seat IN TABLE seats LOOP
        COMMIT; PERFORM pg_advisory_lock(1); COMMIT; INSERT INTO audit VALUES (to_jsonb(seat)); END LOOP""")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url) as migrator:
        migrator.execute("SELECT pg_advisory_xact_lock(1)")
        call = executor.submit(connection.execute, "DO " + body)
        wait_until(lambda: migrator.execute("SELECT 1 FROM pg_locks WHERE NOT granted").fetchall())
        migrator.execute(ADD)
    call.result()
    assert connection.execute("TABLE audit ORDER BY 1").fetchall() == [
        ({"price": 100, "fee": 5, "tax": 19},), ({"price": 200, "fee": 6, "tax": 19},)]


def test_earlier_row_follows_a_rolled_back_column(connection):
    connection.execute("DO " + make_body(f"""{READ};
        BEGIN {ADD}; ASSERT seat::text = '(0,100,5,19)'; RAISE 'undo';
        EXCEPTION WHEN raise_exception THEN END;
        INSERT INTO archived VALUES (seat.*)"""))
    assert connection.execute("TABLE archived").fetchall() == [(0, 100, 5)] * 2


def test_shorter_row_assigned_after_the_change_gets_no_default(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        connection.execute("DO " + make_body(f"{ADD}; SELECT * INTO seat FROM archived; PERFORM seat"))


def test_earlier_row_of_a_view_gains_no_column(connection):
    connection.execute("CREATE VIEW prices AS SELECT price FROM seats")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        connection.execute("""DO $$ DECLARE item prices%ROWTYPE; BEGIN SELECT * INTO item FROM prices;
            CREATE OR REPLACE VIEW prices AS SELECT price, fee FROM seats; PERFORM item; END $$""")


def test_earlier_row_survives_a_longer_column(connection, run_during_migration):
    connection.execute("ALTER TABLE seats ADD label varchar(2)")
    body = make_body("seat.label := 'A1'; COMMIT; INSERT INTO seats VALUES (seat.*)")
    run_during_migration("ALTER TABLE seats ALTER label TYPE varchar(9)", "DO " + body)
    assert connection.execute("SELECT max(label) FROM seats").fetchall() == [("A1",)]


def test_renamed_field_is_read_under_its_new_name_after_commit(connection, run_during_migration):
    body = f"$$ DECLARE seat seats; BEGIN COMMIT; {READ}; INSERT INTO results VALUES (seat.cost); END $$"
    run_during_migration("ALTER TABLE seats RENAME price TO cost", "DO " + body)
    assert connection.execute("TABLE results").fetchall() == [(100,)]


def test_loop_keeps_the_columns_that_it_has_read(connection):
    connection.execute("INSERT INTO seats VALUES (1, 200, 6)")
    connection.execute("DO " + make_body(f"""FOR seat IN TABLE seats ORDER BY 1 LOOP
        IF seat.legacy = 0 THEN COMMIT; {DROP}, ADD tax int; {READ}; END IF; END LOOP"""))
    assert connection.execute("TABLE results").fetchall() == [(200,)]


def test_variable_follows_a_rolled_back_change(connection):
    connection.execute("DO " + make_body(f"""
        BEGIN {DROP}; {READ}; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END;
        ASSERT seat.price = 100; {READ}; INSERT INTO archived VALUES (seat.*)"""))
    assert connection.execute("TABLE archived").fetchall() == [(0, 100, 5)] * 2


@pytest.mark.parametrize("statement", [
    "DECLARE amount seats.price%TYPE; BEGIN SELECT price INTO amount FROM seats; END",
    "seat.price := (SELECT price FROM seats)",
])
def test_outdated_type_fails_only_if_it_loses_digits(connection, statement):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        connection.execute("DO " + make_body(f"{READ}; {RETYPE}; {statement}"))
    connection.execute("DO " + make_body(f"{READ}; ALTER TABLE seats ALTER price TYPE bigint; {statement}"))
    assert connection.execute("TABLE results").fetchall() == [(100,)]


def test_constant_is_converted_again(connection, run_during_migration):
    run_during_migration(RETYPE, """DO $$ DECLARE amount CONSTANT seats.price%TYPE := 1.25;
        BEGIN UPDATE seats SET price = amount; END $$""")
    assert connection.execute("SELECT price FROM seats").fetchall() == [(1.25,)]


def test_trigger_variable_has_the_new_columns(connection, run_during_migration):
    connection.execute(f"""CREATE FUNCTION describe_seat() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE seat seats; BEGIN {READ}; NEW.document := to_jsonb(seat); RETURN NEW; END $$;
        CREATE TRIGGER describe_seat BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION describe_seat()""")
    run_during_migration(ADD, "BEGIN; INSERT INTO results VALUES (1); INSERT INTO audit VALUES (NULL); END")
    assert connection.execute("SELECT document -> 'tax' FROM audit").fetchall() == [(19,)]


@pytest.mark.parametrize("migration", [f"{DROP}, ADD tax int", ADD, RETYPE])
@pytest.mark.parametrize("definition, price", [
    ("() RETURNS SETOF seats LANGUAGE sql AS 'TABLE seats'", "price"),
    ("() RETURNS SETOF seats LANGUAGE plpgsql AS 'BEGIN RETURN QUERY TABLE seats; END'", "price"),
    (f"() RETURNS seats STABLE LANGUAGE plpgsql AS 'DECLARE seat record; BEGIN {READ}; RETURN seat; END'",
     "price"),
    (f"(OUT id int, OUT seat seats) LANGUAGE plpgsql AS 'BEGIN {READ}; END'", "(seat).price"),
])
def test_result_has_the_new_columns(connection, run_during_migration, migration, definition, price):
    connection.execute("CREATE FUNCTION get_seat" + definition)
    prices = run_during_migration(migration, f"SELECT {price} FROM get_seat()").fetchall()
    assert prices == connection.execute("SELECT price FROM seats").fetchall()


@pytest.mark.parametrize("own_change", ["CREATE SCHEMA tenant", "CREATE TEMPORARY TABLE cart (id int)"])
def test_own_change_of_another_schema_allows_a_rerun(connection, run_during_migration, own_change):
    connection.execute(f"""CREATE FUNCTION get_seat() RETURNS seats LANGUAGE plpgsql AS
        'DECLARE seat seats; BEGIN {READ}; RETURN seat; END'""")
    connection.execute(f"BEGIN; {own_change}")
    assert run_during_migration(ADD, "SELECT * FROM get_seat()").fetchall() == [(0, 100, 5, 19)]


def test_own_swap_of_schemas_is_not_rerun(connection):
    connection.execute("CREATE SCHEMA staging; CREATE TABLE staging.seats AS SELECT 70 AS price")
    swap = "ALTER SCHEMA public RENAME TO previous; ALTER SCHEMA staging RENAME TO public"
    connection.execute("DO " + make_body(f"{swap}; CREATE TABLE results (price int); {READ}"))
    assert connection.execute("TABLE results").fetchall() == [(70,)]


def test_result_fails_after_own_change(connection):
    connection.execute(f"""CREATE FUNCTION list_seats() RETURNS SETOF seats LANGUAGE plpgsql AS
        'BEGIN {DROP}, ADD tax int; RETURN QUERY TABLE seats; END'""")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="changed during the call"):
        connection.execute("SELECT price FROM list_seats()")


def test_declaration_takes_no_lock(connection):
    """Two calls that begin with LOCK TABLE would deadlock if each already held a weaker lock."""
    connection.execute(f"""CREATE FUNCTION take_seat() RETURNS seats LANGUAGE plpgsql AS $$
        DECLARE seat seats%ROWTYPE; BEGIN
        ASSERT NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'seats'::regclass);
        LOCK TABLE seats; {READ}; TRUNCATE seats; RETURN seat; END $$""")
    assert connection.execute("SELECT price FROM take_seat()").fetchall() == [(100,)]
