"""A cached pass ends with any change to what its test can use."""

import os
import subprocess
from pathlib import Path

import pytest

from support import pass_cache

FILES = {
    ".gitignore": "build\n",
    "build/release/bin/tusker": "program",
    "docs/manual.md": "text",
    "tests/data.sql": "SELECT 1",
    "tests/helper.py": "",
    "tests/manual_reader.py": "from support.cluster import REPOSITORY",
    "tests/test_plain.py": "import helper",
    "tests/test_importing.py": "from test_plain import helper",
    "tests/test_manual.py": "import manual_reader",
}
MODULES = {"plain", "importing", "manual"}


def compute_digests(root):
    pass_cache.hash_file.cache_clear()
    digests = pass_cache.InputDigests(root, root / "build/release/bin")
    return {name: digests.get_module_digest(root / f"tests/test_{name}.py") for name in MODULES}


@pytest.mark.parametrize("changed_name, expected_modules", [
    ("build/release/bin/tusker", MODULES),
    ("tests/data.sql", MODULES),
    ("tests/new_data.sql", MODULES),
    ("tests/helper.py", MODULES),
    ("tests/test_plain.py", MODULES),
    ("tests/test_importing.py", {"importing", "manual"}),
    ("docs/manual.md", {"manual"}),
])
def test_a_change_invalidates_the_modules_that_can_use_it(tmp_path, changed_name, expected_modules):
    subprocess.run(["git", "init", "--quiet", tmp_path], check=True)
    for name, text in FILES.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    earlier_digests = compute_digests(tmp_path)
    with (tmp_path / changed_name).open("a") as file:
        file.write("\n")
    digests = compute_digests(tmp_path)
    assert {name for name in MODULES if digests[name] != earlier_digests[name]} == expected_modules


def test_a_program_that_has_failed_once_is_never_skipped(tmp_path):
    def run_program(*arguments):
        script = Path(__file__).parents[2] / "scripts/run_cached.sh"
        environment = os.environ | {"TUSKER_PASS_CACHE": str(tmp_path)}
        command = [script, program, *arguments]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        return result.returncode, result.stdout == "ran\n"

    program, status_path = tmp_path / "program", tmp_path / "status"
    program.write_text(f"#!/bin/sh\necho ran; exit $(cat {status_path})")
    program.chmod(0o755)
    status_path.write_text("0")
    assert [run_program("a"), run_program("a"), run_program("b")] == [(0, True), (0, False), (0, True)]
    status_path.write_text("1")
    assert run_program("c") == (1, True)
    status_path.write_text("0")
    assert [run_program("c"), run_program("c")] == [(0, True), (0, True)]
