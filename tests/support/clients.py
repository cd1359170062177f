"""Runs PostgreSQL 15's client programs."""

import subprocess

from support.postgresql import POSTGRESQL_BIN_DIRECTORY


def run_client(program: str, *arguments: object, input_text: str | None = None, timeout: float = 300) -> str:
    """Returns the standard output, and raises if the program fails."""
    command = [str(POSTGRESQL_BIN_DIRECTORY / program), *map(str, arguments)]
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout)
    if result.returncode != 0:
        raise RuntimeError(f"{program} failed:\n{result.stdout[-2000:]}{result.stderr[-4000:]}")
    return result.stdout


def run_psql(url: str, script: str, *flags: str) -> str:
    """Stops at the first error."""
    arguments = ["--no-psqlrc", "--quiet", "--set=ON_ERROR_STOP=1", *flags, url]
    return run_client("psql", *arguments, input_text=script)
