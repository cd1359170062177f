"""The lasting state of sessions grows the database, stays within its cap, and survives a shrink."""

import contextlib

import psycopg
import pytest
from psycopg.pq import DiagnosticField, ExecStatus

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def test_prepared_statements_grow_the_database(connection):
    connection.execute("SET statement_timeout = '20s'")
    for index in range(70):
        result = connection.pgconn.prepare(b"s%d" % index, b"SELECT %d -- %s" % (index, b"x" * (1 << 20)))
        assert result.error_message == b""
        connection.execute("SELECT pg_sleep(0.02)")  # So that no demand for CPU grows it.


def test_names_of_prepared_statements_stay_within_the_cap(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    with contextlib.ExitStack() as stack, CapMonitor(cluster, database_name, database_url):
        sqlstate, name_count = None, 0
        while sqlstate is None:
            session = stack.enter_context(psycopg.connect(database_url, autocommit=True)).pgconn
            session.enter_pipeline_mode()
            for _ in range(50):
                for name_count in range(name_count + 1, name_count + 1001):
                    session.send_prepare(b"statement_%d" % name_count, b"SELECT 1")
                session.pipeline_sync()
                while (result := session.get_result()) is None or result.status != ExecStatus.PIPELINE_SYNC:
                    sqlstate = sqlstate or (result and result.error_field(DiagnosticField.SQLSTATE))
                if sqlstate:
                    break
            session.exit_pipeline_mode()
        assert sqlstate == b"53200" and name_count > 50_000
        assert session.exec_(b"DEALLOCATE ALL").error_message == b""


def test_notification_limits_follow_the_maximum_size(connection, database_url):
    notify = "SELECT count(pg_notify('events', n || repeat('x', 5000))) FROM generate_series(1, 1000) n"
    with psycopg.connect(database_url, autocommit=True) as listener:
        payloads = []
        listener.add_notify_handler(payloads.append)
        listener.execute("LISTEN events")
        with listener.transaction():
            for _ in range(4):  # Each exceeds a sixteenth of the cap at 1 unit, and together a quarter.
                connection.execute(notify)
        while len(payloads) < 4000:
            listener.execute("SELECT 1")
        assert len(payloads) == 4000


def test_a_sort_of_wide_rows_spills(cluster, database_name, connection):
    cluster.resize_database(database_name, 1, 1)
    # OFFSET 0 makes the rows wide before the sort.
    documents = "SELECT n, repeat(md5(n::text), 62500) AS body FROM generate_series(1, 60) n OFFSET 0"
    sorted_documents = f"SELECT * FROM ({documents}) document ORDER BY -n OFFSET 0"
    rows = connection.execute(f"SELECT n, length(body) FROM ({sorted_documents}) sorted").fetchall()
    assert rows == [(n, 2_000_000) for n in range(60, 0, -1)]
