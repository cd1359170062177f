"""A load much larger than memory, at a fixed 2 units. TUSKER_BULK_LOAD_MIB=4096 runs it at full size."""

import os
import threading
import time

import psycopg

from support.cluster import read_memory_bytes

LOAD_BYTES = int(os.environ.get("TUSKER_BULK_LOAD_MIB", "96")) << 20
MEMORY_CAP_BYTES = 56 << 20
ROW_BYTES = 256
ROW_COUNT = LOAD_BYTES // ROW_BYTES
CHUNK_ROW_COUNT = 256
CODE_MULTIPLIER = 2654435761
CODE_MODULUS = 2**32


class MemorySampler(threading.Thread):
    def __init__(self, pid):
        super().__init__(daemon=True)
        self.pid = pid
        self.peak_bytes = 0
        self.is_done = threading.Event()

    def run(self):
        while not self.is_done.wait(0.01):
            self.peak_bytes = max(self.peak_bytes, read_memory_bytes(self.pid))


def get_code(row_id):
    """Distinct for each id, and in no relation to its order."""
    return row_id * CODE_MULTIPLIER % CODE_MODULUS


def generate_chunks():
    for first_id in range(0, ROW_COUNT, CHUNK_ROW_COUNT):
        yield b"".join(
            b"%d\t%d\t%s\n" % (row_id, get_code(row_id), b"%010d" % row_id * 24)
            for row_id in range(first_id, first_id + CHUNK_ROW_COUNT)
        )


def load_rows(connection):
    with connection.transaction():
        connection.execute("CREATE TABLE ticket (id bigint PRIMARY KEY, code bigint, body text)")
        with connection.cursor().copy("COPY ticket FROM STDIN") as copy:
            for chunk in generate_chunks():
                copy.write(chunk)


def build_index(connection):
    connection.execute("CREATE UNIQUE INDEX ticket_code ON ticket (code)")


def verify_rows(connection):
    totals = connection.execute(
        f"""
        SELECT count(*), sum(id), count(*) FILTER (
          WHERE code = id * {CODE_MULTIPLIER} % {CODE_MODULUS} AND body = repeat(lpad(id::text, 10, '0'), 24))
        FROM ticket"""
    ).fetchone()
    assert totals == (ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) // 2, ROW_COUNT)


def verify_index(connection):
    query = (
        f"SELECT count(*) FROM (SELECT id, code FROM ticket ORDER BY code LIMIT {ROW_COUNT + 1}) entries "
        f"WHERE code = id * {CODE_MULTIPLIER} % {CODE_MODULUS}"
    )
    assert "ticket_code" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    assert connection.execute(query).fetchone() == (ROW_COUNT,)
    for row_id in range(0, ROW_COUNT, ROW_COUNT // 50):
        found = connection.execute("SELECT body FROM ticket WHERE code = %s", [get_code(row_id)]).fetchall()
        assert found == [(f"{row_id:010}" * 24,)]


def test_load_and_index_stay_within_the_cap(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(
        cluster.create_database("bulk", min_units=2, max_units=2), autocommit=True
    ) as connection:
        sampler = MemorySampler(cluster.get_database_status("bulk")["pid"])
        sampler.start()
        try:
            for step in (load_rows, build_index, verify_rows, verify_index):
                start_time = time.monotonic()
                step(connection)
                seconds = time.monotonic() - start_time
                print(f"{step.__name__}: {seconds:.1f} s, peak {sampler.peak_bytes / 2 ** 20:.1f} MiB")
        finally:
            sampler.is_done.set()
    assert 0 < sampler.peak_bytes <= MEMORY_CAP_BYTES
