"""Open bugs in the state that a session takes along in a move."""

import contextlib

import psycopg
import pytest
from control_plane_support import get_other_host


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


# Not strict, because the number of locks that are taken before the timeout depends on the machine's speed.
@pytest.mark.xfail(reason="loading a session takes more memory than its locks do")
def test_session_whose_advisory_locks_nearly_fill_the_cap_stays_open(two_hosts):
    with psycopg.connect(two_hosts.create_database("a", max_units=1), autocommit=True) as connection:
        connection.execute("SET statement_timeout = '3s'")
        with contextlib.suppress(psycopg.errors.QueryCanceled, psycopg.errors.OutOfMemory):
            for first_key in range(0, 400_000, 2000):
                keys = f"generate_series({first_key}, {first_key + 1999})"
                connection.execute(f"SELECT count(pg_advisory_lock(key)) FROM {keys} key")
        two_hosts.run("db", "move", "a", "--host", get_other_host(two_hosts, "a"), timeout=30)
        assert connection.execute("SELECT pg_advisory_unlock(0)").fetchone() == (True,)
