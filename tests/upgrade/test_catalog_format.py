"""c96bea4 must not serve a database whose policies or exclusion constraints it would ignore."""

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY
from upgrade.installation import install_programs, replace_compute
from upgrade.test_earlier_releases import (  # noqa: F401
    COMPUTE,
    OLD_DIRECTORY,
    MixedCluster,
    pytestmark,
    wait_until,
)


@pytest.mark.parametrize("action, error_type", [
    ("ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY", psycopg.errors.InsufficientPrivilege),
    ("ADD EXCLUDE USING gist (int4range(n, n + 2) WITH &&)", psycopg.errors.ExclusionViolation),
    ("ADD p char(2) UNIQUE, ADD c text REFERENCES t (p), ALTER c SET DEFAULT 'x'",
     psycopg.errors.ForeignKeyViolation),
])
def test_old_compute_refuses_definitions_that_it_cannot_enforce(tmp_path, action, error_type):
    def install_compute(bin_directory):
        replace_compute(bin_directory, tmp_path)
        cluster.control.refresh()
        cluster.control.kill([COMPUTE])

    install_programs(OLD_DIRECTORY, tmp_path)
    with MixedCluster("--gateways", "1", bin_directory=tmp_path) as cluster:
        install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url) as connection:
            connection.execute(f"CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t {action}")
        install_compute(OLD_DIRECTORY)
        (log_path,) = cluster.data_directory.glob("nodes/*/data/computes/*/log")
        wait_until(lambda: "an entry whose format version is not 1" in log_path.read_text())
        install_compute(BIN_DIRECTORY)
        with psycopg.connect(cluster.url) as connection, pytest.raises(error_type):
            connection.execute("INSERT INTO t VALUES (2)")
