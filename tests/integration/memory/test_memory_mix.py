"""A seeded mix of sessions, message and result sizes, stalled readers and maximums, within the memory cap.

Every request fits the smallest maximum by itself, so none may fail and no connection may close.
TUSKER_MIX_SEEDS selects other seeds, such as 100-120.
"""

import hashlib
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

FIRST_SEED, LAST_SEED = (int(text) for text in os.environ.get("TUSKER_MIX_SEEDS", "1-3").split("-"))
REQUEST_COUNT = 360
ROW_SIZES_BYTES = [160, 3200, 96_000, 960_000]
TABLE_BYTES = 9_600_000


def draw_size(generator, low, high):
    return int(low * (high / low) ** generator.random())


def make_body(row_id, size_bytes):
    return hashlib.md5(str(row_id).encode()).hexdigest() * (size_bytes // 32)


def connect(url):
    return psycopg.connect(url, autocommit=True, sslmode="disable", options="-c statement_timeout=120s")


def draw_query(generator, reads_all_rows=False):
    """Returns a query, and the row size and the row count of its result."""
    size_bytes = generator.choice(ROW_SIZES_BYTES)
    max_row_count = TABLE_BYTES // size_bytes
    row_count = max_row_count if reads_all_rows else draw_size(generator, 1, max_row_count)
    order = generator.choice(["id", "-id DESC"])
    query = f"SELECT id, body FROM row_{size_bytes} WHERE id <= {row_count} ORDER BY {order}"
    return query, size_bytes, row_count


def check_rows(result, size_bytes, row_count):
    assert result.ntuples == row_count, result.error_message
    for index in range(0, row_count, 1 + row_count // 50):
        assert result.get_value(index, 1) == make_body(index + 1, size_bytes).encode()


def read_rows(session, generator):
    query, size_bytes, row_count = draw_query(generator)
    check_rows(session.execute(query).pgresult, size_bytes, row_count)
    return 0


def aggregate_rows(session, generator):
    row_count = draw_size(generator, 10, 6000)
    query = f"SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, {row_count})"
    assert session.execute(query).fetchone() == (1000 * row_count,)
    return 0


def send_parameter(session, generator):
    body = "x" * draw_size(generator, 100, 2_000_000)
    session.execute("INSERT INTO upload VALUES (%s)", (body,))
    return len(body)


def send_literal(session, generator):
    body = "x" * draw_size(generator, 100, 1_000_000)
    session.execute(f"INSERT INTO upload VALUES ('{body}')")
    return len(body)


def copy_rows(session, generator):
    body = "x" * draw_size(generator, 100, 500_000)
    row_count = draw_size(generator, 1, 1_000_000 // len(body))
    with session.cursor().copy("COPY upload FROM STDIN") as copy:
        copy.write(f"{body}\n" * row_count)
    return len(body) * row_count


def hold_lock(session, generator):
    with session.transaction():
        session.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
        session.execute("UPDATE counter SET value = value + 1")
        return generator.choice([read_rows, aggregate_rows, send_parameter])(session, generator)


# Each returns the number of bytes that it has stored.
REQUESTS = [read_rows, read_rows, aggregate_rows, send_parameter, send_literal, copy_rows, hold_lock]


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_random_mix(cluster, database_name, database_url, seed):
    generator = random.Random(seed)
    session_count = generator.choice([20, 60, 180])
    stalled_queries = [draw_query(generator, reads_all_rows=True) for _ in range(generator.randint(5, 25))]
    has_ended = threading.Event()

    def run_session(index):
        own_generator = random.Random(f"{seed} {index}")
        with connect(database_url) as session:
            return sum(own_generator.choice(REQUESTS)(session, own_generator)
                       for _ in range(REQUEST_COUNT // session_count))

    def stall_reader(query, size_bytes, row_count):
        with psycopg.connect(database_url, sslmode="disable") as session:
            session.pgconn.send_query(query.encode())
            has_ended.wait()
            [result] = iter(session.pgconn.get_result, None)
            check_rows(result, size_bytes, row_count)

    def change_maximum():
        while not has_ended.wait(generator.uniform(0.5, 2)):
            cluster.resize_database(database_name, 1, generator.choice([1, 1, 2, 2, 3, 6]), wait=False)

    with connect(database_url) as connection:
        connection.execute("CREATE TABLE upload (body text); CREATE TABLE counter AS SELECT 0 AS value")
        for size_bytes in ROW_SIZES_BYTES:
            connection.execute(
                f"CREATE TABLE row_{size_bytes} (id int PRIMARY KEY, body text); "
                f"INSERT INTO row_{size_bytes} SELECT n, repeat(md5(n::text), {size_bytes // 32}) "
                f"FROM generate_series(1, {TABLE_BYTES // size_bytes}) n")
        cluster.resize_database(database_name, 1, 2)
        monitor = CapMonitor(cluster, database_name, database_url)
        with monitor, ThreadPoolExecutor(256) as executor:
            background = [executor.submit(stall_reader, *query) for query in stalled_queries]
            background.append(executor.submit(change_maximum))
            try:
                stored_bytes = sum(executor.map(run_session, range(session_count)))
            finally:
                has_ended.set()
            for future in background:
                future.result()
        assert connection.execute("SELECT sum(length(body)) FROM upload").fetchone() == (stored_bytes,)
