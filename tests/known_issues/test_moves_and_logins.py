"""Open bugs of moves and of application gateways. The README's known issues describe them."""

import contextlib
import subprocess
import threading

import pytest
from fault_support import LINK_PAUSE_RECORD, FaultShim, proxy_compute_links
from test_application_gateway import ApplicationGateway, get_connection_error
from test_move_memory import create_neighbors, prepare_statements
from wire_client import WireClient, make_query


# Not strict, because a slow machine can take the 5 s.
@pytest.mark.xfail(raises=AssertionError, reason="only the next renewal of the ticket checks the password")
def test_an_application_gateway_refuses_a_replaced_password_of_a_role(
    cluster, connection, database_url, tmp_path
):
    connection.execute("CREATE USER app PASSWORD 'old'")
    role_url = "postgresql://app:old@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url:
        connection.execute("ALTER USER app PASSWORD 'new'")
        assert get_connection_error(url)


# Not strict, because a slow resize calls the handover off.
@pytest.mark.xfail(raises=TimeoutError, reason="a database does not return to a draining host")
def test_sessions_of_a_drain_survive_a_destination_that_has_filled_up(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "6")
    url, _ = create_neighbors(cluster)
    command = cluster.make_command("node", "drain", cluster.get_database_status("a")["host"])
    with proxy_compute_links(cluster, "a", FaultShim(tmp_path)) as proxy:
        with contextlib.closing(WireClient(url)) as client:
            prepare_statements(client.connection)
            is_reserved = threading.Event()

            def reserve_destination(data):
                if LINK_PAUSE_RECORD in data:
                    proxy.on_reply = None
                    cluster.resize_database("b", 6, 6, wait=False)
                    is_reserved.set()

            proxy.on_reply = reserve_destination
            with subprocess.Popen(command) as drain:
                try:
                    assert is_reserved.wait(60)
                    client.socket.settimeout(6)
                    assert client.exchange(make_query("SELECT 1")).endswith("Z(I)")
                finally:
                    drain.kill()
