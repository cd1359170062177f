"""A file of a later format is refused and left as it is. storage_test covers a storage node's files."""

import struct
import subprocess
from pathlib import Path

import pytest

from support.cluster import BIN_DIRECTORY, Cluster

VERSION_OFFSET = 4


@pytest.fixture(scope="module")
def stopped_cluster():
    with Cluster("--gateways", "1") as cluster:
        cluster.create_database("stored")
        cluster.run("down")
        yield cluster


@pytest.mark.parametrize(
    "role, pattern", [("agent", "data/usage"), ("agent", "data/computes/*/config"), ("gateway", "routes")]
)
def test_state_file_of_a_later_format_is_refused(stopped_cluster, role, pattern):
    directory = Path(stopped_cluster.data_directory, "nodes", f"{role}-1")
    (path,) = directory.glob(pattern)
    original = path.read_bytes()
    later = bytearray(original)
    struct.pack_into("<I", later, VERSION_OFFSET, 2)
    path.write_bytes(later)
    try:
        command = [BIN_DIRECTORY / f"tusker-{role}", "--config", directory / "config.toml"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=30)
        assert result.returncode == 1
        assert f"{path}: format version 2 is not known" in result.stderr
        assert path.read_bytes() == later
    finally:
        path.write_bytes(original)
