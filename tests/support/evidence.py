"""Keeps what explains a failure: the nodes' logs, and how near each wait came to its timeout."""

import contextlib
import os
import re
import shutil
from collections.abc import Generator
from pathlib import Path
from typing import Any

import pytest

FAILURES_DIRECTORY = Path(__file__).resolve().parents[2] / "build/logs/failures"
LOG_PATTERNS = ("nodes/*/log", "nodes/*/data/computes/*/log")
MIN_REPORTED_TIMEOUT_SHARE = 0.5
TIMEOUT_SHARE_PROPERTY = "timeout_share"

# Those of the clusters that this process runs.
data_directories: set[Path] = set()
_timeout_shares: list[float] = []


def save_logs(data_directory: Path) -> None:
    """Copies a cluster's logs to a directory that is named after the current test."""
    test_name = re.sub(r"[^\w.-]+", "_", os.environ.get("PYTEST_CURRENT_TEST", "no_test"))[-180:]
    for pattern in LOG_PATTERNS:
        for path in data_directory.glob(pattern):
            destination = FAILURES_DIRECTORY / test_name / path.relative_to(data_directory.parent)
            destination.parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):  # An agent removes the log of a dropped database.
                shutil.copy(path, destination)


def record_wait(elapsed_seconds: float, timeout_seconds: float) -> None:
    if timeout_seconds > 0 and elapsed_seconds >= MIN_REPORTED_TIMEOUT_SHARE * timeout_seconds:
        _timeout_shares.append(elapsed_seconds / timeout_seconds)


class EvidencePlugin:
    def __init__(self) -> None:
        self._timeout_share_by_test: dict[str, float] = {}

    @pytest.hookimpl(hookwrapper=True)  # type: ignore[misc]
    def pytest_runtest_makereport(self) -> Generator[None, Any, None]:
        report = (yield).get_result()
        if _timeout_shares:
            report.user_properties.append((TIMEOUT_SHARE_PROPERTY, max(_timeout_shares)))
            _timeout_shares.clear()
        if report.failed:
            for data_directory in data_directories.copy():
                save_logs(data_directory)

    def pytest_runtest_logreport(self, report: Any) -> None:
        if share := dict(report.user_properties).get(TIMEOUT_SHARE_PROPERTY):
            self._timeout_share_by_test[report.nodeid] = share

    def pytest_terminal_summary(self, terminalreporter: Any) -> None:
        for test_id, share in sorted(self._timeout_share_by_test.items(), key=lambda entry: -entry[1]):
            terminalreporter.write_line(f"a wait took {share:.0%} of its timeout in {test_id}")
        if terminalreporter.stats.keys() & {"failed", "error"}:
            terminalreporter.write_line(f"The logs of the failed tests' clusters are in {FAILURES_DIRECTORY}")
