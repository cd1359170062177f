"""The previous release recorded only the current name of a database."""

import datetime

import psycopg
import pytest

from support.clients import run_psql
from support.cluster import BIN_DIRECTORY, wait_until
from upgrade.test_rolling_upgrade import (  # noqa: F401
    DATABASE_NAME,
    MixedCluster,
    is_first_release,
    pytestmark,
)


@pytest.mark.parametrize("is_renamed_before_upgrade", [False, True])
def test_restore_does_not_select_a_clone_that_took_the_name_later(tmp_path, is_renamed_before_upgrade):
    if is_first_release():
        pytest.skip("the previous release has no archive")
    with MixedCluster("--gateways", "1", "--archive-dir", tmp_path) as cluster:
        database_id = cluster.get_database_status(DATABASE_NAME)["id"]
        run_psql(cluster.url, "CREATE TABLE seat AS SELECT 1 AS id")
        cluster.run("db", "clone", DATABASE_NAME, "copy")
        for name in (DATABASE_NAME, "copy"):
            wait_until(lambda: cluster.get_database_status(name)["restorable"])
        run_psql(cluster.url, "INSERT INTO seat VALUES (2)")
        restore_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
        if is_renamed_before_upgrade:
            cluster.run("db", "rename", DATABASE_NAME, "original")
        else:
            cluster.run("db", "resize", DATABASE_NAME, "--max-units", "8")
        cluster.run("down")
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("up")
        if not is_renamed_before_upgrade:
            cluster.run("db", "rename", DATABASE_NAME, "original")
        cluster.run("db", "rename", "copy", DATABASE_NAME)

        flags = ("--at", restore_time, "--to", "restored")
        result = cluster.run("db", "restore", DATABASE_NAME, *flags, check=False)
        # A previous release that records name histories leaves no ambiguity.
        if result.returncode != 0:
            assert "NAME.ID" in result.stderr and f"original.{database_id}" in result.stderr
            result = cluster.run("db", "restore", f"original.{database_id}", *flags)
        with psycopg.connect(result.stdout.strip()) as connection:
            assert connection.execute("SELECT id FROM seat ORDER BY id").fetchall() == [(1,), (2,)]
