"""What the agent of a compute host grants, and what it meters."""

import contextlib
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from control_plane_support import signal_all

from support.cluster import wait_until

MIB = 1 << 20
LOAD_SQL = "CREATE TABLE t AS SELECT id, repeat('x', 1000) AS text FROM generate_series(1, 20000) AS id"
# Parsing it needs more than the memory grant of an idle database.
LARGE_QUERY = f"SELECT count(*) FROM (VALUES {', '.join(f'({index})' for index in range(20000))}) AS v"


def read_metric(cluster, name, host="agent-1"):
    text = urllib.request.urlopen(f"http://{cluster.get_node(host)['metrics_address']}/metrics").read()
    return next(float(line.split()[1]) for line in text.decode().splitlines() if line.startswith(f"{name} "))


def read_granted_mib(cluster, database_name):
    return read_metric(cluster, f'tusker_compute_granted_memory_bytes{{database="{database_name}"}}') / MIB


def query_value(url, sql):
    with psycopg.connect(url, autocommit=True) as connection:
        return connection.execute(sql).fetchone()[0]


def add_schedule(cluster, name, units, start="+1s"):
    return cluster.run_json("db", "schedule", name, "--at", start, "--units", units, "--for", "1h")["id"]


def test_idle_database_holds_only_what_it_uses(cluster, database_name, connection):
    cluster.resize_database(database_name, 1, 1)
    assert connection.execute(LARGE_QUERY).fetchone() == (20000,)
    wait_until(lambda: read_granted_mib(cluster, database_name) < 26)
    assert connection.execute(LARGE_QUERY).fetchone() == (20000,)


def test_statement_waits_for_memory_that_a_schedule_holds(start_cluster):
    # A size of 8 units has a cap of 176 MiB, and a compute starts with 6 MiB.
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--budget-memory-mib=182")
    cluster.create_database("a")
    url = cluster.create_database("b")
    refusal = cluster.run("db", "schedule", "a", "--at", "+1h", "--units", 9, "--for", "1h", check=False)
    assert "202 MiB" in refusal.stderr and "budget is 182 MiB" in refusal.stderr
    schedule_id = add_schedule(cluster, "a", 8, start="+100s")
    wait_until(lambda: read_metric(cluster, "tusker_host_committed_memory_bytes") >= 182 * MIB)
    with ThreadPoolExecutor() as executor:
        answer = executor.submit(query_value, url, LARGE_QUERY)
        try:
            wait_until(lambda: "no free memory" in cluster.get_database_status("b")["resize_reason"])
            assert cluster.get_database_status("b")["resize_state"] == "delayed"
            assert not answer.done()
        finally:
            cluster.run("db", "unschedule", "a", schedule_id)
        assert answer.result() == 20000


def test_idle_neighbor_drops_its_cache_for_a_short_host(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--budget-memory-mib=190")
    url = cluster.create_database("cached", 1, 1)
    cluster.create_database("scheduled")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(LOAD_SQL)
        assert read_granted_mib(cluster, "cached") > 20
        add_schedule(cluster, "scheduled", 8)
        wait_until(lambda: cluster.get_database_status("scheduled")["units"] == 8)
        assert read_granted_mib(cluster, "cached") <= 14
        assert connection.execute("SELECT sum(length(text)) FROM t").fetchone() == (20_000_000,)


def test_short_host_takes_only_the_units_that_it_lacks(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "20")
    url = cluster.create_database("paused", 16, 16)
    cluster.create_database("growing")
    cluster.run("db", "resize", "paused", "--min-units", 1, "--hold-seconds", 300)
    wait_until(lambda: query_value(url, "SELECT min_units FROM tusker_status") == 1)
    for units in (8, 10):
        cluster.resize_database("growing", units, units)
    # The first unit of each database is not part of the budget.
    assert query_value(url, "SELECT units FROM tusker_status") == 12


def test_compute_uses_its_cap_while_the_agent_is_down(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("a", 1, 1), autocommit=True) as connection:
        cluster.signal_node("agent-1")
        assert connection.execute(LARGE_QUERY).fetchone() == (20000,)
    cluster.run("up")


def test_long_statements_of_small_databases_queue_for_cpu(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "1")  # It has 32 CPU slots.
    with ThreadPoolExecutor(40) as executor, contextlib.ExitStack() as stack:
        urls = executor.map(lambda index: cluster.create_database(f"d{index}", 1, 1), range(40))
        connections = [stack.enter_context(psycopg.connect(url, autocommit=True)) for url in urls]

        def run_until_cancelled(connection):
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("SELECT count(*) FROM generate_series(1, 100000000000)")

        def find_delayed_database():
            databases = (cluster.get_database_status(f"d{index}") for index in range(40))
            return next((each["name"] for each in databases if "no free CPU" in each["resize_reason"]), None)

        statements = [executor.submit(run_until_cancelled, connection) for connection in connections]
        try:
            name = wait_until(find_delayed_database)
            assert query_value(cluster.run("db", "url", name).stdout.strip(), "SELECT 1") == 1
        finally:
            for connection, statement in zip(connections, statements):
                wait_until(lambda: connection.cancel() or statement.done())
        for statement in statements:
            statement.result()


def test_statement_that_queues_for_cpu_does_not_advance_but_times_out(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "1")
    with ThreadPoolExecutor(40) as executor, contextlib.ExitStack() as stack:
        urls = list(executor.map(lambda index: cluster.create_database(f"d{index}", 1, 1), range(40)))
        workers, observers = (
            [stack.enter_context(psycopg.connect(url, autocommit=True)) for url in urls] for _ in range(2)
        )

        def run_until_timeout(connection):
            connection.execute("CREATE SEQUENCE progress; SET statement_timeout = '12s'")
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("SELECT count(nextval('progress')) FROM generate_series(1, 100000000000)")

        def is_queued(observer):
            return "no free CPU" in observer.execute("SELECT resize_reason FROM tusker_status").fetchone()[0]

        statements = [executor.submit(run_until_timeout, connection) for connection in workers]
        agent = cluster.get_node("agent-1")
        wait_until(lambda: read_metric(cluster, "tusker_host_queued_cpu_requests") == 8)
        with contextlib.ExitStack() as resumption:
            resumption.callback(signal_all, [agent["pid"]], signal.SIGCONT)
            signal_all([agent["pid"]], signal.SIGSTOP)  # So that the queue stays as it is.
            observer = wait_until(lambda: next(filter(is_queued, observers), None))
            first_value = observer.execute("SELECT nextval('progress')").fetchone()[0]
            time.sleep(2.5)
            assert observer.execute("SELECT nextval('progress')").fetchone()[0] == first_value + 1
            for statement in statements:
                statement.result(timeout=20)


def test_idle_neighbor_moves_when_the_host_is_short(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "8")
    idle_url = cluster.create_database("idle", 9, 9)
    busy_url = cluster.create_database("busy")
    host = cluster.get_database_status("idle")["host"]
    cluster.run("db", "move", "busy", "--host", host)
    with (
        psycopg.connect(idle_url, autocommit=True) as idle,
        psycopg.connect(busy_url, autocommit=True) as busy,
    ):
        idle.execute("SET application_name = 'kept'")

        def grow_under_load():
            busy.execute("SELECT count(*) FROM generate_series(1, 3000000)")
            return busy.execute("SELECT units FROM tusker_status").fetchone()[0] > 1

        idle_pid = cluster.get_database_status("idle")["pid"]
        wait_until(grow_under_load, 60)
        assert not Path(f"/proc/{idle_pid}/exe").exists()
        assert cluster.get_database_status("busy")["host"] == host
        # The agent frees the units when it commits the move, before its reply tells the controller.
        wait_until(lambda: cluster.get_database_status("idle")["host"] != host)
        assert idle.execute("SHOW application_name").fetchone() == ("kept",)


def test_usage_survives_restarts_and_an_outage(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")
    start_time = time.monotonic()
    url = cluster.create_database("a", 8, 8)

    def read_counter():
        return query_value(url, "SELECT unit_seconds FROM tusker_status")

    def wait_until_billed(unit_seconds):
        def read_billed():
            result = cluster.run("usage", "a", check=False)
            return result.returncode == 0 and cluster.run_json("usage", "a")["usage"]

        wait_until(lambda: sum(row["unit_seconds"] for row in read_billed() or []) >= unit_seconds)

    # The open session keeps the gateway's link, which it could not locate without the agent.
    with psycopg.connect(url):
        cluster.run("node", "stop", "controller-1")
        cluster.signal_node("agent-1")
        wait_until(lambda: read_counter() > 40)
        first_unit_seconds = read_counter()
    cluster.run("up")
    wait_until_billed(first_unit_seconds)
    first_unit_seconds = read_counter()
    old_pid = cluster.signal_compute("a")
    wait_until(lambda: cluster.get_database_status("a")["pid"] not in (old_pid, None))
    wait_until_billed(first_unit_seconds + read_counter())
    billed_unit_seconds = sum(row["unit_seconds"] for row in cluster.run_json("usage", "a")["usage"])
    assert billed_unit_seconds <= 8 * (time.monotonic() - start_time)


@pytest.mark.timing
@pytest.mark.heavy
def test_ten_onsales_share_a_host_that_is_too_small(start_cluster):
    cluster = start_cluster("--gateways", "2", "--host-units", "8")
    report = cluster.run_json("bench", "fleet", "--variant", "contention")
    assert len(report["checks"]) == 6 and all(check["passed"] for check in report["checks"])


def test_migration_of_every_database_waits_for_memory(start_cluster):
    cluster = start_cluster("--gateways", "2", "--node-flag", "agent:--budget-memory-mib=1000")
    report = cluster.run_json("bench", "fleet", "--variant", "migration", "--time-scale", "0.2")
    assert len(report["checks"]) == 3 and all(check["passed"] for check in report["checks"])
    assert report["figures"]["delayed_requests"] > 0
