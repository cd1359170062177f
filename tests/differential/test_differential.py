"""Tusker and PostgreSQL 15 agree on the scripts and on a few seeds. README.md describes longer runs."""

import pathlib

import pytest

from .campaign import SCRIPT_DIRECTORY, run_script, run_seed
from .outcome import Protocol

SCRIPT_PATHS = sorted(SCRIPT_DIRECTORY.glob("*.sql"))
STATEMENTS_PER_SEED = 600


@pytest.mark.parametrize("protocol", [Protocol.SIMPLE, Protocol.EXTENDED], ids=["simple", "extended"])
@pytest.mark.parametrize("path", SCRIPT_PATHS, ids=[path.stem for path in SCRIPT_PATHS])
def test_script_agrees(reference_url: str, database_url: str, path: pathlib.Path, protocol: Protocol) -> None:
    report = run_script(reference_url, database_url, path, protocol)
    assert not report.differences, "\n".join(report.differences)


@pytest.mark.parametrize("seed", range(12))
def test_random_statements_agree(reference_url: str, module_database_url: str, seed: int) -> None:
    report = run_seed(reference_url, module_database_url, seed, STATEMENTS_PER_SEED)
    assert not report.differences, "\n".join(report.differences)
    assert report.error_count < report.statement_count / 5, "too many generated statements are invalid"
