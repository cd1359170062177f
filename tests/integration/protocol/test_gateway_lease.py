"""The lease of a gateway's link: a hung gateway loses its transactions, and nothing else."""

import contextlib
import os
import signal
import time

import psycopg
import pytest
from control_plane_support import is_stopped
from test_application_gateway import ApplicationGateway

from support.cluster import BIN_DIRECTORY, wait_until
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from wire_client import FLUSH, SYNC, WireClient, make_extended_query, make_message, make_query

CONTENDED_LEASE_SECONDS = 2
GATEWAY_RELEASES = [
    pytest.param(BIN_DIRECTORY, id="current"),
    pytest.param(PREVIOUS_DIRECTORY, id="previous", marks=needs_previous_release),
]


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_stopped(pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


class Shop:
    """A table of rows that are 0, a session on the cluster's gateway, and a gateway that a test may pause."""

    def __init__(self, stack, cluster, url, directory, bin_directory):
        self.stack, self.url = stack, url
        self.observer = self.connect_directly()
        self.observer.execute("CREATE TABLE seat (id int PRIMARY KEY, sold int)")
        self.observer.execute("INSERT INTO seat SELECT n, 0 FROM generate_series(1, 20) n")
        self.gateway = ApplicationGateway(cluster, directory / "urls")
        self.gateway.command[0] = bin_directory / "tusker-gateway"
        self.gateway_url = stack.enter_context(self.gateway.serve(url))

    def connect_directly(self):
        return self.stack.enter_context(contextlib.closing(psycopg.connect(self.url, autocommit=True)))

    def connect_through_gateway(self, sql):
        client = self.stack.enter_context(contextlib.closing(WireClient(self.gateway_url)))
        assert "E(" not in run_query(client, sql)
        return client

    def pause_gateway(self):
        return pause_process(self.gateway.process.pid)

    def count_sessions(self, condition):
        return self.observer.execute(f"SELECT count(*) FROM pg_stat_activity WHERE {condition}").fetchone()[0]

    def list_sold_ids(self):
        return [row[0] for row in self.observer.execute("SELECT id FROM seat WHERE sold > 0 ORDER BY id")]


@pytest.fixture
def shop(request, cluster, database_url, tmp_path):
    with contextlib.ExitStack() as stack:
        yield Shop(stack, cluster, database_url, tmp_path, getattr(request, "param", BIN_DIRECTORY))


def run_query(client, sql):
    return client.exchange(make_query(sql))


def make_sale(seat_id):
    return f"UPDATE seat SET sold = sold + 1 WHERE id = {seat_id}"


@pytest.mark.parametrize("shop", GATEWAY_RELEASES, indirect=True)
def test_hung_gateway_loses_its_transactions_and_keeps_its_sessions(shop):
    connect = shop.connect_through_gateway
    idle, begun = connect("SET app.tenant = 7"), connect("BEGIN")
    holder = connect(f"BEGIN; SET LOCAL application_name = 'lost'; {make_sale(1)}")
    committer = connect(f"BEGIN; {make_sale(2)}")
    nested = connect(f"BEGIN; {make_sale(3)}; SAVEPOINT s")
    assert "E(22012)" in run_query(nested, "SELECT 1 / 0")
    implicit = connect("SELECT")
    assert implicit.exchange(make_extended_query(make_sale(4)) + FLUSH, "C") == "1 2 C(UPDATE 1)"
    loader = connect(f"BEGIN; {make_sale(5)}")
    assert loader.exchange(make_query("COPY seat FROM STDIN"), "G") == "G"
    sleeper = connect(f"BEGIN; {make_sale(6)}")
    sleeper.send(make_query("SELECT pg_sleep(600)"))
    exporter = connect(f"BEGIN; {make_sale(7)}")
    exporter.send(make_query("SELECT repeat('x', 1000) FROM generate_series(1, 100000)"))
    advisory_holder = connect(f"SELECT pg_advisory_lock(1); COMMIT; BEGIN; {make_sale(8)}")
    blocker = shop.connect_directly()
    blocker.execute(f"SELECT pg_advisory_lock(2); BEGIN; {make_sale(20)}")
    waiter, advisory_waiter, pipeliner = connect("SELECT"), connect("SELECT"), connect("SELECT")
    waiter.send(make_query(make_sale(20)))
    advisory_waiter.send(make_query("SELECT pg_advisory_lock(2)"))
    pipeline = ["BEGIN", make_sale(9), make_sale(20), make_sale(10), "COMMIT"]
    pipeliner.send(b"".join(map(make_query, pipeline)))
    wait_until(lambda: shop.count_sessions("wait_event_type = 'Lock'") == 3)
    wait_until(lambda: shop.count_sessions("state = 'active' AND query LIKE 'SELECT repeat%'") == 1)

    with shop.pause_gateway():
        assert len(shop.observer.execute("SELECT FROM seat WHERE id < 20 FOR UPDATE").fetchall()) == 19
        wait_until(lambda: shop.count_sessions("wait_event_type = 'Lock'") == 0)
        blocker.execute("ROLLBACK; SELECT pg_advisory_unlock(2)")
        assert shop.observer.execute("SELECT pg_try_advisory_lock(1)").fetchone() == (False,)
        assert shop.observer.execute("SELECT pg_try_advisory_lock(2)").fetchone() == (True,)
        holder.send(make_query(make_sale(11)) + make_query(make_sale(12)))

    assert "D(7)" in run_query(idle, "SHOW app.tenant")
    assert run_query(begun, f"{make_sale(13)}; COMMIT") == "C(UPDATE 1) C(COMMIT) Z(I)"
    assert holder.receive(count=2) == "S(application_name) E(40001) Z(E) E(25P02) Z(E)"
    assert run_query(committer, "COMMIT") == "E(40001) Z(I)"
    assert run_query(nested, "ROLLBACK TO s") == "E(40001) Z(E)"
    assert implicit.exchange(SYNC) == "E(40001) Z(I)"
    assert loader.exchange(make_message(b"d", b"21\t1\n") + make_message(b"c")) == "E(40001) Z(E)"
    assert sleeper.receive().endswith("E(40001) Z(E)")
    assert exporter.receive().endswith("E(40001) Z(E)")
    assert run_query(advisory_holder, "SELECT 1") == "E(40001) Z(E)"
    assert "D(t)" in run_query(advisory_holder, "ROLLBACK; SELECT pg_advisory_unlock(1)")
    assert waiter.receive() == "E(40001) Z(I)"
    assert advisory_waiter.receive().endswith("E(40001) Z(I)")
    assert pipeliner.receive(count=5).endswith("C(UPDATE 1) Z(T) E(40001) Z(E) E(25P02) Z(E) E(40001) Z(I)")
    assert shop.list_sold_ids() == [13]
    for client in (holder, committer, nested, implicit, loader, sleeper, exporter, waiter, pipeliner):
        run_query(client, "ROLLBACK")
        assert run_query(client, f"BEGIN; {make_sale(14)}; COMMIT").endswith("C(COMMIT) Z(I)")


@pytest.mark.parametrize("shop", GATEWAY_RELEASES, indirect=True)
def test_idle_gateway_and_paused_compute_cause_no_lapse(shop, cluster, database_name):
    holder = shop.connect_through_gateway(f"BEGIN; {make_sale(1)}")
    with contextlib.closing(WireClient(shop.url)) as waiter:
        waiter.send(make_query("SELECT FROM seat WHERE id = 1 FOR UPDATE"))
        wait_until(lambda: shop.count_sessions("wait_event_type = 'Lock'") == 1)
        # No event marks the absence of a lapse. A slow machine only makes these intervals longer.
        time.sleep(1.5 * CONTENDED_LEASE_SECONDS)
        with pause_process(cluster.get_database_status(database_name)["pid"]):
            time.sleep(1.25 * CONTENDED_LEASE_SECONDS)
        assert run_query(holder, "COMMIT") == "C(COMMIT) Z(I)"
        assert waiter.receive().endswith("C(SELECT 1) Z(I)")


def test_lease_is_longer_while_nobody_waits(shop):
    holder = shop.connect_through_gateway(f"BEGIN; {make_sale(1)}")
    with shop.pause_gateway():
        start_time = time.monotonic()
        claim = "SELECT 1 FROM seat WHERE id = 1 FOR UPDATE SKIP LOCKED"
        wait_until(lambda: shop.observer.execute(claim).fetchone(), timeout_seconds=120)
        assert time.monotonic() - start_time > 2 * CONTENDED_LEASE_SECONDS
    assert run_query(holder, "COMMIT") == "E(40001) Z(I)"
