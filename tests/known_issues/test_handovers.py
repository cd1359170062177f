"""Open bugs of moves and of the protocol. The README's known issues describe them."""

import contextlib
import os
import signal
import subprocess

import psycopg
import pytest
from control_plane_support import create_with_row, get_other_host, move_database, signal_all
from test_application_gateway import ApplicationGateway
from wire_client import SYNC, WireClient, make_extended_query

from support.cluster import wait_until


@pytest.fixture
def two_hosts(start_cluster):
    return start_cluster("--gateways", "1", "--compute-hosts", "2")


# Not strict, because a slow machine can let the move miss the window.
@pytest.mark.xfail(reason="the next leader publishes a stored move without another handover")
def test_a_move_that_is_stored_late_keeps_the_sessions(two_hosts):
    with psycopg.connect(create_with_row(two_hosts, "a")) as connection:
        old_pid = two_hosts.get_database_status("a")["pid"]
        command = two_hosts.make_command("db", "move", "a", "--host", get_other_host(two_hosts, "a"))
        etcd_pids, controller_pids = (
            [node["pid"] for node in two_hosts.get_nodes(role)] for role in ("etcd", "controller"))
        signal_all([old_pid], signal.SIGSTOP)
        with subprocess.Popen(command) as move:
            with contextlib.suppress(subprocess.TimeoutExpired):
                move.wait(0.7)  # The controller now waits for the handover.
            signal_all(etcd_pids, signal.SIGSTOP)
            signal_all([old_pid], signal.SIGCONT)
            wait_until(lambda: not os.path.exists(f"/proc/{old_pid}"))
            with contextlib.suppress(subprocess.TimeoutExpired):
                move.wait(0.3)  # And now for etcd.
            signal_all(controller_pids)
            signal_all(etcd_pids, signal.SIGCONT)
            move.kill()
        connection.execute("INSERT INTO t VALUES (2)")  # Waits until the old host serves again.
        two_hosts.run("up")
        wait_until(lambda: two_hosts.get_database_status("a")["pid"])
        connection.commit()


@pytest.mark.xfail(strict=True, reason="the gateway resumes its sessions by a new login with the old URL")
@pytest.mark.parametrize("change", [["password", "a"], ["rename", "a", "b"]], ids=["password", "rename"])
def test_an_application_gateway_with_an_outdated_url_keeps_its_sessions(two_hosts, tmp_path, change):
    url = two_hosts.create_database("a")
    with ApplicationGateway(two_hosts, tmp_path / "urls").serve(url) as local_url:
        with psycopg.connect(local_url, autocommit=True) as connection:
            two_hosts.run("db", *change)
            move_database(two_hosts, change[-1])
            assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.xfail(strict=True, reason="output leaves only when a session's turn ends")
def test_a_reply_does_not_wait_for_the_next_long_request(database_url):
    with contextlib.closing(WireClient(database_url)) as client:
        client.socket.settimeout(2)
        pipeline = b"".join(make_extended_query(text) + SYNC for text in ("SELECT 1", "SELECT pg_sleep(60)"))
        assert client.exchange(pipeline) == "1 2 D(1) C(SELECT 1) Z(I)"
