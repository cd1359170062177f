"""A compute of the previous release does not serve a database with types that it would misread."""

import psycopg
import pytest

from history.cluster_control import COMPUTE
from support.cluster import BIN_DIRECTORY, wait_until
from support.releases import PREVIOUS_DIRECTORY, needs_previous_release
from upgrade.installation import install_programs, replace_compute
from upgrade.test_rolling_upgrade import MixedCluster

pytestmark = needs_previous_release


@pytest.mark.parametrize("definition, error_type", [
    ("CREATE DOMAIN login AS text CHECK (VALUE <> 'ANN'); CREATE TABLE account (login login)",
     psycopg.errors.CheckViolation),
    ("CREATE EXTENSION citext; CREATE TABLE account (login citext UNIQUE)", psycopg.errors.UniqueViolation),
], ids=["domain", "citext"])
def test_old_compute_refuses_types_that_it_cannot_enforce(tmp_path, definition, error_type):
    def install_compute(bin_directory):
        replace_compute(bin_directory, tmp_path)
        cluster.control.refresh()
        cluster.control.kill([COMPUTE])

    install_programs(PREVIOUS_DIRECTORY, tmp_path)
    with MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url) as connection:
            connection.execute(f"{definition}; INSERT INTO account VALUES ('Ann')")
        install_compute(PREVIOUS_DIRECTORY)
        (log_path,) = cluster.data_directory.glob("nodes/*/data/computes/*/log")
        wait_until(lambda: "an entry whose format version is not" in log_path.read_text())
        install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url, autocommit=True) as connection:
            assert connection.execute("TABLE account").fetchall() == [("Ann",)]
            with pytest.raises(error_type):
                connection.execute("INSERT INTO account VALUES ('ANN')")
