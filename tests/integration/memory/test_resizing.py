"""A shrink completes, or is delayed with a true reason. Nothing aborts and the cap holds."""

import contextlib
import os
import random
import re
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from pathlib import Path

import psycopg
import pytest
from psycopg.rows import namedtuple_row

from support.cap_monitor import CapMonitor
from support.cluster import BIN_DIRECTORY, read_memory_bytes, wait_until

MIB = 1 << 20
ROW_COUNT = 600_000  # About 130 MB, four times the pool of 2 units.
IS_SANITIZED = BIN_DIRECTORY.name == "bin" and BIN_DIRECTORY.parent.name in ("asan", "tsan")

pytestmark = pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer's shadow memory is not under the cap")


class Database:
    def __init__(self, cluster, name, url):
        self.cluster, self.name, self.url = cluster, name, url
        self.connection = self.connect()

    def connect(self):
        return psycopg.connect(self.url, autocommit=True, row_factory=namedtuple_row, sslmode="disable")

    def query_value(self, text):
        return self.connection.execute(text).fetchone()[0]

    def get_status(self):
        return self.connection.execute("SELECT * FROM tusker_status").fetchone()

    def get_pid(self):
        return self.cluster.get_database_status(self.name)["pid"]

    def fix_size(self, units, wait=True):
        self.cluster.resize_database(self.name, units, units, wait)

    def restart_compute(self):
        old_pid = self.cluster.signal_compute(self.name)
        wait_until(lambda: self.get_pid() not in (None, old_pid))
        self.connection.close()
        self.connection = self.connect()

    def load_rows(self):
        self.fix_size(64)
        self.connection.execute("CREATE TABLE item (id int PRIMARY KEY, amount int, padding text)")
        self.connection.execute(
            "INSERT INTO item SELECT n, 0, md5(n::text) || repeat('x', 160) "
            f"FROM generate_series(1, {ROW_COUNT}) n")

    def request_shrink(self):
        """Returns the status once the shrink to 2 units is done or delayed."""
        self.fix_size(2, wait=False)
        return wait_until(lambda: (status := self.get_status()).target_units == 2
                          and status.resize_state in ("stable", "delayed") and status)

    def monitor_cap(self):
        return CapMonitor(self.cluster, self.name, self.url)

    def shrink_during(self, run_work):
        """Returns the result of `run_work(connection)`, during which the size goes from 64 to 2."""
        with self.monitor_cap(), self.connect() as connection, ThreadPoolExecutor(1) as executor:
            work = executor.submit(run_work, connection)
            wait_until(lambda: work.done() or self.query_value(
                "SELECT used_bytes FROM tusker_memory WHERE consumer = 'operators'") > 8 * MIB)
            self.fix_size(2, wait=False)
            result = work.result()
            wait_until(lambda: self.get_status().units == 2)
            return result


@pytest.fixture
def empty(cluster, database):
    opened = Database(cluster, *database)
    yield opened
    opened.connection.close()


@pytest.fixture
def loaded(empty):
    empty.load_rows()
    return empty


def test_memory_returns_after_a_peak(loaded):
    assert read_memory_bytes(loaded.get_pid()) > 120 * MIB
    loaded.fix_size(1)
    status = loaded.get_status()
    assert (status.units, status.resize_state, status.memory_cap_bytes) == (1, "stable", 52 * MIB)
    assert read_memory_bytes(loaded.get_pid()) < 42 * MIB
    last = loaded.connection.execute("SELECT * FROM tusker_resize_history ORDER BY 1 DESC").fetchone()
    assert last.new_units == 1 and "maximum" in last.reason


def test_every_consumer_returns_its_memory_after_a_peak(loaded):
    def measure_bytes_beside_pool():
        pool_bytes = loaded.query_value("SELECT used_bytes FROM tusker_memory WHERE consumer = 'buffer_pool'")
        return read_memory_bytes(loaded.get_pid()) - pool_bytes

    def run_session(number):
        with loaded.connect() as connection, connection.transaction():
            # At the default level, a lock's stamp could fail a transaction that has read the whole table.
            connection.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
            connection.execute(f"SELECT id AS column_{number} FROM item ORDER BY padding OFFSET 1000 LIMIT 1")
            connection.execute("UPDATE item SET amount = 1 WHERE id / 10000 = %s", [number])
            connection.execute("SELECT pg_advisory_xact_lock(%s * 5000 + n) FROM generate_series(1, 5000) n",
                               [number])
            for index in range(200):
                connection.execute(f"SELECT amount AS column_{number}_{index} FROM item WHERE id = 1")

    loaded.fix_size(1)
    loaded.restart_compute()
    loaded.query_value("SELECT count(*) FROM item")
    bytes_before = measure_bytes_beside_pool()
    loaded.fix_size(64)
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(run_session, range(16)))
    loaded.fix_size(1)
    # 2 MiB of plans stay cached, and the allocator keeps its metadata.
    wait_until(lambda: measure_bytes_beside_pool() < bytes_before + 6 * MIB)


def test_shrink_during_sort(loaded):
    query = "SELECT id FROM item, generate_series(1, 3) n ORDER BY padding || n OFFSET %s"
    rows = loaded.shrink_during(lambda connection: connection.execute(query % (3 * ROW_COUNT - 3)).fetchall())
    last_id = loaded.query_value("SELECT id FROM item ORDER BY padding DESC LIMIT 1")
    assert [row.id for row in rows] == [last_id] * 3


def test_shrink_during_hash_aggregate(loaded):
    query = "SELECT count(*) FROM (SELECT padding || n FROM item, generate_series(1, 2) n GROUP BY 1) groups"
    assert loaded.shrink_during(lambda connection: connection.execute(query).fetchone()[0]) == 2 * ROW_COUNT


def test_shrink_during_index_build(loaded):
    loaded.shrink_during(lambda connection: connection.execute("CREATE INDEX ON item (padding)"))
    assert loaded.query_value("SELECT id FROM item WHERE padding = md5('77') || repeat('x', 160)") == 77


def test_shrink_during_copy(loaded):
    with loaded.monitor_cap(), loaded.connect() as connection:
        with connection.cursor().copy("COPY item FROM STDIN") as copy:
            for batch in range(1, 41):
                first_id = ROW_COUNT + batch * 10_000
                copy.write("".join(f"{first_id + index}\t0\t{'y' * 190}\n" for index in range(10_000)))
                if batch == 20:
                    loaded.fix_size(2, wait=False)
        wait_until(lambda: loaded.get_status().units == 2)
    assert loaded.query_value("SELECT count(*) FROM item") == ROW_COUNT + 400_000


def test_shrink_under_old_snapshot(loaded):
    with loaded.monitor_cap(), loaded.connect() as reader, reader.transaction():
        assert reader.execute("SELECT amount FROM item WHERE id = 1").fetchone()[0] == 0
        for _ in range(3):
            loaded.connection.execute("UPDATE item SET amount = amount + 1")
        # TUSKER_SNAPSHOT_SECONDS=3600 ages the snapshot for an hour, under about 500 commits a second.
        deadline = time.monotonic() + float(os.environ.get("TUSKER_SNAPSHOT_SECONDS", 0))
        update_count = 0
        while time.monotonic() < deadline:
            update_count += loaded.connection.execute(
                "UPDATE item SET amount = amount + 1 WHERE id = %s", [update_count % 5000 + 1]).rowcount
            time.sleep(0.001)
        loaded.fix_size(2)
        assert reader.execute("SELECT sum(amount) FROM item").fetchone()[0] == 0
    assert loaded.query_value("SELECT sum(amount) FROM item") == 3 * ROW_COUNT + update_count


def test_shrink_while_sessions_wait_for_one_lock(loaded):
    session_count = int(os.environ.get("TUSKER_WAITER_COUNT", 900))
    with contextlib.ExitStack() as stack:
        # These come first, because psycopg waits with select(), which takes only low descriptors.
        stack.enter_context(loaded.monitor_cap())
        holder = stack.enter_context(loaded.connect())
        waiters = [stack.enter_context(loaded.connect()).pgconn for _ in range(session_count)]
        with holder.transaction():
            holder.execute("UPDATE item SET amount = 1 WHERE id = 1")
            for waiter in waiters:
                waiter.send_query(b"UPDATE item SET amount = amount + 1 WHERE id = 1")
            count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
            wait_until(lambda: loaded.query_value(count_waiters) == session_count)
            status = loaded.request_shrink()
            assert status.units == 2 or re.search("sessions|stacks", status.resize_reason)
        for waiter in waiters:
            assert waiter.get_result().command_tuples == 1
            assert waiter.get_result() is None
        wait_until(lambda: loaded.get_status().units == 2)
    assert loaded.query_value("SELECT amount FROM item WHERE id = 1") == session_count + 1


def test_shrink_while_client_does_not_read(loaded):
    with loaded.monitor_cap(), loaded.connect() as client:
        client.pgconn.send_query(b"SELECT * FROM item ORDER BY padding")
        assert select.select([client.fileno()], [], [], 60)[0]
        status = loaded.request_shrink()
        assert status.units == 2 or "operators" in status.resize_reason
        assert client.pgconn.get_result().ntuples == ROW_COUNT
        assert client.pgconn.get_result() is None
        wait_until(lambda: loaded.get_status().units == 2)


def test_shrink_waits_for_stalled_quorum(start_cluster):
    cluster = start_cluster()
    database = Database(cluster, "stalled", cluster.create_database("stalled"))
    database.load_rows()
    paused_nodes = ["storage-1", "storage-3", "storage-5"]
    with database.monitor_cap(), database.connect() as writer, ThreadPoolExecutor(1) as executor:
        try:
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGSTOP)
            update = executor.submit(writer.execute, "UPDATE item SET amount = 1 WHERE id % 50 = 0")
            wait_until(lambda: database.query_value(
                "SELECT used_bytes FROM tusker_memory WHERE consumer = 'log'") > 500_000, 5)
            database.fix_size(2, wait=False)
            wait_until(lambda: "quorum" in database.get_status().resize_reason, 3)
            assert database.get_status().resize_state == "delayed"
        finally:
            for node in paused_nodes:
                cluster.signal_node(node, signal.SIGCONT)
        assert update.result().rowcount == ROW_COUNT // 50
        wait_until(lambda: database.get_status().units == 2)


def test_random_sizes_under_transfers(loaded):
    deadline = time.monotonic() + float(os.environ.get("TUSKER_RESIZE_SECONDS", 8))

    def run_transfers(seed):
        generator = random.Random(seed)
        with loaded.connect() as connection:
            while time.monotonic() < deadline:
                # Disjoint rows for each client, so that no error is legitimate.
                ids = [1 + seed + 8 * generator.randrange(ROW_COUNT // 8) for _ in range(2)]
                with connection.transaction():
                    connection.execute("UPDATE item SET amount = amount - 5 WHERE id = %s", ids[:1])
                    connection.execute("UPDATE item SET amount = amount + 5 WHERE id = %s", ids[1:])

    def check_sums():
        with loaded.connect() as connection:
            while time.monotonic() < deadline:
                totals = connection.execute("SELECT sum(amount), count(*) FROM item").fetchone()
                assert totals == (0, ROW_COUNT)

    generator = random.Random(0)
    with loaded.monitor_cap(), ThreadPoolExecutor(9) as executor:
        clients = [executor.submit(run_transfers, seed) for seed in range(8)] + [executor.submit(check_sums)]
        while time.monotonic() < deadline:
            loaded.fix_size(generator.choice([1, 2, 3, 5, 8, 16, 64]), wait=False)
            time.sleep(0.3)
        for client in clients:
            client.result()


def test_large_statement_grows_the_database(empty):
    values = ",".join(f"({number}, 'row {number}')" for number in range(100_000))
    with empty.monitor_cap():
        assert empty.query_value(f"SELECT count(*) FROM (VALUES {values}) list") == 100_000
    assert empty.query_value("SELECT count(*) FROM tusker_resize_history WHERE reason LIKE 'memory%'") > 0


def test_prewarm_function(loaded):
    loaded.fix_size(1)
    loaded.fix_size(32)
    assert loaded.query_value("SELECT tusker_prewarm('item')") > 14_000
    miss_count = loaded.get_status().page_misses
    assert loaded.query_value("SELECT count(*) FROM item") == ROW_COUNT
    assert loaded.get_status().page_misses - miss_count < 20
    with pytest.raises(psycopg.errors.WrongObjectType):
        loaded.query_value("SELECT tusker_prewarm('tusker_status')")


def test_schedule_prewarms_named_rows(loaded, tmp_path):
    loaded.fix_size(1)
    loaded.cluster.resize_database(loaded.name, 1, 64)
    prewarm_file = tmp_path / "prewarm.sql"
    prewarm_file.write_text("SELECT count(*) FROM item WHERE id <= 400000;\n")
    loaded.cluster.run("db", "schedule", loaded.name, "--at", "now", "--units", 16, "--for", "5m",
                       "--prewarm-file", prewarm_file)
    wait_until(lambda: loaded.get_status().buffer_pool_bytes > 75 * MIB)
    assert (loaded.get_status().units, loaded.get_status().min_units) == (16, 16)


def test_schedule_survives_a_restart_of_the_cluster_and_can_be_cancelled(start_cluster):
    cluster = start_cluster()
    cluster.create_database("scheduled")
    # It takes effect 15 s before its start.
    start_time = datetime.now(timezone.utc) + timedelta(seconds=20)
    schedule = cluster.run_json("db", "schedule", "scheduled", "--at", start_time.isoformat(), "--units", 12,
                                "--for", "1h")
    cluster.run("down")
    cluster.run("up")
    [listed] = cluster.run_json("db", "schedules", "scheduled")["schedules"]
    assert (listed["id"], listed["start_time"]) == (schedule["id"], schedule["start_time"])
    wait_until(lambda: cluster.get_database_status("scheduled").get("units") == 12)
    assert "schedule" in cluster.run("db", "history", "scheduled").stdout
    assert re.search(r"scheduled +12 +stable", cluster.run("top").stdout)
    cluster.run("db", "unschedule", "scheduled", schedule["id"])
    cluster.run("db", "resize", "scheduled", "--hold-seconds", 0)
    wait_until(lambda: cluster.get_database_status("scheduled")["units"] < 12)


def test_hot_pages_are_reloaded_after_a_crash(loaded):
    loaded.fix_size(1)
    loaded.fix_size(16)
    deadline = time.monotonic() + 13  # The list is saved every 10 s.
    while time.monotonic() < deadline:
        loaded.query_value("SELECT count(*) FROM generate_series(1, 300000, 20) n "
                           "WHERE (SELECT amount FROM item WHERE id = n) = 0")
    loaded.restart_compute()
    wait_until(lambda: loaded.get_status().buffer_pool_bytes > 55 * MIB)


def test_history_and_counters_survive_a_crash(loaded):
    status = loaded.get_status()
    loaded.fix_size(3)
    history = loaded.connection.execute("SELECT * FROM tusker_resize_history").fetchall()
    loaded.connection.execute("UPDATE item SET amount = 1 WHERE id = 1")  # Its commit flushes the log.
    loaded.restart_compute()
    wait_until(lambda: loaded.connection.execute("SELECT * FROM tusker_resize_history").fetchall() == history)
    assert len(loaded.cluster.run_json("db", "history", loaded.name)["history"]) == len(history)
    assert loaded.get_status().unit_seconds >= status.unit_seconds > 0
    assert loaded.get_status().page_hits >= status.page_hits > 0


def test_wait_for_memory_obeys_cancel_and_statement_timeout(empty):
    empty.fix_size(2)
    values = ",".join(f"({number})" for number in range(100_000))
    query = f"SELECT count(*) FROM (VALUES {values}) list"
    with empty.connect() as holder, empty.connect() as waiter, ThreadPoolExecutor(1) as executor:
        for index in range(17):
            holder.pgconn.prepare(b"large_%d" % index, b"SELECT %d -- %s" % (index, b"x" * MIB))
        work = executor.submit(waiter.execute, query)
        time.sleep(1)
        assert not work.done()
        waiter.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            work.result()
        waiter.execute("SET statement_timeout = 500")
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            waiter.execute(query)
        holder.close()
        waiter.execute("RESET statement_timeout")
        assert waiter.execute(query).fetchone()[0] == 100_000


def test_miss_ratio_curve_shows_the_working_set(loaded):
    for _ in range(10):
        loaded.query_value("SELECT count(*) FROM generate_series(1, 30000) n "
                           "WHERE (SELECT amount FROM item WHERE id = n * 7919 % 400000) = 0")
    ratios = dict(loaded.connection.execute("SELECT units, miss_ratio FROM tusker_miss_ratio_curve"))
    assert ratios[2] > 2 * ratios[8] and ratios[8] == pytest.approx(ratios[64], abs=0.02)


def test_idle_compute_does_not_wake(empty):
    def count_wake_ups():
        return sum(int(line.split()[1]) for path in Path(f"/proc/{pid}/task").glob("*/status")
                   for line in path.read_text().splitlines() if line.startswith("voluntary_ctxt_switches"))

    def is_quiet_for_three_seconds():
        count = count_wake_ups()
        time.sleep(3)
        return count_wake_ups() == count

    pid = empty.get_pid()
    assert empty.get_status().units == 1
    wait_until(is_quiet_for_three_seconds)


def test_idle_database_shrinks_after_its_minimum_is_lowered(start_cluster):
    cluster = start_cluster()
    cluster.create_database("idle", 12, 64)
    cluster.run("db", "resize", "idle", "--hold-seconds", 0)
    time.sleep(12)  # The size controller stops its timer once it has released the idle memory.
    cluster.run("db", "resize", "idle", "--min-units", 1)
    wait_until(lambda: cluster.get_database_status("idle")["units"] < 12)
