"""Known issues of sessions, resumption and reads on replicas."""

import contextlib
import os

import pytest
from control_plane_support import move_database
from wire_client import WireClient, make_query

from support.cluster import BIN_DIRECTORY
from support.known_issues import check_known_issue, expect_known_issue
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import DATABASE_NAME, OLD_DIRECTORY, MixedCluster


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
