"""A move whose sessions would not fit on the next compute keeps them."""

import itertools
import subprocess
import threading

import psycopg
import pytest
from control_plane_support import get_other_host, make_api_caller, move_database
from fault_support import LINK_PAUSE_RECORD, FaultShim, proxy_compute_links

from support.cluster import wait_until


def prepare_statements(session, count=45):
    for index in range(count):
        session.pgconn.prepare(b"s%d" % index, b"SELECT %d -- %s" % (index, b"x" * (1 << 20)))


def try_move(cluster):
    return cluster.run("db", "move", "a", "--host", get_other_host(cluster, "a"), check=False)


@pytest.fixture
def small_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "6")


def create_neighbors(cluster):
    urls = [cluster.create_database(name) for name in "ab"]
    cluster.run("db", "move", "b", "--host", get_other_host(cluster, "a"))
    return urls


def test_a_move_counts_the_sessions_of_the_destinations_databases(small_hosts):
    urls = create_neighbors(small_hosts)
    with psycopg.connect(urls[0], autocommit=True) as session, psycopg.connect(urls[1]) as neighbor:
        prepare_statements(session)
        prepare_statements(neighbor)
        result = try_move(small_hosts)
        assert result.returncode == 1 and "the host's other databases leave" in result.stderr
        neighbor.close()
        wait_until(lambda: try_move(small_hosts).returncode == 0)
        assert session.pgconn.exec_prepared(b"s44", []).get_value(0, 0) == b"44"


def test_sessions_return_from_a_destination_that_has_filled_up(small_hosts, tmp_path):
    url, _ = create_neighbors(small_hosts)
    host = small_hosts.get_database_status("a")["host"]
    with proxy_compute_links(small_hosts, "a", FaultShim(tmp_path)) as proxy:
        with psycopg.connect(url, autocommit=True) as session:
            prepare_statements(session)

            def reserve_destination(data):
                if LINK_PAUSE_RECORD in data:
                    proxy.on_reply = None
                    small_hosts.resize_database("b", 6, 6, wait=False)

            proxy.on_reply = reserve_destination
            assert try_move(small_hosts).returncode == 1
            assert session.pgconn.exec_prepared(b"s44", []).get_value(0, 0) == b"44"
            assert small_hosts.get_database_status("a")["host"] == host
            assert small_hosts.get_database_status("b")["host"] != host


def test_a_move_is_refused_while_advisory_locks_nearly_fill_the_cap(small_hosts):
    with psycopg.connect(small_hosts.create_database("a", max_units=1), autocommit=True) as session:
        # What the state leaves of the cap.
        query = "SELECT memory_cap_bytes - memory_used_bytes + buffer_pool_bytes FROM tusker_status"
        for first_key in itertools.count(step=2000):
            keys = f"generate_series({first_key}, {first_key + 1999})"
            session.execute(f"SELECT count(pg_advisory_lock(key)) FROM {keys} key")
            if session.execute(query).fetchone()[0] < 7 << 20:
                break
        for _ in range(2):
            result = try_move(small_hosts)
            assert result.returncode == 1 and "raise max_units" in result.stderr
        small_hosts.resize_database("a", 1, 6)
        move_database(small_hosts, "a")
        assert session.execute("SELECT pg_advisory_unlock(0)").fetchone() == (True,)


def test_a_lock_with_many_holds_moves_as_one_entry(small_hosts):
    with psycopg.connect(small_hosts.create_database("a", 4, 4), autocommit=True) as session:
        session.execute("SELECT count(pg_try_advisory_lock(1)) FROM generate_series(1, 4000000)")
        for function in ("pg_advisory_lock", "pg_advisory_lock_shared"):
            session.execute(f"SELECT {function}(2, 2) FROM generate_series(1, 3)")
        small_hosts.resize_database("a", 1, 1)
        move_database(small_hosts, "a")
        query = "SELECT count(*) FILTER (WHERE pg_advisory_unlock_shared(2, 2)) FROM generate_series(1, 5)"
        assert session.execute(query).fetchone() == (3,)
        assert session.execute("SELECT pg_advisory_unlock(1) AND pg_advisory_unlock(1)").fetchone()[0]


def test_a_drain_is_called_off_if_its_only_destination_has_filled_up(small_hosts, tmp_path):
    url, _ = create_neighbors(small_hosts)
    host = small_hosts.get_database_status("a")["host"]
    with proxy_compute_links(small_hosts, "a", FaultShim(tmp_path)) as proxy:
        with psycopg.connect(url, autocommit=True) as session:
            prepare_statements(session)
            is_reserved, call_api = threading.Event(), make_api_caller(small_hosts)

            def reserve_destination(data):
                if LINK_PAUSE_RECORD in data:
                    proxy.on_reply = None
                    call_api("PATCH", "/v1/databases/b", {"min_units": 6, "max_units": 6})
                    is_reserved.set()

            proxy.on_reply = reserve_destination
            with subprocess.Popen(small_hosts.make_command("node", "drain", host)) as drain:
                try:
                    assert is_reserved.wait(60)
                    session.pgconn.send_query_prepared(b"s44", [])
                    wait_until(lambda: session.pgconn.consume_input() or not session.pgconn.is_busy())
                    assert session.pgconn.get_result().get_value(0, 0) == b"44"
                    assert session.pgconn.get_result() is None
                    assert small_hosts.get_database_status("a")["host"] == host and drain.poll() is None
                finally:
                    drain.kill()
