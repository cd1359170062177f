"""A driver's commit() returns normally only if its transaction is saved, although it ignores the errors of
ROLLBACK TO and RELEASE."""

import contextlib
import os
import subprocess
from pathlib import Path

import psycopg

from integration.protocol.test_session_resumption import crash_compute
from integration.tools.test_drivers import JDBC_ARCHIVE, PROGRAM_DIRECTORY

SOURCE_DIRECTORY = Path(__file__).parent
INSTALL_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build" / "clients"


class CouponRejectedError(Exception):
    pass


@contextlib.contextmanager
def run_psycopg(url, outcomes):
    with contextlib.closing(psycopg.connect(url)) as connection:
        connection.execute("INSERT INTO purchase VALUES ('psycopg')")
        with contextlib.suppress(CouponRejectedError), connection.transaction():
            yield
            raise CouponRejectedError
        try:
            connection.commit()
            outcomes["psycopg"] = "committed"
        except psycopg.Error as error:
            outcomes["psycopg"] = error.sqlstate


@contextlib.contextmanager
def run_program(name, command, outcomes):
    environment = {**os.environ, "NODE_PATH": str(INSTALL_DIRECTORY / "node" / "node_modules"),
                   "PATH": f"{INSTALL_DIRECTORY}/conda/bin:{os.environ['PATH']}"}
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                          env=environment) as process:
        assert process.stdout.readline() == "nested\n"
        yield
        outcomes[name] = process.communicate(timeout=60)[0].strip()


def abandon_nested_transactions(url, interrupt):
    """Returns each driver's outcome, and the drivers whose row is saved."""
    outcomes = {}
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS purchase; CREATE TABLE purchase (driver text)")
    java_command = ["java", "-classpath", JDBC_ARCHIVE, PROGRAM_DIRECTORY / "JdbcNested.java", url]
    with (run_program("jdbc", java_command, outcomes),
          run_program("sequelize", ["node", SOURCE_DIRECTORY / "sequelize_nested.js", url], outcomes),
          run_psycopg(url, outcomes)):
        interrupt()
    with psycopg.connect(url) as connection:
        return outcomes, {driver for driver, in connection.execute("TABLE purchase")}


def test_commit_raises_after_a_crash_in_a_nested_transaction(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    drivers = {"jdbc", "sequelize", "psycopg"}
    assert abandon_nested_transactions(url, lambda: None) == (dict.fromkeys(drivers, "committed"), drivers)
    outcomes, saved_drivers = abandon_nested_transactions(url, lambda: crash_compute(cluster, "shop"))
    assert (outcomes, saved_drivers) == (dict.fromkeys(drivers, "40001"), set())
