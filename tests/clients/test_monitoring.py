"""pg_stat_statements, and the views that postgres_exporter reads."""

import contextlib
import os
import subprocess
import urllib.request

import psycopg
import pytest

from support.cluster import wait_until
from support.ports import PortBlock


def test_statements_are_counted_without_their_constants(connection):
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
        connection.execute("TABLE pg_stat_statements")
    connection.execute("CREATE EXTENSION pg_stat_statements")
    connection.execute("SELECT 'secret' FROM generate_series(1, 2); select  'b' from generate_series(1,3);")
    for delay_seconds in (0, 0.05):
        connection.execute("SELECT 7, pg_sleep(%s)", [delay_seconds])
    query = """SELECT query, calls, rows FROM pg_stat_statements WHERE query LIKE 'SELECT $%' ORDER BY 1"""
    assert connection.execute(query).fetchall() == [
        ("SELECT $1 FROM generate_series($2, $3)", 2, 5),
        ("SELECT $2, pg_sleep($1)", 2, 2),
    ]
    [(total_ms, min_ms, max_ms, deviation_ms)] = connection.execute(
        """SELECT total_exec_time, min_exec_time, max_exec_time, stddev_exec_time
           FROM pg_stat_statements WHERE query LIKE '%pg_sleep%'"""
    )
    assert max_ms >= 50
    assert (total_ms, deviation_ms) == pytest.approx((min_ms + max_ms, (max_ms - min_ms) / 2), abs=0.01)
    connection.execute("SELECT pg_stat_statements_reset()")
    assert connection.execute(query).fetchall() == []


def test_other_roles_cannot_read_texts_or_reset(connection):
    connection.execute("CREATE EXTENSION pg_stat_statements")
    connection.execute("CREATE ROLE analyst; SET ROLE analyst")
    assert set(connection.execute("SELECT query FROM pg_stat_statements")) == {("<insufficient privilege>",)}
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT pg_stat_statements_reset()")


def test_slow_statement_outlasts_many_fast_ones(connection):
    connection.execute("CREATE EXTENSION pg_stat_statements")
    connection.execute("SELECT pg_sleep(0.2)")
    connection.execute(";".join(f"SELECT 1 AS name_{number}" for number in range(5000)))
    queries = [query for (query,) in connection.execute("SELECT query FROM pg_stat_statements")]
    assert len(queries) < 1000 and "SELECT pg_sleep($1)" in queries


def test_postgres_exporter(database_url, connection):
    connection.execute("CREATE TABLE seat AS SELECT generate_series(1, 10) AS id")
    assert connection.execute("SELECT relname, n_live_tup FROM pg_stat_user_tables").fetchall() == [
        ("seat", 10)
    ]
    with contextlib.ExitStack() as stack:
        ports = PortBlock()
        stack.callback(ports.release)
        address = f"127.0.0.1:{ports.first_port}"
        environment = {**os.environ, "DATA_SOURCE_NAME": f"{database_url}?sslmode=disable"}
        command = ["prometheus-postgres-exporter", f"--web.listen-address={address}"]
        stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).terminate)
        lines = []

        def fetch_metrics():
            with contextlib.suppress(OSError), urllib.request.urlopen(
                f"http://{address}/metrics"
            ) as response:
                lines.extend(response.read().decode().splitlines())
            return lines

        wait_until(fetch_metrics)
    metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert (metrics["pg_up"], metrics["pg_exporter_last_scrape_error"]) == ("1", "0")
    [commit_count] = [metrics[key] for key in metrics if key.startswith("pg_stat_database_xact_commit")]
    assert float(commit_count) >= 1
