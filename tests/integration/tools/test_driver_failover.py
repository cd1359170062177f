"""Drivers keep their pooled connections and prepared statements through the promotion of a standby."""

import asyncio
import contextlib
import subprocess

import asyncpg
import psycopg
import psycopg2.pool
import pytest

from integration.tools.test_drivers import JDBC_ARCHIVE, PROGRAM_DIRECTORY
from support.cluster import wait_until

# Each driver commits one row, loses a second one in the failover, and then commits a third.
INSERT = "INSERT INTO visits VALUES (%s)"


@contextlib.contextmanager
def run_psycopg(url):
    with psycopg.connect(url, prepare_threshold=0) as connection:
        connection.execute(INSERT, ["psycopg"])
        connection.commit()
        connection.execute(INSERT, ["psycopg"])
        yield
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.commit()
        connection.execute(INSERT, ["psycopg"])


@contextlib.contextmanager
def run_psycopg2(url):
    pool = psycopg2.pool.SimpleConnectionPool(1, 1, url)
    connection = pool.getconn()
    with connection:
        connection.cursor().execute("PREPARE visit AS INSERT INTO visits VALUES ('psycopg2'); EXECUTE visit")
    connection.cursor().execute("EXECUTE visit")
    yield
    pool.putconn(connection)
    with pool.getconn() as reused:
        reused.cursor().execute("EXECUTE visit")
    pool.closeall()


@contextlib.contextmanager
def run_asyncpg(url):
    insert = INSERT % "$1"
    with contextlib.closing(asyncio.new_event_loop()) as loop:
        run = loop.run_until_complete
        pool = run(asyncpg.create_pool(url, min_size=1, max_size=1, loop=loop))
        run(pool.execute(insert, "asyncpg"))
        connection = run(pool.acquire())
        process_id = connection.get_server_pid()
        transaction = connection.transaction()
        run(transaction.start())
        run(connection.execute(insert, "asyncpg"))
        yield
        with pytest.raises(asyncpg.SerializationError):
            run(connection.execute(insert, "asyncpg"))
        run(transaction.rollback())
        run(pool.release(connection))
        run(pool.execute(insert, "asyncpg"))
        assert run(pool.fetchval("SELECT pg_backend_pid()")) == process_id
        run(pool.close())


@contextlib.contextmanager
def run_jdbc(url):
    command = ["java", "-classpath", JDBC_ARCHIVE, PROGRAM_DIRECTORY / "JdbcFailover.java", url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "in a transaction\n"
        yield
    assert process.returncode == 0


def test_drivers_continue_on_a_standby(start_cluster):
    cluster = start_cluster("--compute-hosts", "2")
    url = cluster.run("db", "create", "shop", "--min-replicas=1").stdout.strip()
    drivers = {"asyncpg": run_asyncpg, "jdbc": run_jdbc, "psycopg": run_psycopg, "psycopg2": run_psycopg2}
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE visits (driver text)")
        with contextlib.ExitStack() as stack:
            for run_driver in drivers.values():
                stack.enter_context(run_driver(url))
            wait_until(lambda: any(standby["state"] == "ready"
                                   for standby in cluster.get_database_status("shop")["replicas"]))
            killed_pid = cluster.signal_compute("shop")
            wait_until(lambda: cluster.get_database_status("shop")["pid"] not in (None, killed_pid))
        row_counts = connection.execute("SELECT driver, count(*) FROM visits GROUP BY 1").fetchall()
        assert dict(row_counts) == dict.fromkeys(drivers, 2)
