"""Removed data returns its disk space."""

from pathlib import Path
from random import Random

import psycopg
import pytest

from support.cluster import measure_directory_mib, wait_until


@pytest.mark.parametrize("value_bytes, statement", [
    (8000, "drop table filler"),
    (16000, "delete from filler"),
    (100000, "rollback"),
    (1000000, "update filler set value = ''")])
def test_removed_large_values_give_their_disk_space_back(start_cluster, value_bytes, statement):
    flags = ["--redo-memory-mib=8", "--retained-log-mib=0"]
    cluster = start_cluster("--gateways", "1", *(f"--node-flag=storage:{flag}" for flag in flags))
    directory = Path(cluster.get_node("storage-1")["data_dir"], "pages")

    with psycopg.connect(cluster.create_database("shop"), autocommit=True) as connection:
        # A table that the transaction has created would be dropped as a whole.
        load = ("create table filler (value text); commit; begin; insert into filler"
                if statement == "rollback" else "create table filler as")
        # Storage compresses each page, so the value is random.
        connection.execute(f"{load} select '{Random(1).randbytes(value_bytes // 2).hex()}'::text as value "
                           f"from generate_series(1, {56_000_000 // value_bytes})")
        wait_until(lambda: measure_directory_mib(directory) > 45, 120)
        connection.execute(statement)
        # Further writes bring on the next checkpoint, which an idle volume would wait half a minute for.
        connection.execute("create table busy as select repeat('x', 100000) as value")
        rewrite = "update busy set value = repeat(md5(value), 3000)"
        wait_until(lambda: connection.execute(rewrite) and measure_directory_mib(directory) < 15, 120)
