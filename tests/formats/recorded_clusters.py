"""Clusters that a test has prepared on an earlier release, stored in recorded/ under the test's name.

To record a new or changed test, set TUSKER_RECORD_FROM to a directory that has the programs of each release
in a subdirectory named after its commit, and run the test.
"""

import ast
import contextlib
import os
import re
import shutil
import subprocess
import tempfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from formats.make_archive import DIRECTORY, pack_cluster, reserve_ports
from support.cluster import Cluster

FORMAT_2_RELEASE = "ce991b7"
SEMANTICS_0_RELEASE = "c96bea4"  # The last one whose NULLIF widens its first argument.
FORMAT_3_RELEASE = "3571bf99"  # 0.2.0
# A cluster's addresses are part of its stored state. These ports are below those of the other tests.
GUARD_PORTS = range(6800, 7800, 202)


def record_cluster(release: str, prepare: Callable[[Cluster], object], path: Path, guard_port: int,
                   flags: tuple[str, ...]) -> None:
    bin_directory = Path(os.environ["TUSKER_RECORD_FROM"]) / release
    with (tempfile.TemporaryDirectory() as archive_directory,
          Cluster("--gateways=1", "--archive-dir", archive_directory, *flags, ports=reserve_ports(guard_port),
                  bin_directory=bin_directory) as cluster):
        (cluster.data_directory / "recorded_archive").symlink_to(archive_directory)
        (cluster.data_directory / "recorded_result").write_text(repr(prepare(cluster)))
        cluster.run("down")
        (cluster.data_directory / "recorded_archive").unlink()
        shutil.copytree(archive_directory, cluster.data_directory / "recorded_archive")
        pack_cluster(cluster, path)


@contextlib.contextmanager
def extract_recording(
    release: str, prepare: Callable[[Cluster], object], *flags: str
) -> Iterator[tuple[Path, int, Path, Any]]:
    """Yields the recording's path, its guard port, a copy of its archive, and what `prepare` returned."""
    test_name = os.environ["PYTEST_CURRENT_TEST"].partition("::test_")[2].rpartition(" ")[0]
    name = re.sub(r"\W+", "_", test_name).strip("_")
    path = DIRECTORY / "recorded" / f"{name}.tar.xz"
    guard_port = GUARD_PORTS[zlib.crc32(name.encode()) % len(GUARD_PORTS)]
    if "TUSKER_RECORD_FROM" in os.environ:
        record_cluster(release, prepare, path, guard_port, flags)
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["tar", "-xof", path, "-C", directory, "./recorded_archive", "./recorded_result"],
                       check=True)
        result = ast.literal_eval(Path(directory, "recorded_result").read_text())
        yield path, guard_port, Path(directory, "recorded_archive"), result


@contextlib.contextmanager
def open_upgraded_cluster(
    release: str, prepare: Callable[[Cluster], object], *flags: str
) -> Iterator[tuple[Cluster, Any]]:
    """Yields this build on the cluster that `prepare` has left on `release`, and what that returned."""
    with (extract_recording(release, prepare, *flags) as (path, guard_port, archive_directory, result),
          Cluster("--archive-dir", str(archive_directory), ports=reserve_ports(guard_port),
                  archive=path) as cluster):
        yield cluster, result


@contextlib.contextmanager
def open_upgraded_shop(
    release: str, prepare: Callable[[psycopg.Connection[Any]], object]
) -> Iterator[tuple[Cluster, psycopg.Connection[Any], Any]]:
    """Likewise for a database named shop. `prepare` gets a connection to it."""

    def prepare_database(cluster: Cluster) -> object:
        url = cluster.create_database("shop")
        with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
            return prepare(connection)

    with open_upgraded_cluster(release, prepare_database) as (cluster, result):
        url = cluster.run("db", "url", "shop").stdout.strip()
        with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
            yield cluster, connection, result


@contextlib.contextmanager
def open_upgraded_database(
    release: str, prepare: Callable[[psycopg.Connection[Any]], object]
) -> Iterator[psycopg.Connection[Any]]:
    with open_upgraded_shop(release, prepare) as (_, connection, _):
        yield connection
