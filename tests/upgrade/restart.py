"""Upgrades a cluster by stopping it, and starting this build on its data."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg

from support.cluster import BIN_DIRECTORY, Cluster


@contextlib.contextmanager
def open_upgraded_database(
    old_directory: Path, prepare: Callable[[psycopg.Connection[Any]], object]
) -> Iterator[psycopg.Connection[Any]]:
    """Calls `prepare` with a connection to the earlier release, and yields one to this build."""
    with Cluster("--gateways", "1", bin_directory=old_directory) as cluster:
        url = cluster.create_database("shop")
        with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
            prepare(connection)
        cluster.run("down")
        cluster.bin_directory = BIN_DIRECTORY
        cluster.run("up")
        with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
            yield connection
