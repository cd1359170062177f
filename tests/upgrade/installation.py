"""A directory of programs that a test can change while they run, as a package manager does."""

import shutil
from pathlib import Path


def install_programs(source_directory: Path, bin_directory: Path) -> None:
    for path in source_directory.glob("tusker*"):
        if path.name in ("tusker", "tusker-agent"):  # These start the programs beside their real path.
            shutil.copy(path, bin_directory)
        else:
            (bin_directory / path.name).symlink_to(path)


def replace_compute(source_directory: Path, bin_directory: Path) -> None:
    (bin_directory / "tusker-compute").unlink()
    shutil.copy(source_directory / "tusker-compute", bin_directory)
