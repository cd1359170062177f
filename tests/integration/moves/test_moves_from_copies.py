"""A move saves only the sessions whose gateway lacks some of their state. The others resume from its copy."""

import contextlib
import re

import psycopg
import pytest
from control_plane_support import create_with_row, move_database
from fault_support import FaultShim, proxy_compute_links
from test_handover import TOKEN_PREFIX, get_value, start_move
from wire_client import SYNC, WireClient, make_bind, make_execute, make_extended_query

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


@pytest.fixture
def connect():
    with contextlib.ExitStack() as stack:
        yield lambda url: stack.enter_context(psycopg.connect(url, autocommit=True, sslmode="disable"))


def count_moved_sessions(cluster, name):
    """Returns how many sessions the last move has saved whole, and how many it has left to their gateways."""
    pattern = r"loaded (\d+) sessions of the previous compute, and awaits (\d+)"
    counts = wait_until(lambda: re.findall(pattern, cluster.run("db", "logs", name).stdout))[-1]
    return tuple(map(int, counts))


def test_idle_sessions_move_as_copies(two_hosts, connect):
    url = two_hosts.create_database("a")
    sessions = [connect(url) for _ in range(20)]
    sessions[0].execute("CREATE SEQUENCE s")
    query = """SELECT current_setting('app.id'), currval('s'), pid, backend_start
               FROM pg_stat_activity WHERE pid = pg_backend_pid()"""
    for index, session in enumerate(sessions):
        session.execute(f"SET app.id = {index}; SELECT nextval('s'); PREPARE describe_session AS {query}")
    expected = [session.execute("EXECUTE describe_session").fetchone() for session in sessions]
    for _ in range(2):
        move_database(two_hosts, "a")
        assert count_moved_sessions(two_hosts, "a") == (0, 20)
        assert [session.execute("EXECUTE describe_session").fetchone() for session in sessions] == expected


def test_state_that_a_resumption_would_lose_moves_whole(two_hosts, connect):
    url = two_hosts.create_database("a")
    owner = connect(url)
    owner.execute("CREATE USER app PASSWORD 'secret'")
    without_login = connect("postgresql://app:secret@" + url.split("@")[1])
    owner.execute("ALTER ROLE app NOLOGIN")
    statements = ["SELECT pg_advisory_lock(1)", "LISTEN jobs", "CREATE TEMP TABLE own ()",
                  "DECLARE held CURSOR WITH HOLD FOR SELECT 1", f"PREPARE large AS SELECT '{'x' * 100_000}'"]
    sessions = [connect(url) for _ in statements]
    for session, statement in zip(sessions, statements):
        session.execute(statement)
    move_database(two_hosts, "a")
    assert count_moved_sessions(two_hosts, "a") == (len(statements) + 1, 1)
    assert get_value(without_login, "SELECT current_user") == "app"


@pytest.mark.parametrize("comment_bytes, expected_counts", [(0, (0, 1)), (8000, (1, 0))])
def test_the_unnamed_statement_survives(two_hosts, comment_bytes, expected_counts):
    with contextlib.closing(WireClient(two_hosts.create_database("a"))) as client:
        for value in (7, 8):
            client.exchange(make_extended_query(f"SELECT {value} -- {'x' * comment_bytes}") + SYNC)
            move_database(two_hosts, "a")
            assert count_moved_sessions(two_hosts, "a") == expected_counts
            reply = client.exchange(make_bind("", "") + make_execute("") + SYNC)
            assert reply == f"2 D({value}) C(SELECT 1) Z(I)"


def test_a_copied_session_continues_after_a_move_is_called_off(two_hosts, connect, tmp_path):
    url = create_with_row(two_hosts, "a")
    with proxy_compute_links(two_hosts, "a", FaultShim(tmp_path)) as proxy:
        session = connect(url)
        session.execute("SET app.id = 5")
        proxy.on_reply = lambda data: TOKEN_PREFIX in data and proxy.is_open.clear()
        with start_move(two_hosts, "a") as move:
            try:
                assert "a gateway with sessions does not answer" in move.stderr.readline()
                move.kill()
            finally:
                proxy.on_reply = None
                proxy.is_open.set()
        assert get_value(session, "SHOW app.id") == "5"


def test_a_copied_session_holds_its_former_database_name(two_hosts, connect):
    session = connect(two_hosts.create_database("a"))
    two_hosts.run("db", "rename", "a", "b")
    assert count_moved_sessions(two_hosts, "b") == (0, 1)
    assert two_hosts.run("db", "create", "a", check=False).returncode == 1
    assert get_value(session, "SELECT current_database()") == "b"
    session.close()
    wait_until(lambda: two_hosts.run("db", "create", "a", check=False).returncode == 0)
