"""The open bugs of resizing and memory, which the README lists."""

import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")


def connect(url):
    return psycopg.connect(url, autocommit=True)


@expect_known_issue("statements that cannot be undone deadlock on memory, although each fits alone")
def test_procedures_that_fit_alone_finish_together(start_cluster):
    url = start_cluster("--gateways", "1").create_database("shop", 1, 1)
    block = """DO $$ DECLARE first text; second text; BEGIN
                 INSERT INTO visit DEFAULT VALUES; COMMIT;
                 first := repeat(repeat('x', 1000), 13000 + (random() * 0)::int);
                 PERFORM pg_advisory_xact_lock_shared(0);
                 second := repeat(repeat('y', 1000), 13000 + (random() * 0)::int);
               END $$"""

    def run_block():
        with connect(url) as connection:
            connection.execute(block)

    with ThreadPoolExecutor() as executor:
        with connect(url) as holder:
            holder.execute("CREATE TABLE visit ()")
            holder.execute(block)
            holder.execute("SELECT pg_advisory_lock(0)")
            calls = [executor.submit(run_block) for _ in range(2)]
            wait_until(lambda: holder.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount == 2)
        errors = [call.exception() for call in calls if call.exception()]
    assert {error.sqlstate for error in errors} <= {"40P01", "53200"}
    check_known_issue(bool(errors), str(errors))


@expect_known_issue("no database grows while its agent is paused")
def test_statement_gets_memory_while_the_agent_is_paused(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with connect(cluster.create_database("shop")) as connection:
        connection.execute("SET statement_timeout = '15s'")
        cluster.signal_node("agent-1", signal.SIGSTOP)
        try:
            connection.execute("SELECT length(repeat(repeat('x', 1000), 200000 + (random() * 0)::int))")
        except psycopg.errors.QueryCanceled:
            check_known_issue(True, "the statement has waited for 15 s")
        finally:
            cluster.signal_node("agent-1", signal.SIGCONT)


@expect_known_issue("reads on a replica do not count toward the working set")
def test_replica_reads_grow_the_database(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with connect(cluster.create_database("shop")) as connection:
        connection.execute("CREATE TABLE seat (id int PRIMARY KEY, note text);"
                           "INSERT INTO seat SELECT id, repeat('x', 900) FROM generate_series(1, 100000) id")
    cluster.resize_database("shop", 1, 1)
    cluster.run("db", "restart", "shop")
    cluster.run("db", "resize", "shop", "--max-units", "64", "--min-replicas", "1")

    def get_status():
        return cluster.get_database_status("shop")

    wait_until(lambda: [replica["state"] for replica in get_status().get("replicas", [])] == ["ready"])
    with connect(cluster.run("db", "url", "shop", "--read-only").stdout.strip()) as reader:
        for index in range(30_000):
            reader.execute("SELECT length(note) FROM seat WHERE id = %s", [index * 7919 % 100_000 + 1])
    status = get_status()
    assert status["replicas"][0]["statement_count"] > 20_000
    check_known_issue(status["working_set_bytes"] < 32 << 20, f"working set: {status['working_set_bytes']}")
