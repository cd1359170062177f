"""Open bugs of SQL statements and transactions."""

import concurrent.futures
import os

import psycopg
import pytest

from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue
from upgrade.restart import open_upgraded_database
from upgrade.test_rolling_upgrade import FORMAT_2_DIRECTORY

needs_ce991b7 = pytest.mark.skipif("TUSKER_FORMAT_2_BIN_DIR" not in os.environ,
                                   reason="TUSKER_FORMAT_2_BIN_DIR does not name ce991b7")
COUNTER = "CREATE TABLE counter (n int); INSERT INTO counter VALUES (0)"
INCREMENT = "UPDATE counter SET n = n + 1"


@pytest.fixture
def other(database_url):
    with psycopg.connect(database_url, autocommit=True) as opened:
        yield opened


def get_outcome(connection, statement):
    """Returns the first value, the command tag, or the SQLSTATE of an error."""
    try:
        cursor = connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchone()[0] if cursor.description else cursor.statusmessage


def check_outcome(actual, expected, symptom):
    check_known_issue(actual == symptom, f"expected {expected!r}, got {actual!r}")
    assert actual == expected


def run_after_lock_wait(waiter, statement, holder, holder_ending):
    """Runs `holder_ending` once `statement` waits for a lock, and returns the outcome of `statement`."""
    query = f"SELECT cardinality(pg_blocking_pids({waiter.info.backend_pid}))"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        outcome = pool.submit(get_outcome, waiter, statement)
        try:
            wait_until(lambda: get_outcome(holder, query))
        finally:
            holder.execute(holder_ending)
        return outcome.result()


@pytest.mark.parametrize("query, expected, symptom", [
    pytest.param("SELECT ascii(lower(label::name)) FROM (VALUES (U&'\\00C9')) person (label)", 233, 201,
                 marks=expect_known_issue("a cast to name loses its input's collation"), id="cast_to_name"),
    pytest.param("""SELECT ''::"char"::bpchar = ''""", False, True,
                 marks=expect_known_issue('an empty "char" counts as padding'), id="empty_char"),
    pytest.param("SELECT date '300000-01-01' IN (timestamp 'epoch', timestamp 'infinity', NULL::timestamp)"
                 " IS NULL", True, "22008",
                 marks=expect_known_issue("a late date is converted for a comparison"), id="late_date"),
])
def test_expression_has_the_result_of_postgresql(connection, query, expected, symptom):
    check_outcome(get_outcome(connection, query), expected, symptom)


@expect_known_issue("a long identifier is truncated without a notice")
def test_truncated_identifier_is_reported(connection):
    sqlstates = []
    connection.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))
    connection.execute(f"SELECT 1 AS {'n' * 70}")
    check_outcome(sqlstates, ["42622"], [])


@expect_known_issue("outside a read-only transaction, the system catalogs show the latest schema")
def test_catalogs_have_the_transactions_snapshot(connection, other):
    query = "SELECT count(*) FROM pg_class WHERE relname = 'seat'"
    connection.execute(f"BEGIN; {query}")
    other.execute("CREATE TABLE seat (id int)")
    check_outcome(get_outcome(connection, query), 0, 1)


@expect_known_issue("a routine reads its enum literals again after RENAME VALUE")
def test_routine_keeps_its_enum_literal(connection):
    connection.execute("""
        CREATE TYPE state AS ENUM ('free');
        CREATE FUNCTION get_state() RETURNS state LANGUAGE plpgsql AS $$BEGIN RETURN 'free'::state; END$$""")
    connection.execute("SELECT get_state()")
    connection.execute("ALTER TYPE state RENAME VALUE 'free' TO 'open'")
    check_outcome(get_outcome(connection, "SELECT get_state()"), "open", "22P02")


@expect_known_issue("a rerun of setval only moves a sequence forward once another session has used it")
def test_rerun_sets_the_sequence_or_fails(connection, other):
    connection.execute(f"""{COUNTER}; CREATE SEQUENCE number;
        CREATE FUNCTION restart_numbers() RETURNS bigint LANGUAGE plpgsql AS $$
        DECLARE position bigint := setval('number', (SELECT 1000 - 900 * n FROM counter));
        BEGIN {INCREMENT}; RETURN position; END$$""")
    other.execute(f"BEGIN; {INCREMENT}")
    outcome = run_after_lock_wait(connection, "SELECT restart_numbers()", other,
                                  "SELECT nextval('number'); COMMIT")
    if outcome != "40001":
        check_outcome((outcome, get_outcome(connection, "SELECT nextval('number')")), (100, 101), (100, 1002))


@expect_known_issue("at READ COMMITTED, a locking query that can be rerun joins a changed row anew")
def test_locking_query_keeps_the_partners_of_a_changed_row(connection, other):
    connection.execute("""
        CREATE TABLE hall (id int PRIMARY KEY); INSERT INTO hall VALUES (1), (2);
        CREATE TABLE show (hall_id int); INSERT INTO show VALUES (1);
        SET default_transaction_isolation = 'read committed'""")
    other.execute("BEGIN; UPDATE show SET hall_id = 2")
    query = "SELECT hall.id FROM show LEFT JOIN hall ON id = hall_id FOR UPDATE OF show"
    check_outcome(run_after_lock_wait(connection, query, other, "COMMIT"), None, 2)


@expect_known_issue("a row from before a migration cannot be used whole in a call that cannot be rerun")
def test_procedure_uses_its_row_after_a_concurrent_migration(connection, other):
    connection.execute(f"{COUNTER}; CREATE TABLE seat (id int); INSERT INTO seat VALUES (1)")
    other.execute("BEGIN; LOCK counter")
    block = """DO $$DECLARE item seat%ROWTYPE; BEGIN
        SELECT * INTO item FROM seat; COMMIT; PERFORM FROM counter; INSERT INTO seat SELECT item.*; END$$"""
    outcome = run_after_lock_wait(connection, block, other, "ALTER TABLE seat ALTER id TYPE bigint; COMMIT")
    check_outcome(outcome, "DO", "0A000")


@expect_known_issue("merged read ranges cover keys that were not read")
def test_many_lookups_do_not_conflict_with_other_rows(connection, other):
    connection.execute(f"""{COUNTER}; CREATE TABLE seat (id int PRIMARY KEY, price int);
        INSERT INTO seat SELECT generate_series(1, 4000), 0""")
    lookups = [f"SELECT price FROM seat WHERE id = {2 * number}" for number in range(2000)]
    connection.execute("; ".join(["BEGIN", *lookups]))
    other.execute(f"UPDATE seat SET price = 1 WHERE id % 2 = 1; {INCREMENT}")
    check_outcome(get_outcome(connection, INCREMENT), "UPDATE 1", "40001")


@expect_known_issue("past 1,024 transactions with spilled locks, a table's rows share one lock stamp")
def test_lock_that_nobody_has_taken_keeps_the_snapshot(connection, other):
    connection.execute(f"""{COUNTER}; CREATE TABLE seat (id int PRIMARY KEY);
        INSERT INTO seat SELECT generate_series(0, 520)""")
    connection.execute("BEGIN; TABLE counter")
    other.execute(INCREMENT)
    other.execute("""DO $$BEGIN FOR n IN 1..1100 LOOP
        PERFORM FROM seat WHERE id > 0 FOR SHARE; COMMIT; END LOOP; END$$""")
    check_outcome(get_outcome(connection, "SELECT id FROM seat WHERE id = 0 FOR UPDATE"), 0, "40001")


@expect_known_issue("the commit of a bulk load under a deferrable key blocks the key's other writers")
def test_bulk_commit_with_deferrable_key_blocks_nobody(connection, other):
    connection.execute("CREATE TABLE seat (position int UNIQUE DEFERRABLE)")
    connection.execute("BEGIN; INSERT INTO seat SELECT -generate_series(1, 300000)")
    other.execute("SET lock_timeout = 1")
    outcomes = []
    with concurrent.futures.ThreadPoolExecutor() as pool:
        commit = pool.submit(connection.execute, "COMMIT")
        while not commit.done():
            outcomes.append(get_outcome(other, f"INSERT INTO seat VALUES ({len(outcomes)})"))
        commit.result()
    check_outcome(set(outcomes) - {"INSERT 0 1"}, set(), {"55P03"})


@expect_known_issue("a revoked EXECUTE on an extension's function is not enforced in a table's expressions")
def test_check_needs_execute_on_extension_function(connection):
    connection.execute("""
        CREATE EXTENSION pgcrypto; REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC;
        CREATE TABLE seat (code text CHECK (digest(code, 'md5') IS NOT NULL));
        CREATE ROLE clerk; GRANT INSERT ON seat TO clerk; SET ROLE clerk""")
    check_outcome(get_outcome(connection, "INSERT INTO seat VALUES ('a')"), "42501", "INSERT 0 1")


@needs_ce991b7
@expect_known_issue("an SQL-standard body of ce991b7 uses its caller's search path")
def test_earlier_standard_body_keeps_its_table():
    def prepare(connection):
        connection.execute("""
            CREATE TABLE seat AS SELECT 1 AS id; CREATE SCHEMA archive;
            CREATE TABLE archive.seat AS SELECT 2 AS id;
            CREATE FUNCTION get_seat() RETURNS int RETURN (SELECT id FROM seat)""")

    with open_upgraded_database(FORMAT_2_DIRECTORY, prepare) as connection:
        connection.execute("SET search_path = archive, public")
        check_outcome(get_outcome(connection, "SELECT get_seat()"), 1, 2)


@needs_ce991b7
@expect_known_issue("a generated column keeps the values of an earlier release's functions")
def test_earlier_generated_value_matches_its_expression():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE TABLE person (name text COLLATE "C", folded text GENERATED ALWAYS AS (fold(name)) STORED);
            INSERT INTO person VALUES (U&'\\00C9')""")

    with open_upgraded_database(FORMAT_2_DIRECTORY, prepare) as connection:
        check_outcome(get_outcome(connection, "SELECT folded = fold(name) FROM person"), True, False)


@needs_ce991b7
@expect_known_issue("an earlier unique index that no settings reproduce refuses writes until REINDEX")
def test_earlier_unique_index_on_replaced_routine_accepts_writes():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE TABLE seat AS SELECT 1 AS id; CREATE UNIQUE INDEX ON seat (get_key(id));
            CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN -$1; END'""")

    with open_upgraded_database(FORMAT_2_DIRECTORY, prepare) as connection:
        check_outcome(get_outcome(connection, "INSERT INTO seat VALUES (2)"), "INSERT 0 1", "55000")
