"""Known issues of sessions, resumption and reads on replicas."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import move_database
from wire_client import WireClient, make_query

from fault.test_replica_reads import Database
from support.cluster import BIN_DIRECTORY, wait_until
from support.known_issues import check_known_issue, expect_known_issue
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster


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
