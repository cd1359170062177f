"""pgbench and sysbench, unmodified."""

import re
import subprocess

import psycopg
import psycopg.conninfo
import pytest

from support.clients import run_client


@pytest.fixture(scope="module")
def pgbench_url(module_database_url):
    run_client("pgbench", "--initialize", "--scale=1", "--foreign-keys", module_database_url)
    return module_database_url


def get_balance_drift(url):
    """TPC-B adds each delta to one teller and one branch, so their totals stay equal."""
    with psycopg.connect(url) as connection:
        return connection.execute(
            """
            SELECT (SELECT sum(tbalance) FROM pgbench_tellers) - (SELECT sum(bbalance) FROM pgbench_branches),
                   (SELECT sum(abalance) FROM pgbench_accounts)
                     - (SELECT coalesce(sum(delta), 0) FROM pgbench_history)
            """
        ).fetchone()


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
@pytest.mark.parametrize("script", ["tpcb-like", "simple-update", "select-only"])
def test_pgbench_has_no_failed_transaction(pgbench_url, script, protocol):
    output = run_client(
        "pgbench",
        "--no-vacuum",
        f"--builtin={script}",
        f"--protocol={protocol}",
        "--client=16",
        "--jobs=2",
        "--transactions=20",
        pgbench_url,
    )
    assert "number of transactions actually processed: 320/320" in output
    assert "number of failed transactions: 0 " in output
    assert get_balance_drift(pgbench_url) == (0, 0)


def test_pgbench_generates_data_on_the_server_and_vacuums(database_url):
    run_client("pgbench", "--initialize", "--init-steps=dtGvp", "--fillfactor=90", database_url)
    run_client("pgbench", "--initialize", database_url)
    assert "processed: 10/10" in run_client("pgbench", database_url)


def test_sysbench_read_write(database_url, connection):
    parameters = psycopg.conninfo.conninfo_to_dict(database_url)
    command = [
        "sysbench",
        "oltp_read_write",
        "--db-driver=pgsql",
        f"--pgsql-db={parameters['dbname']}",
        "--tables=2",
        "--table-size=10000",
        *(f"--pgsql-{key}={parameters[key]}" for key in ("host", "port", "user", "password")),
    ]

    def run_sysbench(*arguments):
        return subprocess.run(
            [*command, *arguments], capture_output=True, text=True, check=True, timeout=120
        ).stdout

    run_sysbench("prepare")
    output = run_sysbench("--threads=8", "--events=500", "--time=0", "--rand-seed=1", "run")
    assert re.search(r"transactions:\s+500 ", output)
    for table in ("sbtest1", "sbtest2"):
        counts = connection.execute(
            f"SELECT count(*), (SELECT count(*) FROM {table} WHERE k >= 0) FROM {table}"
        )
        assert counts.fetchone() == (10000, 10000)
    run_sysbench("cleanup")
