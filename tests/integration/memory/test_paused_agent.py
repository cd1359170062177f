"""While its agent does not answer, a database grows as far as the host's budget allows."""

import contextlib
import signal

import pytest
from test_memory_progress import connect, get_value

from support.cluster import BIN_DIRECTORY, wait_until

pytestmark = pytest.mark.skipif("san" in BIN_DIRECTORY.parent.name, reason="measures real memory")

# It needs 6 or 7 units.
LARGE_QUERY = "SELECT length(repeat(repeat('x', 1000), 120000 + (random() * 0)::int))"


def get_status(connection, column):
    return get_value(connection, f"SELECT {column} FROM tusker_status")


def test_databases_share_the_budget_while_the_agent_is_paused(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "8")
    urls = [cluster.create_database(name) for name in ("shop", "neighbor")]
    cluster.run("db", "resize", "shop", "--hold-seconds", "0")
    with contextlib.ExitStack() as stack:
        shop, neighbor, observer = (
            stack.enter_context(connect(url, options="-c statement_timeout=60s")) for url in [*urls, urls[1]])
        cluster.signal_node("agent-1", signal.SIGSTOP)
        try:
            shop.execute("BEGIN")
            shop.execute(f"DECLARE large CURSOR FOR {LARGE_QUERY} FROM generate_series(1, 2)")
            shop.execute("FETCH large")
            shop_units = get_status(shop, "units")
            assert shop_units >= 6

            neighbor.pgconn.send_query(LARGE_QUERY.encode())
            wait_until(lambda: "agent does not answer" in get_status(observer, "resize_reason"))
            assert get_status(observer, "units") - 1 + get_status(shop, "units") - 1 <= 8
            shop.execute("COMMIT")
            [result] = iter(neighbor.pgconn.get_result, None)
            assert result.get_value(0, 0) == b"120000000"
        finally:
            cluster.signal_node("agent-1", signal.SIGCONT)
        shop.execute(LARGE_QUERY)


def test_statement_gets_memory_while_the_agent_is_paused(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with connect(cluster.create_database("shop"), options="-c statement_timeout=60s") as connection:
        cluster.signal_node("agent-1", signal.SIGSTOP)
        try:
            query = "SELECT length(repeat(repeat('x', 1000), 200000 + (random() * 0)::int))"
            assert get_value(connection, query) == 200_000_000
        finally:
            cluster.signal_node("agent-1", signal.SIGCONT)
