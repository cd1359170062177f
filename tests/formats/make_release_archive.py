"""Writes a sliced and an encrypted cluster, each with a clone and an archive, with the programs of 0.2.1.

Run it from tests/: TUSKER_BIN_DIR=PROGRAMS python3 -m formats.make_release_archive
"""

import secrets
import time
from pathlib import Path

import psycopg

from formats.make_archive import DIRECTORY, create_archived_database, pack_cluster
from support.clients import run_psql
from support.cluster import Cluster, wait_until
from support.ports import PortBlock

# Encrypted files do not compress, so that cluster is small.
ROW_COUNTS = {"sliced": 25000, "encrypted": 150}
KEY_PATH = DIRECTORY / "release_0_2_1.key"
GUARD_PORT = 32402  # The block after that of make_archive.
LATER_SCRIPT = "UPDATE tickets SET state = 'sold' WHERE id % 30 = 0; DELETE FROM tickets WHERE id % 70 = 0;"
ACCESS_SCRIPT = """
    CREATE ROLE seller LOGIN PASSWORD 'seller'; GRANT SELECT ON tickets TO seller;
    ALTER TABLE tickets ENABLE ROW LEVEL SECURITY; CREATE POLICY first_ten ON tickets USING (id <= 10);
"""
NODE_FLAGS = ["controller:--slice-above-mib=8", "controller:--slice-count=4",
              "controller:--inventory-seconds=1", "storage:--redo-memory-mib=8",
              "storage:--retained-log-mib=0"]
# Longer than the period in which the archiver uploads the log.
ARCHIVING_SECONDS = 20


def get_archive_path(variant: str) -> Path:
    return DIRECTORY / f"release_0_2_1_{variant}.tar.xz"


def read_script(variant: str) -> str:
    return (DIRECTORY / "release_0_2_1.sql").read_text().replace(":row_count", str(ROW_COUNTS[variant]))


def has_current_slices(cluster: Cluster) -> bool:
    return bool(cluster.get_database_status("tickets").get("slices", {}).get("state") == "current")


def make_archive(variant: str, flags: list[str]) -> None:
    with Cluster("--gateways=1", *flags, ports=PortBlock(GUARD_PORT, GUARD_PORT)) as cluster:
        url = create_archived_database(cluster, "tickets")
        run_psql(url, "CREATE TABLE early AS SELECT generate_series(1, 1000) AS id")
        cluster.run("db", "clone", "tickets", "clone")
        run_psql(url, read_script(variant) + ACCESS_SCRIPT)
        if variant == "sliced":
            wait_until(lambda: has_current_slices(cluster))
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("CREATE TABLE moments (before_later_script timestamptz)")
            time.sleep(1)
            connection.execute("INSERT INTO moments VALUES (clock_timestamp())")
            time.sleep(1)
        run_psql(url, LATER_SCRIPT)
        time.sleep(ARCHIVING_SECONDS)
        cluster.run("down")
        pack_cluster(cluster, get_archive_path(variant))


if __name__ == "__main__":
    KEY_PATH.write_text(secrets.token_hex(32))
    make_archive("encrypted", [f"--data-key-file={KEY_PATH}"])
    make_archive("sliced", ["--storage-nodes=9", *(f"--node-flag={flag}" for flag in NODE_FLAGS)])
