"""While a lower maximum or a short host waits for memory, no client fails or stalls, also after a restart."""

import contextlib
import os
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY, read_memory_bytes, wait_until

MIB = 1 << 20
SMALL_REPORT = "SELECT length(string_agg(id::text, ',')) FROM generate_series(1, 30000) id"

pytestmark = pytest.mark.skipif(BIN_DIRECTORY.parent.name in ("asan", "tsan"),
                                reason="a sanitizer's shadow memory is not under the cap")


@pytest.fixture
def connect():
    with contextlib.ExitStack() as stack:
        def open_connection(url):
            connection = psycopg.connect(url, autocommit=True, sslmode="disable", prepare_threshold=None,
                                         connect_timeout=30, options="-c statement_timeout=30s")
            stack.callback(connection.close)
            return connection

        yield open_connection


def get_status(connection, column):
    return connection.execute(f"SELECT {column} FROM tusker_status").fetchone()[0]


def lower_maximum(cluster, database_name, connection, max_units):
    cluster.run("db", "resize", database_name, "--min-units=1", f"--max-units={max_units}")
    wait_until(lambda: get_status(connection, "max_units") == max_units)


def prepare_statements(sessions, total_mib):
    for index in range(total_mib * MIB // 60_000):  # The plan cache has the text too.
        sessions[index % len(sessions)].execute(f"PREPARE p{index} AS SELECT {index} /* {'x' * 30_000} */")


def test_listener_keeps_its_maximum(cluster, database_name, database_url, connection, connect):
    listener = connect(database_url)
    received = []
    listener.add_notify_handler(lambda _: received.append(None))
    listener.execute("LISTEN orders")
    listener.execute("BEGIN; SELECT 1")
    pid = cluster.get_database_status(database_name)["pid"]
    for index in range(100):
        if index == 30:
            lower_maximum(cluster, database_name, connection, 1)
        connection.execute("SELECT pg_notify('orders', n || repeat('x', 7000))"
                           " FROM generate_series(1, 100) n")
    assert read_memory_bytes(pid) <= get_status(connection, "memory_cap_bytes")
    listener.execute("COMMIT")
    wait_until(lambda: listener.execute("SELECT 1") and len(received) == 10_000)
    wait_until(lambda: get_status(connection, "units") == 1)


@pytest.mark.parametrize("is_moved", [False, True])
def test_unnamed_statement_survives_a_lower_maximum(start_cluster, connect, is_moved):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop")
    connection, other = connect(url), connect(url)
    prepare_statements([other], total_mib=18)
    lower_maximum(cluster, "shop", other, 1)
    connection.execute(f"SELECT %s::int + 1 /* {'x' * 100_000} */", [1])
    if is_moved:
        host = cluster.get_database_status("shop")["host"]
        cluster.run("db", "move", "shop", "--host", "agent-1" if host == "agent-2" else "agent-2")
    for number in b"1", b"2":
        result = connection.pgconn.exec_prepared(b"", [number], [0])
        assert result.error_message == b"" and int(result.get_value(0, 0)) == int(number) + 1


def test_state_of_an_older_transaction_fails_no_statement(cluster, database_name, database_url, connection,
                                                          connect):
    export = connect(database_url)
    export.execute("BEGIN; SELECT 1")
    lower_maximum(cluster, database_name, connection, 2)
    for index in range(8):
        export.execute(f"DECLARE c{index} CURSOR FOR SELECT repeat('x', 8000000) FROM generate_series(1, 9);"
                       f"FETCH 1 FROM c{index}")
    connection.execute(SMALL_REPORT)
    # It fits two units alone, but not the unit that is kept beside the cursors.
    connection.execute("SELECT length(repeat(repeat('x', 1000), 32000 + (random() * 0)::int))")
    with pytest.raises(psycopg.errors.OutOfMemory):
        connection.execute("SELECT length(repeat(repeat('x', 1000), 200000 + (random() * 0)::int))")
    export.execute("COMMIT")
    wait_until(lambda: get_status(connection, "units") <= 2)


def test_older_statement_does_not_stall_small_reports(cluster, database_name, database_url, connection,
                                                      connect):
    report = connect(database_url)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(report.execute, """DO $$ DECLARE v text := repeat(repeat('x', 1000), 150000);
                                                    BEGIN PERFORM pg_sleep(600); END $$""")
        query = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: connection.execute(query).rowcount > 0)
        lower_maximum(cluster, database_name, connection, 4)
        durations = []
        for _ in range(5):
            start_time = time.monotonic()
            connection.execute(SMALL_REPORT)
            durations.append(time.monotonic() - start_time)
        report.cancel()
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
    # A query that passes a stalled queue has waited for 2 s.
    assert sorted(durations)[2] < 1.9


def test_sessions_resume_after_crashes(cluster, database_name, database_url, connection, connect):
    sessions = [connect(database_url) for _ in range(400)]
    prepare_statements(sessions, total_mib=90)
    lower_maximum(cluster, database_name, connection, 2)
    wait_until(lambda: get_status(connection, "resize_state") == "delayed")
    for _ in range(2):
        old_pid = cluster.signal_compute(database_name)
        wait_until(lambda: cluster.get_database_status(database_name).get("pid") not in (None, old_pid))
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: [session.execute(f"EXECUTE p{index}").fetchone()[0]
                                          for index, session in enumerate(sessions)])
        try:
            assert future.result(timeout=40) == list(range(len(sessions)))
        finally:
            if not future.done():
                cluster.drop_database(database_name)
    connect(database_url).execute(SMALL_REPORT)
    for session in sessions:
        session.close()
    wait_until(lambda: get_status(connection, "units") <= 2)


def test_cold_start_grows_for_the_catalog(start_cluster, connect):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    connection = connect(url)
    for index in range(120):
        connection.execute(f"CREATE FUNCTION f{index}() RETURNS text LANGUAGE sql"
                           f" AS $$ SELECT '{'x' * 700_000}' $$")
    lower_maximum(cluster, "shop", connection, 2)
    connection.close()
    cluster.run("down")
    cluster.run("up")
    connection = connect(url)
    pid = cluster.get_database_status("shop")["pid"]
    assert read_memory_bytes(pid) <= get_status(connection, "memory_cap_bytes")
    for index in range(120):
        connection.execute(f"DROP FUNCTION f{index}")
    wait_until(lambda: get_status(connection, "units") <= 2)


def test_short_host_admits_transactions(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--host-units", "10")
    url, neighbor_url = cluster.create_database("shop"), cluster.create_database("neighbor")
    sessions = [connect(url) for _ in range(200)]
    prepare_statements(sessions, total_mib=140)
    cluster.run("db", "resize", "neighbor", "--min-units=8", "--max-units=8")
    neighbor = connect(neighbor_url)
    wait_until(lambda: get_status(neighbor, "resize_state") == "delayed")
    # The agent repeats its request each second.
    for _ in range(3):
        time.sleep(1)
        for session in sessions:
            session.execute("BEGIN; SELECT 1")
        for session in sessions:
            session.execute("COMMIT")


def test_memory_of_ended_listeners_returns(cluster, database_name, database_url, connection, connect):
    query = "SELECT sum(used_bytes) FROM tusker_memory WHERE consumer <> 'buffer_pool'"
    initial_bytes = connection.execute(query).fetchone()[0]
    sessions = [connect(database_url) for _ in range(50)]
    for index, session in enumerate(sessions):
        session.execute(";".join(f"LISTEN order_{index}_{number}" for number in range(5000)))
    for session in sessions:
        session.close()
    wait_until(lambda: connection.execute(query).fetchone()[0] <= initial_bytes + 6 * MIB)


def test_replica_shrinks_as_far_as_its_catalog_allows(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    connection = connect(cluster.create_database("shop", 16, 16))
    cluster.run("db", "resize", "shop", "--min-replicas", "1")
    for index in range(28):
        connection.execute(f"CREATE FUNCTION f{index}() RETURNS text LANGUAGE sql"
                           f" AS $$ SELECT '{'x' * 700_000}' $$")
    connection.execute("CREATE TABLE seat AS SELECT generate_series(1, 20000) AS id")
    url = cluster.run("db", "url", "shop", "--read-only").stdout.strip()

    def get_replica():
        return (cluster.get_database_status("shop")["replicas"] or [{}])[0]

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(550) as executor:
        sessions = [stack.enter_context(psycopg.connect(url, autocommit=True)) for _ in range(550)]
        for index, session in enumerate(sessions):
            session.execute(f"SET app.claims = '{index}{'x' * 7000}'")

        def search_seats(index):
            ids = ",".join(map(str, range(index, 2 * index + 200)))
            sessions[index].execute(f"SELECT count(*) FROM seat WHERE id + 0 NOT IN ({ids})")

        wait_until(lambda: list(executor.map(search_seats, range(550)))
                   and (get_replica().get("statement_count") or 0) >= 1650, 60)
    lower_maximum(cluster, "shop", connection, 1)
    wait_until(lambda: get_replica()["units"] <= get_status(connection, "units") + 1 <= 3)


def test_unnamed_statements_that_are_parsed_first_do_not_fill_the_memory(start_cluster, connect):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop", 1, 1)
    sessions = [connect(url).pgconn for _ in range(700)]
    for index, session in enumerate(sessions):
        assert not session.prepare(b"", f"SELECT {index} /* {'x' * 30_000} */".encode()).error_message
        assert not session.exec_prepared(b"", []).error_message
    connect(url).execute("SELECT length(repeat(repeat('x', 1000), 15000 + (random() * 0)::int))")
    old_pid = cluster.signal_compute("shop")
    wait_until(lambda: cluster.get_database_status("shop").get("pid") not in (None, old_pid))
    for index, session in enumerate(sessions):
        assert session.exec_prepared(b"", []).get_value(0, 0) == b"%d" % index


def test_checks_of_wide_tables_keep_little_memory(connection):
    query = "SELECT used_bytes FROM tusker_memory WHERE consumer = 'runtime'"
    initial_bytes = connection.execute(query).fetchone()[0]
    columns = ", ".join(f"field_{index} text CHECK (field_{index} <> '')" for index in range(150))
    for index in range(20):
        connection.execute(f"CREATE TABLE form_{index} (id int PRIMARY KEY, {columns})")
    wait_until(lambda: connection.execute(query).fetchone()[0] <= initial_bytes + 8 * MIB)


@pytest.mark.parametrize("has_standby", [False, True])
def test_sessions_resume_on_another_host(start_cluster, connect, has_standby):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop")
    sessions = [connect(url) for _ in range(400)]
    prepare_statements(sessions, total_mib=90)
    lower_maximum(cluster, "shop", sessions[0], 2)
    if has_standby:
        cluster.run("db", "resize", "shop", "--min-replicas", "1")
        wait_until(lambda: [replica["state"] for replica in cluster.get_database_status("shop")["replicas"]]
                   == ["ready"])
    status = cluster.get_database_status("shop")
    cluster.signal_node(status["host"], signal.SIGSTOP)
    os.kill(status["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_database_status("shop")["host"] != status["host"])
    cluster.signal_node(status["host"], signal.SIGCONT)
    for index, session in enumerate(sessions):
        assert session.execute(f"EXECUTE p{index}").fetchone() == (index,)
    connect(url).execute(SMALL_REPORT)


def test_spilled_statement_notices_a_new_type(cluster, database_name, database_url, connection, connect):
    connection.execute("CREATE TABLE payment (amount real)")
    prepare_statements([connection], total_mib=18)
    lower_maximum(cluster, database_name, connection, 1)
    session = connect(database_url).pgconn
    text = f"INSERT INTO payment VALUES ($1) /* {'x' * 2000} */"
    assert not session.exec_params(text.encode(), [b"1"]).error_message
    connection.execute("ALTER TABLE payment ALTER amount TYPE numeric")
    assert session.exec_prepared(b"", [b"1234567.89"]).error_field(ord("C")) == b"40001"


def test_moved_listener_keeps_its_maximum(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop")
    connection, listener = connect(url), connect(url)
    listener.execute("LISTEN orders")
    for index in range(500):
        if index == 300:
            lower_maximum(cluster, "shop", connection, 1)
            host = cluster.get_database_status("shop")["host"]
            cluster.run("db", "move", "shop", "--host", "agent-1" if host == "agent-2" else "agent-2")
        connection.execute("SELECT pg_notify('orders', n || repeat('x', 7000)) FROM generate_series(1, 20) n")
    connection.execute(SMALL_REPORT)
    received = []
    listener.add_notify_handler(lambda _: received.append(None))
    wait_until(lambda: listener.execute("SELECT 1") and len(received) == 10_000)


@pytest.mark.parametrize("reservation", ["resize neighbor --min-units=10 --max-units=10",
                                         "schedule neighbor --at=now --units=10 --for=1h"])
def test_late_sessions_take_their_units_back_from_a_reservation(start_cluster, connect, reservation):
    cluster = start_cluster("--gateways", "1", "--host-units", "10")
    url = cluster.create_database("shop")
    cluster.create_database("neighbor")
    sessions = [connect(url) for _ in range(400)]
    prepare_statements(sessions, total_mib=90)
    cluster.run("db", *reservation.split())
    cluster.signal_node("gateway-1", signal.SIGSTOP)
    cluster.signal_compute("shop")
    wait_until(lambda: cluster.get_database_status("neighbor")["units"] == 10)
    cluster.signal_node("gateway-1", signal.SIGCONT)
    wait_until(lambda: cluster.get_database_status("shop").get("session_count") == len(sessions))
    for index, session in enumerate(sessions):
        assert session.execute(f"EXECUTE p{index}").fetchone() == (index,)


def test_sessions_that_find_no_room_after_a_crash_end(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--host-units", "10")
    url, neighbor = cluster.create_database("shop"), connect(cluster.create_database("neighbor"))
    sessions = [connect(url) for _ in range(400)]
    prepare_statements(sessions, total_mib=90)
    neighbor.execute("SET statement_timeout = 0")
    neighbor.pgconn.send_query(b"SELECT repeat(repeat('x', 1000), 190000 + n) < 'x', pg_sleep(600)"
                               b" FROM generate_series(0, 0) n")
    wait_until(lambda: cluster.get_database_status("neighbor")["resize_state"] == "delayed")
    cluster.signal_node("gateway-1", signal.SIGSTOP)
    cluster.signal_compute("shop")
    wait_until(lambda: cluster.get_database_status("neighbor")["memory_used_bytes"] > 190_000_000)
    cluster.signal_node("gateway-1", signal.SIGCONT)

    def get_outcome(session):
        try:
            return session.execute("SELECT 'resumed'").fetchone()[0]
        except psycopg.Error as error:
            return "ended" if "has had no memory" in str(error) else str(error)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: {get_outcome(session) for session in sessions})
        try:
            assert future.result(timeout=55) == {"resumed", "ended"}
        finally:
            cluster.drop_database("neighbor")


def test_catalog_waits_for_units_within_the_cap(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--host-units", "10")
    url = cluster.create_database("shop")
    connection = connect(url)
    for index in range(120):
        connection.execute(f"CREATE FUNCTION f{index}() RETURNS text LANGUAGE sql"
                           f" AS $$ SELECT '{'x' * 700_000}' $$")
    config_path = cluster.data_directory / "nodes/agent-1/config.toml"
    config = config_path.read_text()

    def restart_agent(budget_units):
        cluster.run("node", "stop", "agent-1")
        config_path.write_text(re.sub(r"(budget.units *= *\"?)10", rf"\g<1>{budget_units}", config))
        cluster.run("node", "start", "agent-1")

    restart_agent(budget_units=1)
    pid = wait_until(lambda: cluster.get_database_status("shop").get("pid"))
    wait_until(lambda: read_memory_bytes(pid) > 56 * MIB
               or "no room for its catalog" in cluster.run("db", "status", "shop").stdout, 60)
    assert read_memory_bytes(pid) <= 56 * MIB
    restart_agent(budget_units=10)
    assert connect(url).execute("SELECT length(f119())").fetchone() == (700_000,)


def test_spilled_statements_survive_a_move_and_a_crash(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    url = cluster.create_database("shop", 1, 1)
    prepare_statements([connect(url)], total_mib=18)
    sessions = {text: connect(url).pgconn for text in ("SELECT 1", "")}
    for text, session in sessions.items():
        assert not session.prepare(b"", f"{text} /* {'x' * 2000} */".encode()).error_message

    def execute_statements():
        assert [session.exec_prepared(b"", []).status for session in sessions.values()] == [
            psycopg.pq.ExecStatus.TUPLES_OK, psycopg.pq.ExecStatus.EMPTY_QUERY]

    execute_statements()
    host = cluster.get_database_status("shop")["host"]
    cluster.run("db", "move", "shop", "--host", "agent-1" if host == "agent-2" else "agent-2", timeout=30)
    execute_statements()
    old_pid = cluster.signal_compute("shop")
    wait_until(lambda: cluster.get_database_status("shop").get("pid") not in (None, old_pid))
    execute_statements()


def test_replica_frees_its_previous_catalog(start_cluster, connect):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    connection = connect(cluster.create_database("shop", 5, 5))
    for index in range(100):
        connection.execute(f"CREATE FUNCTION f{index}() RETURNS text LANGUAGE sql"
                           f" AS $$ SELECT '{'x' * 700_000}' $$")
    cluster.run("db", "resize", "shop", "--min-replicas", "1")
    reader_url = cluster.run("db", "url", "shop", "--read-only").stdout.strip()

    def count_replica_reads():
        return (cluster.get_database_status("shop")["replicas"] or [{}])[0].get("statement_count") or 0

    with psycopg.connect(reader_url, autocommit=True) as reader:
        for name in "seat", "ticket":
            connection.execute(f"CREATE TABLE {name} (id int)")
            read_count = count_replica_reads()
            wait_until(lambda: reader.execute(f"TABLE {name}") and count_replica_reads() > read_count, 60)
