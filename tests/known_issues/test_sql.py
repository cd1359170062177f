"""Open bugs of SQL statements and transactions."""

import concurrent.futures
from pathlib import Path

import psycopg
import pytest

from formats.recorded_clusters import FORMAT_2_RELEASE, FORMAT_3_RELEASE, open_upgraded_database
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue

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


@expect_known_issue("a row from before a migration cannot be used whole in a call that cannot be rerun")
def test_procedure_uses_its_row_after_a_concurrent_migration(connection, other):
    connection.execute(f"{COUNTER}; CREATE TABLE seat (id int, note text); INSERT INTO seat VALUES (1)")
    other.execute("BEGIN; LOCK counter")
    block = """DO $$DECLARE item seat%ROWTYPE; BEGIN
        SELECT * INTO item FROM seat; COMMIT; PERFORM FROM counter; INSERT INTO seat SELECT item.*; END$$"""
    outcome = run_after_lock_wait(connection, block, other, "ALTER TABLE seat DROP note, ADD fee int; COMMIT")
    check_outcome(outcome, "DO", "0A000")


@expect_known_issue("a refcursor variable reaches only the cursor that was opened through it")
def test_routine_fetches_from_a_cursor_of_its_session(connection):
    connection.execute("""CREATE FUNCTION fetch_number() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE source refcursor := 'numbers'; number int;
        BEGIN FETCH source INTO number; RETURN number; END$$""")
    connection.execute("BEGIN; DECLARE numbers CURSOR FOR SELECT 7")
    check_outcome(get_outcome(connection, "SELECT fetch_number()"), 7, "34000")


@expect_known_issue("an xid8 is held as a signed integer")
def test_largest_xid8_is_accepted(connection):
    check_outcome(get_outcome(connection, f"SELECT '{2**64 - 1}'::xid8 > '1'"), True, "0A000")


@expect_known_issue("a query that has sent its notices cannot be rerun")
def test_query_with_many_notices_gets_no_conflict(connection, other):
    connection.execute(f"""{COUNTER}; CREATE FUNCTION report(is_last bool) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN
          RAISE NOTICE '%', repeat('x', 65536); PERFORM n FROM counter;
          IF is_last THEN {INCREMENT}; END IF; RETURN 1;
        END$$""")
    other.execute(f"BEGIN; {INCREMENT}")
    query = "SELECT report(number = 40) FROM generate_series(1, 40) number"
    check_outcome(run_after_lock_wait(connection, query, other, "COMMIT"), 1, "40001")


@expect_known_issue("a lone function whose setval cannot be repeated is not rerun")
def test_lone_function_with_setval_gets_no_conflict(connection, other):
    connection.execute(f"""{COUNTER}; CREATE SEQUENCE ticket;
        CREATE FUNCTION increment() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE old_value int; BEGIN
          SELECT n INTO old_value FROM counter; PERFORM setval('ticket', old_value + 10);
          UPDATE counter SET n = old_value + 1; RETURN old_value + 1;
        END$$""")
    other.execute(f"BEGIN; {INCREMENT}")
    ending = "SELECT nextval('ticket') FROM generate_series(1, 5); COMMIT"
    check_outcome(run_after_lock_wait(connection, "SELECT increment()", other, ending), 2, "40001")


@expect_known_issue("a lone function is run at most 10,000 times")
def test_lone_function_outlasts_new_conflicts(connection, other):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, n int DEFAULT 0);
        INSERT INTO seat SELECT generate_series(1, 10101);
        CREATE SEQUENCE requested MINVALUE 0; CREATE SEQUENCE changed MINVALUE 0; SELECT nextval('requested');
        CREATE FUNCTION increment() RETURNS bool LANGUAGE plpgsql AS $$
        DECLARE seat_id int := nextval('requested'); BEGIN
          PERFORM n FROM seat WHERE id = seat_id;
          WHILE seat_id <= 10100 AND (SELECT last_value FROM changed) < seat_id LOOP END LOOP;
          UPDATE seat SET n = n + 1 WHERE id = seat_id; RETURN true;
        END$$""")
    # Changes the row of each run between that run's read and its write.
    change_rows = """DO $$BEGIN FOR seat_id IN 1..10100 LOOP
        WHILE (SELECT last_value FROM requested) < seat_id LOOP END LOOP;
        EXIT WHEN (SELECT last_value FROM requested) > 10100;
        UPDATE seat SET n = 1 WHERE id = seat_id; COMMIT; PERFORM setval('changed', seat_id); COMMIT;
        END LOOP; END$$"""
    with concurrent.futures.ThreadPoolExecutor() as pool:
        writer = pool.submit(other.execute, change_rows)
        try:
            outcome = get_outcome(connection, "SELECT increment()")
        finally:
            connection.execute("SELECT setval('requested', 10101)")
        writer.result()
    check_outcome(outcome, True, "40001")


@expect_known_issue("a locking query that cannot spill its result sends it, and then cannot be rerun")
def test_locking_query_without_a_spill_file_gets_no_conflict(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 1)
    with psycopg.connect(url, autocommit=True) as reader, psycopg.connect(url, autocommit=True) as writer:
        reader.execute("""CREATE TABLE seat (id int PRIMARY KEY, n int DEFAULT 0);
            INSERT INTO seat SELECT generate_series(1, 200)""")
        writer.execute("BEGIN; UPDATE seat SET n = 1 WHERE id = 200")
        process_id = cluster.get_database_status("shop")["pid"]
        arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
        spill_directory = Path(arguments[1]).parent
        moved_directory = spill_directory.rename(spill_directory.with_suffix(".moved"))
        try:
            query = "SELECT id, repeat('x', 65536) FROM seat ORDER BY id FOR UPDATE"
            outcome = run_after_lock_wait(reader, query, writer, "COMMIT")
        finally:
            moved_directory.rename(spill_directory)
        check_outcome(outcome, 1, "40001")


@expect_known_issue("a binary ctid is a handle, which expires")
def test_binary_ctid_outlasts_other_sessions_reads(connection, other):
    connection.execute("CREATE TABLE seat AS SELECT generate_series(1, 60000) AS id")
    first_row = connection.pgconn.exec_params(b"SELECT ctid FROM seat LIMIT 1", [], result_format=1)
    ctid = first_row.get_value(0, 0)
    other.pgconn.exec_params(b"SELECT ctid FROM seat OFFSET 1", [], result_format=1)
    result = connection.pgconn.exec_params(b"DELETE FROM seat WHERE ctid = $1", [ctid], None, [1])
    sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    check_outcome(sqlstate or result.command_status, b"DELETE 1", b"55000")


@expect_known_issue("without memory for the exact reads, merged ranges cover keys that were not read")
def test_lookups_beyond_memory_do_not_conflict_with_other_rows(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    with psycopg.connect(url, autocommit=True) as reader, psycopg.connect(url, autocommit=True) as writer:
        reader.execute(f"{COUNTER}; CREATE TABLE seat (code text PRIMARY KEY)")
        reader.execute("""BEGIN; DO $$BEGIN FOR n IN 10000..29999 LOOP
            PERFORM FROM seat WHERE code = rpad(n::text, 1000); END LOOP; END$$""")
        writer.execute(f"INSERT INTO seat VALUES ('15000x'); {INCREMENT}")
        check_outcome(get_outcome(reader, INCREMENT), "UPDATE 1", "40001")


@expect_known_issue("past 1,024 transactions with spilled locks, a table's rows share one lock stamp")
def test_lock_that_nobody_has_taken_keeps_the_snapshot(connection, other):
    connection.execute(f"""{COUNTER}; CREATE TABLE seat (id int PRIMARY KEY);
        INSERT INTO seat SELECT generate_series(0, 520)""")
    connection.execute("BEGIN; TABLE counter")
    other.execute(INCREMENT)
    other.execute("""DO $$BEGIN FOR n IN 1..1100 LOOP
        PERFORM FROM seat WHERE id > 0 FOR SHARE; COMMIT; END LOOP; END$$""")
    check_outcome(get_outcome(connection, "SELECT id FROM seat WHERE id = 0 FOR UPDATE"), 0, "40001")


@expect_known_issue("an SQL-standard body of ce991b7 uses its caller's search path")
def test_earlier_standard_body_keeps_its_table():
    def prepare(connection):
        connection.execute("""
            CREATE TABLE seat AS SELECT 1 AS id; CREATE SCHEMA archive;
            CREATE TABLE archive.seat AS SELECT 2 AS id;
            CREATE FUNCTION get_seat() RETURNS int RETURN (SELECT id FROM seat)""")

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        connection.execute("SET search_path = archive, public")
        check_outcome(get_outcome(connection, "SELECT get_seat()"), 1, 2)


@expect_known_issue("a generated column that a foreign key references keeps an earlier release's values")
def test_referenced_generated_value_matches_its_expression():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE TABLE person (name text COLLATE "C",
                                 folded text GENERATED ALWAYS AS (fold(name)) STORED UNIQUE);
            CREATE TABLE ticket (folded text REFERENCES person (folded));
            INSERT INTO person VALUES (U&'\\00C9')""")

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        check_outcome(get_outcome(connection, "SELECT folded = fold(name) FROM person"), True, False)


@expect_known_issue("an earlier unique index that no settings reproduce refuses writes until REINDEX")
def test_earlier_unique_index_on_replaced_routine_accepts_writes():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
            CREATE TABLE seat AS SELECT 1 AS id; CREATE UNIQUE INDEX ON seat (get_key(id));
            CREATE OR REPLACE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN -$1; END'""")

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        check_outcome(get_outcome(connection, "INSERT INTO seat VALUES (2)"), "INSERT 0 1", "55000")


@expect_known_issue("a COLLATE in a body would override that of a call's arguments")
def test_earlier_standard_body_on_an_array_of_names_keeps_its_meaning():
    query = "SELECT fold('{É}')"

    def prepare(connection):
        connection.execute("CREATE FUNCTION fold(name[]) RETURNS text RETURN lower($1::text)")
        assert connection.execute(query).fetchone() == ("{é}",)

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        check_outcome(connection.execute(query).fetchone()[0], "{é}", "{É}")


@expect_known_issue("ce991b7 stored a RETURN body as a string, whose name parameter has another collation")
def test_repeating_a_routine_of_ce991b7_keeps_its_index_unique():
    definition = "CREATE OR REPLACE FUNCTION fold(x name) RETURNS text IMMUTABLE RETURN lower(x)"
    insert = "INSERT INTO t VALUES ('É') ON CONFLICT DO NOTHING"

    def prepare(connection):
        connection.execute(f"{definition}; CREATE TABLE t (x text); CREATE UNIQUE INDEX ON t (fold(x))")
        connection.execute(insert)

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        assert connection.execute(insert).rowcount == 0
        connection.execute(definition)
        check_outcome(connection.execute(insert).rowcount, 0, 1)


@expect_known_issue("a stored constructor of a table's row type does not follow that table's columns")
def test_view_constructs_the_same_fields_after_a_change_of_columns(connection):
    connection.execute("""CREATE TABLE price (tax int, amount int);
        CREATE VIEW offer AS SELECT ROW(1, 2)::price AS cost;
        ALTER TABLE price DROP tax, ADD fee int""")
    check_outcome(get_outcome(connection, "SELECT (cost).amount FROM offer"), 2, 1)
