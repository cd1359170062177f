"""A login that is in flight when its compute ends."""

import contextlib
import select
import signal

import psycopg
from control_plane_support import signal_all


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
