"""The programs of the previous release, from which a rolling upgrade starts."""

import os
from pathlib import Path

import pytest

PREVIOUS_COMMIT = "ca77e7f9"  # 0.2.1. scripts/test.sh reads this line, and builds the commit.
CACHE_DIRECTORY = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "tusker"
PREVIOUS_DIRECTORY = Path(
    os.environ.get("TUSKER_PREVIOUS_BIN_DIR", CACHE_DIRECTORY / "releases" / PREVIOUS_COMMIT)
).resolve()

needs_previous_release = pytest.mark.skipif(
    not (PREVIOUS_DIRECTORY / "tusker").exists(), reason=f"{PREVIOUS_DIRECTORY} has no programs"
)
