"""The controller's probes of a compute whose agent is down may be lost."""

import socket
import time

import psycopg
from control_plane_support import signal_all
from fault_support import FaultShim
from test_host_failures import get_compute_address
from test_silent_agents import SharedHost


def test_a_lost_connection_attempt_does_not_fail_a_compute_over(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    shim = FaultShim(tmp_path)
    shim.restart_node(cluster, "controller-1")
    host = SharedHost(cluster)
    # A listener whose backlog is full drops connection attempts.
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, psycopg.connect(host.url) as session:
        port = int(get_compute_address(cluster, "a").rpartition(":")[2])
        signal_all([host.agent_pid])
        host.wait_for_probes()
        with socket.create_connection(listener.getsockname()):
            shim.set_fault(f"port-{port}", listener.getsockname()[1])
            time.sleep(1.3)  # Longer than the interval of the probes.
            shim.set_fault(f"port-{port}", port)
            time.sleep(3)
        assert session.execute("SELECT 1").fetchone() == (1,)
