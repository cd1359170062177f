"""Transaction ids, and the sessions that retain old versions."""

import psycopg
import pytest


def test_backend_xmin_and_xid_name_the_oldest_sessions(connection, database_url):
    connection.execute("CREATE TABLE seat (id int)")
    with (psycopg.connect(database_url, autocommit=True) as idle,
          psycopg.connect(database_url) as reader, psycopg.connect(database_url) as writer):
        idle.execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE seat")
        reader.execute("TABLE seat")
        connection.execute("INSERT INTO seat VALUES (1)")
        writer_id = int(writer.execute("SELECT pg_current_xact_id()::text").fetchone()[0])
        query = """SELECT backend_xid::text::int8, backend_xmin::text::int8
            FROM pg_stat_activity WHERE pid = %s"""
        idle_row, reader_row, writer_row = (connection.execute(query, [each.info.backend_pid]).fetchone()
                                            for each in (idle, reader, writer))
    assert idle_row == (None, None)
    assert reader_row[0] is None and writer_row[0] == writer_id
    assert reader_row[1] < writer_row[1] <= writer_id


def test_xid8_without_a_signed_form_is_refused(connection):
    def convert(number):
        return connection.pgconn.exec_params(b"SELECT $1::xid8::text", [number.to_bytes(8, "big")], None, [1])

    assert convert(2**63 - 1).get_value(0, 0) == str(2**63 - 1).encode()
    assert convert(2**63).error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000"
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(f"SELECT '{2**64 - 1}'::xid8")
