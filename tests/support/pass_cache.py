"""Skips a test that has passed with exactly the same inputs, and has never failed with them.

scripts/test.sh sets TUSKER_PASS_CACHE to a directory for today, this system and these settings. Within it,
a test's digest covers the programs, every file of SHARED_PATHS other than test modules, its own module, and
the test modules that it names. It covers the whole tree if one of the modules that it reaches can refer to
the repository's root. Tests that are marked `timing` depend on the machine's speed, and always run.
"""

import functools
import hashlib
import os
import re
import subprocess
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import pytest

from support import cluster
from support.scheduling import get_test_id, has_module_fixture

SHARED_PATHS = ("bench", "packaging", "scripts", "setup.cfg", "tests")
ROOT_PATTERN = re.compile(r"\bREPOSITORY\b|\.parents\[|\.parent\.parent\b")
# These use the root only to find the build directory, or to compute the digests.
BUILD_PATH_MODULES = {"cluster", "evidence", "pass_cache", "s3_server"}
DIGEST_PROPERTY = "input_digest"


@functools.cache
def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def hash_files(paths: Iterable[Path], root: Path) -> str:
    lines = sorted(f"{path.relative_to(root)} {hash_file(path)}" for path in paths)
    return hashlib.sha256("\n".join(lines).encode()).hexdigest()


def is_test_module(path: Path) -> bool:
    return path.name.startswith("test_") and path.suffix == ".py"


class InputDigests:
    def __init__(self, root: Path, bin_directory: Path) -> None:
        self._root = root
        command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
        names = subprocess.check_output(command, cwd=root, text=True).split("\0")
        self._paths = [root / name for name in names if (root / name).is_file()]
        self._modules_by_name: dict[str, list[Path]] = defaultdict(list)
        for path in self._paths:
            if path.suffix == ".py":
                self._modules_by_name[path.stem].append(path)
        shared_paths = [path for path in self._paths
                        if path.relative_to(root).parts[0] in SHARED_PATHS and not is_test_module(path)]
        programs = [path for path in bin_directory.glob("tusker*") if path.is_file()]
        # Some tests look at the name of the build.
        self._shared_digest = hash_files(shared_paths, root) + hash_files(programs, bin_directory.parents[1])
        self.get_module_digest = functools.cache(self._compute_module_digest)
        self._list_named_modules = functools.cache(self._find_named_modules)

    def _find_named_modules(self, module: Path) -> set[Path]:
        words = set(re.findall(r"\w+", module.read_text()))
        return {path for name in words & self._modules_by_name.keys() for path in self._modules_by_name[name]}

    def _compute_module_digest(self, module: Path) -> str:
        modules, pending = {module}, [module]
        while pending:
            named_modules = self._list_named_modules(pending.pop()) - modules
            modules |= named_modules
            pending += named_modules
        reads_tree = any(path.stem not in BUILD_PATH_MODULES and ROOT_PATTERN.search(path.read_text())
                         for path in modules)
        return self._shared_digest + hash_files(self._paths if reads_tree else modules, self._root)


class PassCachePlugin:
    def __init__(self, config: Any) -> None:
        self._is_worker = hasattr(config, "workerinput")
        directory = os.environ.get("TUSKER_PASS_CACHE")
        self._directory = Path(directory) if directory else None
        self._passed_digests: set[str] = set()
        self._has_teardown_failed = False

    def pytest_collection_modifyitems(self, items: list[Any]) -> None:
        if not self._directory:
            return
        digests = InputDigests(cluster.REPOSITORY, cluster.BIN_DIRECTORY)
        incomplete_modules = set()
        cached_items = []
        for item in items:
            text = digests.get_module_digest(item.path) + get_test_id(item.nodeid)
            digest = hashlib.sha256(text.encode()).hexdigest()
            item.user_properties.append((DIGEST_PROPERTY, digest))
            if ((self._directory / f"{digest}.passed").exists() and not item.get_closest_marker("timing")
                    and not (self._directory / f"{digest}.failed").exists()):
                cached_items.append(item)
            else:
                incomplete_modules.add(item.path)
        for item in cached_items:
            # Tests that share a module's fixture may depend on each other.
            if not (has_module_fixture(item) and item.path in incomplete_modules):
                item.add_marker(pytest.mark.skip(reason="has passed with the same inputs"))

    def pytest_runtest_logreport(self, report: Any) -> None:
        digest = dict(report.user_properties).get(DIGEST_PROPERTY)
        if not self._directory or self._is_worker or not digest:
            return
        if report.failed:
            (self._directory / f"{digest}.failed").touch()
            self._has_teardown_failed |= report.when == "teardown"
        elif report.when == "call" and (report.passed or hasattr(report, "wasxfail")):
            self._passed_digests.add(digest)

    def pytest_sessionfinish(self, exitstatus: int) -> None:
        # A shared cluster reports a crash only when it closes, and any of its tests may have caused it.
        has_finished = exitstatus in (pytest.ExitCode.OK, pytest.ExitCode.TESTS_FAILED)
        if self._directory and has_finished and not self._has_teardown_failed:
            for digest in self._passed_digests:
                (self._directory / f"{digest}.passed").touch()
