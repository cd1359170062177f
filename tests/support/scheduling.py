"""Starts the longest tests first, and sends those that share a module's fixture to one worker."""

import json
import os
from collections import defaultdict
from pathlib import Path
from typing import Any

import pytest

HEAVY_SECONDS = 60.0
# Shorter tests keep their order, in which neighbors share fixtures.
MIN_REORDERED_SECONDS = 10.0


def get_test_id(node_id: str) -> str:
    """xdist appends @GROUP to the ids of grouped tests."""
    stem = Path(node_id.partition("::")[0]).stem
    return node_id.removesuffix(f"@{stem}")


def has_module_fixture(item: Any) -> bool:
    return any(fixtures[-1].scope == "module" for fixtures in item._fixtureinfo.name2fixturedefs.values())


class SchedulingPlugin:
    """TUSKER_DURATIONS_FILE names the JSON file with the seconds of each test's last pass."""

    def __init__(self, config: Any) -> None:
        self._is_worker = hasattr(config, "workerinput")
        path = os.environ.get("TUSKER_DURATIONS_FILE")
        self._path = Path(path) if path else None
        self._seconds_by_test: dict[str, float] = {}
        if self._path and self._path.exists():
            self._seconds_by_test = json.loads(self._path.read_text())

    @pytest.hookimpl(tryfirst=True)  # type: ignore[misc]
    def pytest_collection_modifyitems(self, items: list[Any]) -> None:
        def get_group(item: Any) -> str:
            return str(item.path) if has_module_fixture(item) else str(item.nodeid)

        seconds_by_group: dict[str, float] = defaultdict(float)
        for item in items:
            default_seconds = HEAVY_SECONDS if item.get_closest_marker("heavy") else 0.0
            seconds_by_group[get_group(item)] += self._seconds_by_test.get(item.nodeid, default_seconds)
            if has_module_fixture(item):
                item.add_marker(pytest.mark.xdist_group(item.path.stem))
        items.sort(key=lambda item: -max(seconds_by_group[get_group(item)], MIN_REORDERED_SECONDS))

    def pytest_runtest_logreport(self, report: Any) -> None:
        if report.when == "call" and report.passed:
            self._seconds_by_test[get_test_id(report.nodeid)] = round(report.duration, 2)

    def pytest_sessionfinish(self) -> None:
        if self._path and not self._is_worker:
            temporary_path = self._path.with_suffix(f".{os.getpid()}")
            temporary_path.write_text(json.dumps(self._seconds_by_test, indent=0))
            temporary_path.replace(self._path)
