"""Known issues of sessions and gateways."""

import asyncio
import signal
import subprocess

import asyncpg
import psycopg

from integration.protocol.test_application_gateway import ApplicationGateway, get_connection_error
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("a draining application gateway keeps its port open for cancel requests")
def test_asyncpg_passes_a_draining_gateway(cluster, database_url, tmp_path):
    async def connect(url):
        await (await asyncpg.connect(url)).close()

    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url) as url, psycopg.connect(url, autocommit=True):
        gateway.process.send_signal(signal.SIGUSR1)
        wait_until(lambda: get_connection_error(url))
        two_hosts_url = url.replace(f":{gateway.port}/", f":{gateway.port},127.0.0.1:{cluster.port}/")
        try:
            asyncio.run(connect(two_hosts_url))
        except asyncpg.CannotConnectNowError:
            check_known_issue(True, "asyncpg does not try the second host")


@expect_known_issue("a move writes cursors while the sessions are paused, so it takes at most 64 MiB of them")
def test_a_large_held_cursor_does_not_postpone_a_move(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with psycopg.connect(cluster.create_database("shop"), autocommit=True) as connection:
        connection.execute(
            "DECLARE seats CURSOR WITH HOLD FOR SELECT repeat('x', 1000) FROM generate_series(1, 70000)")
        host = {"agent-1": "agent-2", "agent-2": "agent-1"}[cluster.get_database_status("shop")["host"]]
        command = cluster.make_command("db", "move", "shop", "--host", host)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
            is_postponed = any(str(connection.info.backend_pid) in line for line in move.stderr)
            move.kill()
        check_known_issue(is_postponed, "the move waits for the session")
