"""Writes a cluster directory with the stored definitions of earlier releases.

From tests/: python3 -m formats.make_definitions_archive BIN_DIRECTORY_OF_CFBB598 BIN_DIRECTORY_OF_CE991B7
With only the second directory, it writes the other archives, which have its indexes.
With --semantics BIN_DIRECTORY_OF_CE991B7 BIN_DIRECTORY_OF_C96BEA4, it writes semantics.tar.xz.
"""

import sys
import tempfile
from pathlib import Path

from formats.make_archive import DATABASE_NAME, DIRECTORY, pack_cluster, reserve_ports
from support.clients import run_psql
from support.cluster import Cluster

ARCHIVE = DIRECTORY / "definitions.tar.xz"
ROUTINE_INDEXES_ARCHIVE = DIRECTORY / "routine_indexes.tar.xz"
CALLER_SETTINGS_ARCHIVE = DIRECTORY / "caller_settings.tar.xz"
EXPRESSION_COLLATIONS_ARCHIVE = DIRECTORY / "expression_collations.tar.xz"
SEMANTICS_ARCHIVE = DIRECTORY / "semantics.tar.xz"


def make_archive(bin_directories: list[Path], script_names: list[str], archive: Path) -> None:
    """Each release opens what its predecessor wrote, and runs its own script."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        previous = None
        for number, bin_directory in enumerate(bin_directories, start=1):
            with Cluster("--gateways", "1", ports=reserve_ports(), archive=previous,
                         bin_directory=bin_directory) as cluster:
                if previous is None:
                    cluster.run("db", "create", DATABASE_NAME)
                url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
                run_psql(url, (DIRECTORY / script_names[number - 1]).read_text())
                cluster.run("down")
                is_last = number == len(bin_directories)
                previous = archive if is_last else Path(temporary_directory) / f"{number}.tar.xz"
                pack_cluster(cluster, previous)


if __name__ == "__main__":
    directories = [Path(argument) for argument in sys.argv[1:]]
    if sys.argv[1] == "--semantics":
        make_archive(directories[1:], ["semantics_1.sql", "semantics_2.sql"], SEMANTICS_ARCHIVE)
    elif len(directories) == 1:
        make_archive(directories, ["routine_indexes.sql"], ROUTINE_INDEXES_ARCHIVE)
        make_archive(directories, ["caller_settings.sql"], CALLER_SETTINGS_ARCHIVE)
        make_archive(directories, ["expression_collations.sql"], EXPRESSION_COLLATIONS_ARCHIVE)
    else:
        make_archive(directories, ["definitions_1.sql", "definitions_2.sql"], ARCHIVE)
