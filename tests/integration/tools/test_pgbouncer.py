"""After a crash of the compute, pgbouncer's next client gets a session with its own state."""

import contextlib
import signal
import time

import psycopg
import pytest
from control_plane_support import is_stopped, query_value, signal_all

from integration.protocol.test_session_resumption import crash_compute
from support.cluster import Cluster, wait_until
from support.pgbouncer import start_pgbouncer


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--gateways", "1") as cluster:
        yield cluster


def test_session_mode_resets_the_role_and_tenant(cluster, database, connection):
    name, url = database
    connection.execute("CREATE USER web PASSWORD 'secret'; CREATE ROLE reader; GRANT reader TO web")
    web_url = psycopg.conninfo.make_conninfo(url, user="web", password="secret")
    with start_pgbouncer(web_url, "session") as pool:
        with psycopg.connect(pool, autocommit=True) as first:
            first.execute("SET ROLE reader; SET app.tenant = 'first'")
            pid = cluster.signal_compute(name, signal.SIGSTOP)
            wait_until(lambda: is_stopped(pid))
        time.sleep(0.5)  # pgbouncer sends DISCARD ALL.
        signal_all([pid])
        with psycopg.connect(pool, autocommit=True) as second:
            query = "SELECT current_user::text, coalesce(current_setting('app.tenant', true), '')"
            assert second.execute(query).fetchone() == ("web", "")


def test_transaction_mode_tracks_a_reverted_time_zone(cluster, database, connection):
    name, url = database
    connection.execute("CREATE TABLE event (starts_at timestamptz)")
    with (start_pgbouncer(url, "transaction") as pool,
          psycopg.connect(pool, autocommit=True, prepare_threshold=None) as utc_client,
          psycopg.connect(pool, autocommit=True, prepare_threshold=None) as tokyo_client):
        tokyo_client.execute("SET TIME ZONE 'Asia/Tokyo'")
        with contextlib.suppress(psycopg.errors.SerializationFailure), utc_client.transaction():
            utc_client.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
            crash_compute(cluster, name)
            utc_client.execute("SELECT 1")
        for client in tokyo_client, utc_client:
            client.execute("INSERT INTO event VALUES ('2030-06-01 19:00')")
    assert query_value(url, "SELECT array_agg(extract(hour FROM starts_at)::int ORDER BY starts_at) "
                            "FROM event") == [10, 19]
