"""Runs clang-tidy on the source files whose inputs have not passed it before.

A file's inputs are clang-tidy's version and arguments, .clang-tidy, the file's compile commands, and the
contents of everything that it includes. The cache has one empty file for each digest that passed.
"""

import argparse
import functools
import hashlib
import json
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
DATABASE_PATH = REPOSITORY / "build/release/compile_commands.json"
COMMAND = ["clang-tidy-16", "--quiet", "--extra-arg=-Wno-unknown-warning-option", "--extra-arg=-Wno-error"]


@functools.cache
def describe_file(path: str) -> str:
    return f"{path} {hashlib.sha256(Path(path).read_bytes()).hexdigest()}"


def compute_digests(job_count: int) -> dict[Path, str]:
    """The digests do not depend on the repository's path, so checkouts share the cache."""
    inputs: dict[Path, set[str]] = defaultdict(set)
    scan = subprocess.check_output(["clang-scan-deps-16", "-compilation-database", str(DATABASE_PATH),
                                    "-format=experimental-full", f"-j={job_count}"])
    for unit in json.loads(scan)["translation-units"]:
        for command in unit["commands"]:
            inputs[Path(command["input-file"]).resolve()].update(map(describe_file, command["file-deps"]))
    for entry in json.loads(DATABASE_PATH.read_text()):
        if (path := Path(entry["file"]).resolve()) in inputs:
            inputs[path].add(entry["command"])
    version = subprocess.check_output([COMMAND[0], "--version"], text=True)
    common_inputs = [version, *COMMAND, (REPOSITORY / ".clang-tidy").read_text()]
    digests = {}
    for path, lines in inputs.items():
        relative_lines = sorted(line.replace(str(REPOSITORY), "") for line in lines)
        digests[path] = hashlib.sha256("\n".join(common_inputs + relative_lines).encode()).hexdigest()
    return digests


def check_file(path: Path, cache_entry: Path) -> bool:
    result = subprocess.run([*COMMAND, "-p", DATABASE_PATH.parent, path], capture_output=True, text=True)
    if result.returncode == 0:
        cache_entry.touch()
    else:
        print(f"{path}:\n{result.stdout}{result.stderr}", flush=True)
    return result.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("paths", type=lambda text: Path(text).resolve(), nargs="+")
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    digests = compute_digests(arguments.jobs)
    if unknown_paths := [str(path) for path in arguments.paths if path not in digests]:
        parser.error(f"{DATABASE_PATH} has no command for {', '.join(unknown_paths)}")
    entries = {path: arguments.cache_directory / digests[path] for path in arguments.paths}
    changed_entries = {path: entry for path, entry in entries.items() if not entry.exists()}
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(check_file, changed_entries, changed_entries.values()))
    print(f"clang-tidy checked {len(results)} of {len(entries)} files, and {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
