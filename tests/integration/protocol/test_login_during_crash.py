"""A login that is in flight when its compute ends."""

import contextlib
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from control_plane_support import signal_all
from test_application_gateway import ApplicationGateway, get_connection_error
from test_server_waits import pause_storage_nodes

from support.cluster import wait_until


def poll_until_status(login, expected_status):
    while (progress := login.connect_poll()) != psycopg.pq.PollingStatus.FAILED:
        if login.status == expected_status:
            return
        is_reading = progress == psycopg.pq.PollingStatus.READING
        select.select([login.socket] * is_reading, [login.socket] * (not is_reading), [])
    raise AssertionError(login.error_message.decode())


def test_a_login_that_its_compute_did_not_answer_waits_for_the_next_one(cluster, database_name, database_url):
    gateway_count = len(cluster.get_nodes("gateway"))
    with contextlib.ExitStack() as stack:
        # Every gateway has a link then, and sends the login to the compute that is about to end.
        gateway_indexes = set()
        while len(gateway_indexes) < gateway_count:
            gateway_indexes.add(stack.enter_context(psycopg.connect(database_url)).info.backend_pid >> 22)
        pid = cluster.get_database_status(database_name)["pid"]
        signal_all([pid], signal.SIGSTOP)
        login = psycopg.pq.PGconn.connect_start(database_url.encode())
        stack.callback(login.finish)
        poll_until_status(login, psycopg.pq.ConnStatus.AUTH_OK)
        signal_all([pid])
        poll_until_status(login, psycopg.pq.ConnStatus.OK)
        assert login.exec_(b"SELECT 7").get_value(0, 0) == b"7"


def test_a_login_waits_while_other_starts_delay_its_compute(start_cluster, tmp_path):
    """An agent starts 64 computes at a time. Without storage, each keeps its slot for 15 s."""
    cluster = start_cluster("--gateways", "1")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    names = [f"shop_{index}" for index in range(65)]
    with ThreadPoolExecutor(2 * len(names)) as executor, contextlib.ExitStack() as stack:
        urls = list(executor.map(cluster.create_database, names))
        stack.enter_context(gateway.serve(urls[0]))
        gateway.urls_path.write_text("\n".join(urls))
        gateway.process.send_signal(signal.SIGHUP)
        local_urls = [gateway.make_local_url(url) for url in urls]
        wait_until(lambda: not get_connection_error(local_urls[-1]))
        cluster.run("node", "stop", "agent-1")  # Its computes end with it.
        with pause_storage_nodes(cluster, 6):
            cluster.run("node", "start", "agent-1")
            logins = [executor.submit(get_connection_error, url) for url in urls]
            local_logins = [executor.submit(get_connection_error, url) for url in local_urls]
            wait_until(lambda: all(sum(login.done() for login in each) >= 64
                                   for each in (logins, local_logins)))
            time.sleep(2)
        assert [login.result() for login in logins].count("") == 1
        assert [login.result() == "" for login in local_logins] == [login.result() == "" for login in logins]
