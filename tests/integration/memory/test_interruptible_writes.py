"""statement_timeout ends a write that waits for room in the log."""

import signal

import psycopg
import pytest


def test_timeout_ends_the_write_of_a_large_value(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(cluster.create_database("shop", 16, 16), autocommit=True) as connection:
        connection.execute("CREATE TABLE document (body text); INSERT INTO document VALUES ('')")
        connection.execute("SET statement_timeout = '1s'")
        names = [node["name"] for node in cluster.get_nodes("storage")[:3]]
        try:
            for name in names:
                cluster.signal_node(name, signal.SIGSTOP)
            # A wait that ignores the timeout ends with 58000, when the quorum counts as lost.
            with pytest.raises(psycopg.errors.QueryCanceled):
                connection.execute("INSERT INTO document SELECT repeat('x', 30000000)")
        finally:
            for name in names:
                cluster.signal_node(name, signal.SIGCONT)
        connection.execute("RESET statement_timeout; INSERT INTO document VALUES (repeat('y', 1000000))")
        assert connection.execute("SELECT sum(length(body)) FROM document").fetchone() == (1_000_000,)
        assert connection.execute("SELECT * FROM tusker_check('document')").fetchall() == []
