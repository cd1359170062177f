"""Preparing a statement waits for a change of a column's type, so no parameter is read as the old type."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors, pq

from support.cluster import wait_until
from support.migrations import insert_beside_type_change

INSERT = "INSERT INTO item VALUES (%s)"
MAX_PARKED_WAITERS_AT_2_UNITS = 4


def list_waiting_queries(connection, lock_type="relation"):
    return connection.execute("SELECT coalesce(query, '') FROM pg_locks JOIN pg_stat_activity USING (pid) "
                              "WHERE NOT granted AND locktype = %s", [lock_type]).fetchall()


@pytest.fixture(params=[0, MAX_PARKED_WAITERS_AT_2_UNITS], ids=["parked", "stackless"])
def migrator(request, cluster, database_name, database_url):
    """A session with an uncommitted change of item.value from int to text, and a new column item.note."""
    cluster.resize_database(database_name, 2, 2)
    with contextlib.ExitStack() as stack, psycopg.connect(database_url, autocommit=True) as session:
        session.execute("CREATE TABLE item (value int); SELECT pg_advisory_lock(1)")
        for _ in range(request.param):
            waiter = stack.enter_context(contextlib.closing(psycopg.connect(database_url)))
            waiter.pgconn.send_query(b"SELECT pg_advisory_xact_lock(1)")
        wait_until(lambda: len(list_waiting_queries(session, "advisory")) == request.param)
        session.execute("BEGIN; ALTER TABLE item ALTER value TYPE text, ADD note text")
        yield session


def run_blocked(migrator, request, unblock=lambda: None):
    """Calls `unblock` and ends the migration once `request` waits for the table. Returns its result."""
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(request)
        try:
            wait_until(lambda: any("item" in query for query, in list_waiting_queries(migrator)))
            unblock()
        finally:
            migrator.execute("COMMIT")
        return future.result()


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("old_type, new_type, value", [
    ("timestamp", "timestamptz", "2027-01-01 10:00+09"),
    ("date", "timestamp", "2027-01-01 10:30"),
    ("real", "float8", "1234567.89"),
    ("int", "text", "00123"),
])
def test_parameter_has_the_new_type(connection, database_url, old_type, new_type, value, is_named):
    insert_beside_type_change(database_url, old_type, new_type, value, is_named)
    assert connection.execute(f"SELECT value = {new_type} '{value}' FROM item").fetchall() == [(True,)]


@pytest.mark.parametrize("old_type, new_type, value, is_stored", [
    ("timestamp", "timestamptz", "2027-01-01 10:00+09", False),
    ("date", "timestamp", "2027-01-01 10:30", False),
    ("real", "float8", "1234567.89", False),
    ("int", "text", "00123", False),
    ("int", "bigint", "123", True),
    ("int[]", "bigint[]", "{1,2}", True),
    ("varchar(2)", "text", "longer", True),
    ("date", "timestamp", None, True),
])
def test_type_change_after_unnamed_parse(connection, database_url, old_type, new_type, value, is_stored):
    connection.execute(f"CREATE TABLE item (value {old_type})")
    with psycopg.connect(database_url) as writer:
        writer.pgconn.prepare(b"", b"INSERT INTO item VALUES ($1)")
        connection.execute(f"ALTER TABLE item ALTER value TYPE {new_type}")
        result = writer.pgconn.exec_prepared(b"", [value and value.encode()])
    assert result.error_field(pq.DiagnosticField.SQLSTATE) == (None if is_stored else b"40001")
    assert connection.execute("SELECT value::text FROM item").fetchall() == ([(value,)] if is_stored else [])


def test_named_statement_keeps_its_types_beside_an_equal_unnamed_one(connection, database_url):
    connection.execute("CREATE TABLE item (value int)")
    with psycopg.connect(database_url) as writer:
        for name in b"add", b"":
            writer.pgconn.prepare(name, b"INSERT INTO item VALUES ($1)")
        connection.execute("ALTER TABLE item ALTER value TYPE text")
        results = [writer.pgconn.exec_prepared(name, [b"1"]) for name in (b"add", b"")]
    assert [result.error_field(pq.DiagnosticField.SQLSTATE) for result in results] == [None, b"40001"]


@pytest.mark.parametrize("new_type, expected_state", [("text", b"40001"), ("bigint", None)])
@pytest.mark.parametrize("text", [
    b"EXPLAIN ANALYZE INSERT INTO item VALUES ($1)",
    b"CREATE TABLE copied AS WITH added AS (INSERT INTO item VALUES ($1) RETURNING *) TABLE added",
    b"DECLARE items CURSOR WITH HOLD FOR SELECT coalesce(value, $1) FROM item",
])
def test_type_change_after_parse_of_utility_statement(connection, database_url, text, new_type,
                                                      expected_state):
    connection.execute("CREATE TABLE item (value int)")
    with psycopg.connect(database_url) as writer:
        writer.pgconn.prepare(b"", text)
        connection.execute(f"ALTER TABLE item ALTER value TYPE {new_type}")
        result = writer.pgconn.exec_prepared(b"", [b"007"])
    assert result.error_field(pq.DiagnosticField.SQLSTATE) == expected_state


@pytest.mark.parametrize("text, parameters", [
    (INSERT, ["00123"]),
    ("INSERT INTO item (value, note) VALUES (%s, 'new column')", ["00123"]),
    ("EXPLAIN ANALYZE " + INSERT, ["00123"]),
    ("PREPARE s AS INSERT INTO item VALUES ($1); EXECUTE s('00123')", None),
])
def test_statement_is_described_after_the_migration(connection, migrator, text, parameters):
    run_blocked(migrator, lambda: connection.execute(text, parameters))
    assert connection.execute("SELECT value FROM item").fetchall() == [("00123",)]


def test_result_has_the_new_columns(connection, migrator):
    result = run_blocked(migrator, lambda: connection.pgconn.exec_params(b"SELECT *, 1 FROM item", []))
    assert result.nfields == 3


def test_parameter_keeps_the_old_type_after_a_rollback(connection, migrator):
    run_blocked(migrator, lambda: connection.execute(INSERT, ["00123"], prepare=True), migrator.rollback)
    assert connection.execute("TABLE item").fetchall() == [(123,)]


def test_cached_statement_waits(connection, migrator):
    migrator.rollback()
    connection.execute(INSERT, ["001"])
    migrator.execute("BEGIN; ALTER TABLE item ALTER value TYPE text")
    run_blocked(migrator, lambda: connection.execute(INSERT, ["002"], prepare=True))
    assert connection.execute("TABLE item ORDER BY 1").fetchall() == [("002",), ("1",)]


@pytest.mark.parametrize("setting, expected_error", [
    ("lock_timeout", errors.LockNotAvailable),
    ("statement_timeout", errors.QueryCanceled),
])
def test_timeout_ends_parse(connection, migrator, setting, expected_error):
    connection.execute(f"BEGIN; SAVEPOINT s; SET LOCAL {setting} = 100")
    result = connection.pgconn.prepare(b"s", b"TABLE item")
    assert result.error_field(pq.DiagnosticField.SQLSTATE).decode() == expected_error.sqlstate
    connection.execute("ROLLBACK TO s")
    result = run_blocked(migrator, lambda: connection.pgconn.prepare(b"s", b"TABLE item"))
    assert result.status == pq.ExecStatus.COMMAND_OK


@pytest.mark.parametrize("function, expected_state", [
    ("pg_cancel_backend", b"57014"),
    ("pg_terminate_backend", b"57P01"),
])
def test_interruption_ends_parse(migrator, database_url, function, expected_state):
    with contextlib.closing(psycopg.connect(database_url)) as client:
        client.pgconn.send_prepare(b"s", b"TABLE item")
        wait_until(lambda: list_waiting_queries(migrator))
        migrator.execute(f"SELECT {function}(pid) FROM pg_locks WHERE NOT granted AND locktype = 'relation'")
        assert client.pgconn.get_result().error_field(pq.DiagnosticField.SQLSTATE) == expected_state
    assert not list_waiting_queries(migrator)


def test_deadlock_with_parse_is_detected(connection, migrator):
    connection.execute("BEGIN; SELECT pg_advisory_xact_lock(2)")
    with pytest.raises(errors.DeadlockDetected):
        run_blocked(migrator, lambda: connection.execute(INSERT, ["1"], prepare=True),
                    lambda: migrator.execute("SELECT pg_advisory_xact_lock(2)"))


@pytest.mark.parametrize("name", [b"", b"add_item"])
def test_migration_waits_for_a_transaction_that_has_prepared_a_statement(connection, database_url, name):
    connection.execute("CREATE TABLE item (value int); SET lock_timeout = 200")
    with psycopg.connect(database_url, autocommit=True) as writer, writer.transaction():
        writer.pgconn.prepare(name, b"INSERT INTO item VALUES ($1)")
        with pytest.raises(errors.LockNotAvailable):
            connection.execute("ALTER TABLE item ALTER value TYPE text")


def test_describe_reports_the_current_table(connection):
    connection.execute("CREATE TABLE item (value int)")
    connection.pgconn.prepare(b"list_items", b"SELECT value FROM item")
    connection.execute("DROP TABLE item; CREATE TABLE item (id int, value int)")
    [(oid,)] = connection.execute("SELECT 'item'::regclass::oid")
    for result in (connection.pgconn.describe_prepared(b"list_items"),
                   *(connection.pgconn.exec_prepared(b"list_items", []) for _ in range(2))):
        assert (result.ftable(0), result.ftablecol(0)) == (oid, 2)
