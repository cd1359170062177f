"""Writes the archive of a storage format with the programs in TUSKER_BIN_DIR.

Run it once for each new format, from tests/: python3 -m formats.make_archive VERSION
"""

import subprocess
import sys
import time
from pathlib import Path

import psycopg

from support.clients import run_psql
from support.cluster import Cluster, wait_until
from support.ports import PortBlock

DIRECTORY = Path(__file__).resolve().parent
# A cluster's addresses are part of its stored state. These ports are above those of the other tests.
GUARD_PORT = 32200
DATABASE_NAME = "stored"
IDLE_SECONDS = 80
# `tusker up` writes these again, or they describe processes that have ended.
EXCLUDED_FILES = ["log", "pid", "config.toml", "*.tmp", "etcd.crt", "etcd.key", "gateway.crt", "gateway.key"]


def reserve_ports(guard_port: int = GUARD_PORT) -> PortBlock:
    """An archive's ports are fixed, so this waits while another test has them."""

    def try_to_reserve() -> PortBlock | None:
        try:
            return PortBlock(guard_port, guard_port)
        except RuntimeError:
            return None

    ports = wait_until(try_to_reserve, timeout_seconds=300)
    assert ports is not None
    return ports


def read_script(version: int) -> str:
    """Each format's data is that of its predecessor, changed by a script of its own."""
    return "".join((DIRECTORY / f"format_{number}.sql").read_text() for number in range(1, version + 1))


def create_archived_database(cluster: Cluster, name: str) -> str:
    """Returns the URL of a database whose stored archive does not expire for ten years."""
    return cluster.run("db", "create", name, "--archive-retention", "3650d").stdout.strip()


def pack_cluster(cluster: Cluster, archive: Path) -> None:
    command = ["tar", "--sparse", "--sort=name", "--owner=0", "--group=0", "-I", "xz -9"]
    command += [f"--exclude={pattern}" for pattern in EXCLUDED_FILES]
    subprocess.run([*command, "-cf", str(archive), "."], cwd=cluster.data_directory, check=True)


def make_archive(version: int) -> None:
    # The small redo memory forces checkpoints, so that the data is partly in pages and partly in the journal.
    flags = ["--gateways", "1", "--node-flag", "storage:--redo-memory-mib=8"]
    with Cluster(*flags, ports=reserve_ports()) as cluster:
        url = cluster.create_database(DATABASE_NAME, min_units=2, max_units=9)
        run_psql(url, read_script(version))
        run_psql(url, f"ALTER DATABASE {DATABASE_NAME} SET lock_timeout = '7s'")
        cluster.run("db", "schedule", DATABASE_NAME, "--at", "2100-01-01T00:00:00Z", "--units=8", "--for=1h")
        # The copies of an idle volume compress their files again, with the second codec.
        time.sleep(IDLE_SECONDS)
        # The crash leaves this transaction for the next opening to roll back. The commit flushes its log.
        unfinished = psycopg.connect(url)
        unfinished.execute("UPDATE all_types SET f = 'uncommitted' WHERE id < 100")
        unfinished.execute("DELETE FROM documents")
        run_psql(url, "UPDATE sales.orders SET total = total WHERE id = 1")
        cluster.run("down")
        unfinished.close()
        pack_cluster(cluster, DIRECTORY / f"format_{version}.tar.xz")


if __name__ == "__main__":
    make_archive(int(sys.argv[1]))
