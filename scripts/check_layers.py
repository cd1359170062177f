"""Fails if a source file includes a header from a directory that comes after its own in CMakeLists.txt."""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def main() -> int:
    listing = (ROOT / "CMakeLists.txt").read_text().split("set(TUSKER_DIRECTORIES")[1]
    directories = listing[: listing.index(")")].split()
    violation_count = 0
    for index, directory in enumerate(directories):
        later_prefixes = tuple(later.removeprefix("src/") + "/" for later in directories[index + 1:])
        for path in sorted([*(ROOT / directory).rglob("*.h"), *(ROOT / directory).rglob("*.cc")]):
            for header in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
                if header.startswith(later_prefixes):
                    print(f"{path.relative_to(ROOT)} includes {header}, which is in a later directory")
                    violation_count += 1
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
