"""Settings that the control plane and SQL both change."""

import signal
from pathlib import Path

import psycopg
from control_plane_support import query_value, signal_all

from support.cluster import wait_until


def test_reset_isolation_level_survives_an_early_restart(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.run("db", "create", "shop", "--isolation", "read-committed").stdout.strip()
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute("SHOW transaction_isolation").fetchone() == ("read committed",)
        connection.execute("ALTER DATABASE shop RESET default_transaction_isolation")
    cluster.signal_compute("shop", signal.SIGKILL)
    assert query_value(url, "SHOW transaction_isolation") == "repeatable read"


def test_reset_isolation_level_survives_a_restart_of_the_agent(start_cluster):
    cluster = start_cluster("--gateways", "1")
    controller_pid, agent_pid = (cluster.get_node(name)["pid"] for name in ("controller-1", "agent-1"))
    url = cluster.run("db", "create", "shop", "--isolation", "read-committed").stdout.strip()
    pids = [agent_pid, cluster.get_database_status("shop")["pid"]]
    signal_all([controller_pid], signal.SIGSTOP)  # It would clear initial_isolation within a second.
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("ALTER DATABASE shop RESET default_transaction_isolation")
    signal_all(pids)
    wait_until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in pids))
    cluster.run("node", "start", "agent-1")
    assert query_value(url, "SHOW transaction_isolation") == "repeatable read"
