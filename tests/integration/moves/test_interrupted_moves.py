"""A controller's failure, or a client's cancel request, in the middle of a move."""

import contextlib
import os
import signal
import threading
import time

import psycopg
import pytest
from control_plane_support import create_with_row, move_database, signal_all
from fault_support import LINK_PAUSE_RECORD, FaultShim, Proxy, proxy_compute_links
from test_application_gateway import ApplicationGateway
from test_handover import TOKEN_PREFIX, start_move
from wire_client import WireClient, make_query

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


def test_a_move_that_is_stored_late_keeps_the_sessions(two_hosts, tmp_path):
    url = create_with_row(two_hosts, "a")
    old_pid = two_hosts.get_database_status("a")["pid"]
    etcd_pids, controller_pids = (
        [node["pid"] for node in two_hosts.get_nodes(role)] for role in ("etcd", "controller"))
    with proxy_compute_links(two_hosts, "a", FaultShim(tmp_path)) as proxy, psycopg.connect(url) as session:
        is_etcd_stopped = threading.Event()

        def stop_etcd_at_token(data):
            if TOKEN_PREFIX in data:
                proxy.on_reply = None
                signal_all(etcd_pids, signal.SIGSTOP)
                is_etcd_stopped.set()

        proxy.on_reply = stop_etcd_at_token
        with start_move(two_hosts, "a") as move:
            assert is_etcd_stopped.wait(60)
            # These waits only aim the failure at the controller's write. The simulator tries every step.
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: not os.path.exists(f"/proc/{old_pid}"), timeout_seconds=3)
            time.sleep(0.3)
            signal_all(controller_pids, signal.SIGSTOP)
            signal_all(etcd_pids, signal.SIGCONT)
            time.sleep(0.5)
            signal_all(controller_pids)
            move.kill()
        session.execute("INSERT INTO t VALUES (2)")  # Waits until the old host serves again.
        two_hosts.run("up")
        two_hosts.run("db", "password", "a")  # Returns once the agents and the gateway have the record.
        session.commit()


def test_a_committed_move_finishes_without_the_controller(two_hosts, tmp_path):
    url = create_with_row(two_hosts, "a")
    status = two_hosts.get_database_status("a")
    directory = two_hosts.data_directory / "nodes" / status["host"] / "data" / "computes" / status["id"]
    shim = FaultShim(tmp_path)
    with Proxy(two_hosts.get_node(status["host"])["address"]) as proxy:
        shim.set_fault(f"port-{proxy.target_port}", proxy.port)
        shim.restart_node(two_hosts, "controller-1")
        wait_until(lambda: two_hosts.get_database_status("a")["pid"])
        wait_until(lambda: all(node["state"] == "up" for node in two_hosts.get_nodes()))
        controller_pid = two_hosts.get_node("controller-1")["pid"]
        is_killed = threading.Event()

        def kill_controller_at_commit(_):
            if not directory.exists() and not is_killed.is_set():
                signal_all([controller_pid])
                is_killed.set()

        proxy.on_reply = kill_controller_at_commit
        with contextlib.closing(WireClient(url)) as client:
            client.exchange(make_query("SELECT pg_advisory_lock(1)"))
            with start_move(two_hosts, "a") as move:
                assert is_killed.wait(60)
                move.kill()
            client.socket.settimeout(30)
            reply = client.exchange(make_query("INSERT INTO t SELECT 2 WHERE pg_advisory_unlock(1)"))
            assert reply.endswith("C(INSERT 0 1) Z(I)")
            two_hosts.run("up")
            two_hosts.run("db", "password", "a")  # Returns once the agents and the gateway have the record.
            assert two_hosts.get_database_status("a")["host"] != status["host"]
            assert client.exchange(make_query("SELECT 1")).endswith("Z(I)")


def test_saved_sessions_survive_a_compute_that_no_gateway_has_found(two_hosts, tmp_path):
    url = two_hosts.create_database("a")
    gateway = ApplicationGateway(two_hosts, tmp_path / "urls")
    gateway.make_local_url = lambda _: url.replace(f":{two_hosts.port}/", f":{gateway.port}/")
    with Proxy(f"127.0.0.1:{two_hosts.port}") as login_proxy:
        with gateway.serve(url.replace(f":{two_hosts.port}/", f":{login_proxy.port}/")) as local_url:
            with psycopg.connect(local_url, autocommit=True) as session:
                session.execute("CREATE TEMP TABLE own AS SELECT 5 AS id; SELECT pg_advisory_lock(1)")
                login_proxy.is_open.clear()
                move_database(two_hosts, "a")
                time.sleep(0.3)  # A removal of the saved sessions would now be durable.
                two_hosts.signal_compute("a")
                login_proxy.is_open.set()
                assert session.execute("SELECT id, pg_advisory_unlock(1) FROM own").fetchone() == (5, True)


@pytest.mark.parametrize("held_bytes", [LINK_PAUSE_RECORD, TOKEN_PREFIX], ids=["pause", "token"])
def test_a_cancel_request_during_a_move_ends_the_waiting_request(two_hosts, tmp_path, held_bytes):
    url = two_hosts.create_database("a")
    with proxy_compute_links(two_hosts, "a", FaultShim(tmp_path)) as proxy:
        with contextlib.closing(WireClient(url)) as busy, contextlib.closing(WireClient(url)) as idle:
            has_canceled = threading.Event()

            def send_and_cancel(data):
                if held_bytes in data:
                    proxy.on_reply = None
                    busy.send(make_query("SELECT pg_sleep(50)"))
                    busy.connection.cancel()
                    idle.connection.cancel()
                    idle.send(make_query("SELECT pg_sleep(0.1)"))
                    has_canceled.set()

            proxy.on_reply = send_and_cancel
            with start_move(two_hosts, "a") as move:
                assert has_canceled.wait(60)
                assert busy.receive().endswith("E(57014) Z(I)")
                assert idle.receive().endswith("C(SELECT 1) Z(I)")
                errors = move.stderr.read()
            assert move.returncode == 0, errors
