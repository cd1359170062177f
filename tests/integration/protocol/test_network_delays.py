"""`tusker up --round-trip-ms`. A delay is a lower bound, so these tests hold on a busy machine too."""

import time

import psycopg
import pytest


def measure_fastest_ms(connection, statement):
    durations = []
    for _ in range(5):
        start_time = time.monotonic()
        connection.execute(statement)
        durations.append(1000 * (time.monotonic() - start_time))
    return min(durations)


@pytest.mark.timing
def test_each_kind_of_link_adds_its_round_trip_and_uses_tls(start_cluster):
    cluster = start_cluster("--gateways", "1", "--round-trip-ms", "zone=1,cross-zone=20,client=5,gateway=10")
    url = cluster.create_database("a")
    with pytest.raises(psycopg.OperationalError, match="must use TLS"):
        psycopg.connect(url, sslmode="disable")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE t (value text)")
        assert measure_fastest_ms(connection, "SELECT 1") >= 5 + 10
        assert measure_fastest_ms(connection, "INSERT INTO t VALUES ('a')") >= 5 + 10 + 20
        large_value = "0123456789" * 1_000_000
        assert connection.execute("SELECT %s::text", [large_value]).fetchone() == (large_value,)

    assert "tusker down" in cluster.run("up", "--round-trip-ms", "zone=0", check=False).stderr
    assert cluster.run("up", "--round-trip-ms", "rack=1", check=False).returncode == 2
    cluster.run("down")
    cluster.run("up", "--round-trip-ms", "zone=0")
    with psycopg.connect(url, sslmode="disable") as connection:
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (5,)


@pytest.mark.timing
def test_statement_beyond_the_initial_credit_needs_no_round_trip_of_its_own(start_cluster):
    cluster = start_cluster("--gateways", "1", "--round-trip-ms", "gateway=100")
    with psycopg.connect(cluster.create_database("a"), autocommit=True, prepare_threshold=None) as connection:
        long_statement = "SELECT 1" + " " * 3000
        durations_ms = []
        for _ in range(20):
            start_time = time.monotonic()
            connection.execute(long_statement)
            durations_ms.append(1000 * (time.monotonic() - start_time))
    # With credit alone, every other statement takes two round trips.
    assert sorted(durations_ms)[15] < 200
