"""Known issues of sessions, resumption and reads on replicas."""

import contextlib
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import is_stopped, move_database, signal_all
from test_notifications import pause_quorum
from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

from fault.test_replica_reads import Database
from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster


@pytest.fixture
def shop(start_cluster):
    """A cluster, and the URL of its database."""
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000")
    url = cluster.create_database("shop")
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE item (id serial)")
    return cluster, url


@expect_known_issue("a BEGIN fails if its reply is discarded together with a later request's")
def test_begin_in_the_middle_of_a_pipeline_does_not_fail(shop):
    cluster, url = shop
    with contextlib.closing(WireClient(url)) as client:
        client.exchange(make_query("BEGIN; INSERT INTO item VALUES (0)"))
        with pause_quorum(cluster):
            replies = client.exchange(b"".join(map(make_query, ["COMMIT", "BEGIN", "SELECT 1"])), count=3)
        check_known_issue(replies.count("E(08007)") == 3, replies)


@expect_known_issue("the names of lost BEGIN statements are remembered approximately")
def test_missing_statement_opens_no_block_after_a_lost_preparation_of_begin(shop):
    cluster, url = shop
    with contextlib.closing(WireClient(url)) as client:
        pid = cluster.signal_compute("shop", signal.SIGSTOP)
        wait_until(lambda: is_stopped(pid))
        client.send(make_parse("begin", "BEGIN") + SYNC)
        time.sleep(2)
        signal_all([pid])
        assert client.receive() == "E(40001) Z(I)"
        replies = {client.exchange(make_bind("", f"missing_{index}") + make_execute("") + SYNC)
                   for index in range(500)}
        check_known_issue("E(26000) Z(E)" in replies, "an autocommit request has left a failed block")


@pytest.fixture
def replicated(start_cluster):
    database = Database(start_cluster("--compute-hosts", "3"))
    with database.reader, database.writer:
        yield database


def run_until_canceled(connection):
    """Returns the seconds that a query of hours has taken."""
    start = time.monotonic()
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("select count(*) from accounts, accounts b, accounts c, accounts d", prepare=False)
    return time.monotonic() - start


@expect_known_issue("pg_cancel_backend and pg_stat_activity miss a read on a replica")
def test_read_on_a_replica_is_active(replicated):
    query = f"select state from pg_stat_activity where pid = {replicated.reader.info.backend_pid}"

    def sample_state():
        replicated.query_replica("select 1")
        with ThreadPoolExecutor(1) as executor:
            read = executor.submit(run_until_canceled, replicated.reader)
            time.sleep(2)
            [state] = replicated.writer.execute(query).fetchone()
            wait_until(lambda: replicated.reader.cancel() or read.done())
        return state

    check_known_issue(any(sample_state() == "idle" for _ in range(5)), "the running read is idle")


@expect_known_issue("a read that a replica gives up after 5 s has a new statement_timeout on the writer")
def test_timeout_covers_the_replica_and_the_writer(replicated):
    replicated.reader.execute("set statement_timeout = '6s'")

    def measure_read():
        replicated.query_replica("select 1")
        return run_until_canceled(replicated.reader)

    check_known_issue(any(measure_read() > 10 for _ in range(3)), "a timeout of 6 s took over 10 s")


@pytest.mark.skipif("TUSKER_OLD_BIN_DIR" not in os.environ, reason="needs the programs of release 0.1.0")
@expect_known_issue("an upgrade from 0.1.0 changes the result type of a prepared NULLIF")
def test_prepared_nullif_runs_after_an_upgrade(tmp_path):
    install_programs(BIN_DIRECTORY, tmp_path)
    replace_compute(OLD_DIRECTORY, tmp_path)
    with (MixedCluster("--gateways", "1", "--compute-hosts", "2", bin_directory=tmp_path) as cluster,
          contextlib.closing(WireClient(cluster.url)) as client):
        assert "E(" not in client.exchange(make_query(
            "CREATE TABLE show AS SELECT timestamp '2027-03-01 20:00' AS starts_at;"
            "PREPARE get_start AS SELECT nullif(starts_at, timestamptz 'epoch') FROM show"))
        assert "C(SELECT 1)" in client.exchange(make_query("EXECUTE get_start"))
        replace_compute(BIN_DIRECTORY, tmp_path)
        move_database(cluster, DATABASE_NAME)
        replies = client.exchange(make_query("EXECUTE get_start"))
        check_known_issue("E(0A000)" in replies, replies)
