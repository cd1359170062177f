"""A client that stops reading gets every row in the end, and leaves its memory to others meanwhile."""

import contextlib
import hashlib
import select
from concurrent.futures import ThreadPoolExecutor

import pytest
from fault_support import FaultShim
from test_memory_progress import STALL_TIMEOUT_SECONDS, connect, get_value, make_aggregate, open_sessions
from wire_client import FLUSH, SYNC, WireClient, make_bind, make_execute, make_parse, make_query

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def read_row_ids(client, last_type="Z"):
    """Returns the first number of each row, and the types of the other messages with any SQLSTATE."""
    row_ids, others = [], ""
    for message_type, body in client.read_messages(last_type, 1):
        if message_type in "Dd":
            row_id = int(body[6:6 + body[5]] if message_type == "D" else body.split(b"\t")[0])
            assert hashlib.md5(b"%d" % row_id).hexdigest().encode() in body[-70:]
            row_ids.append(row_id)
        else:
            others += body.split(b"\0")[2].decode() if message_type == "E" else message_type
    return row_ids, others


def make_memory_short(url):
    """For 4 s at 2 units, where only one of these statements fits at a time."""
    def run_large_statement(_):
        with connect(url) as connection:
            connection.execute(
                "SELECT repeat('x', 25000000 + n) < pg_sleep(2)::text FROM generate_series(0, 0) n")

    with ThreadPoolExecutor(3) as executor:
        list(executor.map(run_large_statement, range(3)))


def test_paused_readers_whose_results_exceed_the_disk_get_every_row(start_cluster, tmp_path):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    shim.restart_node(cluster, "agent-1")
    url = cluster.create_database("a", min_units=2, max_units=2)
    shim.set_fault("free-bytes", 20 * 2**20)
    query = "SELECT n, repeat(md5(n::text), 6250) FROM generate_series(1, 500) n"

    with contextlib.closing(WireClient(url)) as reader, contextlib.closing(WireClient(url)) as copier:
        for client, text in ((reader, query), (copier, f"COPY ({query}) TO STDOUT")):
            client.send(make_query(text))
            assert select.select([client.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
        make_memory_short(url)
        assert read_row_ids(reader) == (list(range(1, 501)), "TCZ")
        assert read_row_ids(copier) == (list(range(1, 501)), "HcCZ")


@pytest.mark.parametrize("is_cursor", [True, False], ids=["fetch", "row_limit"])
def test_unread_part_of_a_result_frees_its_memory(cluster, database_name, database_url, is_cursor):
    cluster.resize_database(database_name, 2, 2)
    # The reader must not learn of the last row's error before it asks for that row.
    query = "SELECT n, repeat(md5(n::text), 31250 + 0 / (n - 14)) FROM generate_series(1, 14) n"
    with connect(database_url) as connection, contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(16)]
        for reader in readers:
            if is_cursor:
                reader.exchange(make_query(f"BEGIN; DECLARE c CURSOR FOR {query}"))
                reader.send(make_query("FETCH 12 c"))
            else:
                reader.send(make_parse("", query) + make_bind("", "") + make_execute("", 12) + FLUSH)
            assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
        connection.execute(f"SET statement_timeout = '{STALL_TIMEOUT_SECONDS}s'")
        assert get_value(connection, make_aggregate(11)) == 11_000_000
        for reader in readers:
            assert read_row_ids(reader, "Z" if is_cursor else "s") == (
                list(range(1, 13)), "TCZ" if is_cursor else "12s")
            reader.send(make_query("FETCH ALL c") if is_cursor else make_execute("") + SYNC)
            assert read_row_ids(reader) == ([13], "TC22012Z" if is_cursor else "C22012Z")


# It keeps a value of 20 MB, and its filter prevents reading ahead.
LARGE_STATE_QUERY = """
    SELECT n, repeat(substr(state, 32 * n - 31, 32), 6250) FROM (
      SELECT rpad(string_agg(md5(n::text), '' ORDER BY n), 20000000, 'x') AS state
      FROM generate_series(1, 500) n) AS large, generate_series(1, 501) n WHERE n % 501 > 0"""


@pytest.mark.parametrize("text, messages", [
    (LARGE_STATE_QUERY, "TCZ"),
    (f"COPY ({LARGE_STATE_QUERY}) TO STDOUT", "HcCZ"),
    (f"BEGIN; DECLARE c CURSOR FOR {LARGE_STATE_QUERY}; FETCH 499 c; FETCH c; COMMIT", "CCTCTCCZ"),
], ids=["query", "copy", "fetch"])
def test_paused_reader_that_cannot_spill_its_result_delays_nobody(start_cluster, tmp_path, text, messages):
    cluster, shim = start_cluster("--gateways", "1"), FaultShim(tmp_path)
    shim.restart_node(cluster, "agent-1")
    url = cluster.create_database("a", min_units=2, max_units=2)
    shim.set_fault("free-bytes", 100 * 2**20)
    with connect(url) as connection:
        connection.execute(f"SET statement_timeout = '{STALL_TIMEOUT_SECONDS}s'")
        for ending in "disconnect", "cancel", "read":
            with contextlib.closing(WireClient(url)) as reader:
                reader.send(make_query(text))
                assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
                assert get_value(connection, "SELECT length(repeat('x', 30000000 + (random() * 0)::int))")
                if ending == "cancel":
                    connection.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity"
                                       " WHERE pid <> pg_backend_pid()")
                    row_ids, others = read_row_ids(reader)
                    assert row_ids == list(range(1, len(row_ids) + 1)) and others.endswith("C57014Z")
                elif ending == "read":
                    assert read_row_ids(reader) == (list(range(1, 501)), messages)
            wait_until(lambda: get_value(connection, "SELECT count(*) FROM pg_stat_activity") == 1)
        used_bytes_by_consumer = dict(connection.execute("TABLE tusker_memory").fetchall())
        assert 0 <= used_bytes_by_consumer["operators"] < 2**20


def test_paused_fetch_does_not_search_for_unrequested_rows(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    with contextlib.closing(WireClient(database_url)) as reader:
        reader.exchange(make_query(
            "BEGIN; DECLARE c CURSOR FOR SELECT n, repeat(md5(n::text), 6250) "
            "FROM generate_series(1, 1000000000000) n WHERE n % 10000000000000 <= 110"))
        reader.send(make_query("FETCH 100 c"))
        assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
        make_memory_short(database_url)
        assert read_row_ids(reader) == (list(range(1, 101)), "TCZ")


def test_hundreds_of_small_stalled_readers_free_their_memory(cluster, database_name, database_url):
    cluster.resize_database(database_name, 1, 1)
    with connect(database_url) as connection, open_sessions(database_url, 170) as readers:
        for reader in readers:
            reader.send_query(b"SELECT repeat(md5(n::text), 2800) FROM generate_series(1, 60) n")
            assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
        connection.execute(f"SET statement_timeout = '{STALL_TIMEOUT_SECONDS}s'")
        assert get_value(connection, make_aggregate(9)) == 9_000_000
        assert readers[0].get_result().ntuples == 60


def test_spilled_rows_precede_the_error_of_a_later_row(cluster, database_name, database_url):
    cluster.resize_database(database_name, 2, 2)
    query = "SELECT n, repeat(md5(n::text), 6250 + 0 / (n - 100)) FROM generate_series(1, 100) n"
    expected_messages = {
        query: "TC22012Z",
        f"COPY ({query}) TO STDOUT": "HC22012Z",
        f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH ALL c": "CCTC22012Z",
    }
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(3)]
        for reader, text in zip(readers, expected_messages):
            reader.send(make_query(text))
            assert select.select([reader.socket], [], [], STALL_TIMEOUT_SECONDS)[0]
        make_memory_short(database_url)
        for reader, messages in zip(readers, expected_messages.values()):
            assert read_row_ids(reader) == (list(range(1, 100)), messages)


@pytest.mark.heavy
def test_reader_is_served_behind_hundreds_that_do_not_read(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 16, 16)
    with connect(url) as reader, open_sessions(url, 500) as sessions:
        reader.execute("CREATE TABLE poster AS SELECT repeat(md5(n::text), 62500)"
                       " FROM generate_series(1, 4) n")
        for session in sessions:
            session.send_query(b"TABLE poster")
        active_query = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'"
        wait_until(lambda: get_value(reader, active_query) > 200)
        reader.execute("SET statement_timeout = '60s'")
        assert reader.execute("TABLE poster").rowcount == 4
