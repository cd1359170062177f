"""Settings that the control plane and SQL both change."""

import signal

import psycopg
from control_plane_support import query_value


def test_reset_isolation_level_survives_an_early_restart(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.run("db", "create", "shop", "--isolation", "read-committed").stdout.strip()
    with psycopg.connect(url, autocommit=True) as connection:
        assert connection.execute("SHOW transaction_isolation").fetchone() == ("read committed",)
        connection.execute("ALTER DATABASE shop RESET default_transaction_isolation")
    cluster.signal_compute("shop", signal.SIGKILL)
    assert query_value(url, "SHOW transaction_isolation") == "repeatable read"
