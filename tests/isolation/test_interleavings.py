"""The scripts in scripts/. Those that are not tusker-only also run on PostgreSQL, to check the scripts."""

import pytest

from interleaving import load_cases, run_case

CASES = load_cases()
SHARED_CASES = [case for case in CASES if not case.is_tusker_only]


@pytest.fixture(scope="module")
def module_reference_url(postgresql):
    return postgresql.create_database()


@pytest.mark.parametrize("case", CASES, ids=lambda case: case.name)
def test_on_tusker(module_database_url, case):
    run_case(module_database_url, case)


@pytest.mark.parametrize("case", SHARED_CASES, ids=lambda case: case.name)
def test_on_postgresql(module_reference_url, case):
    run_case(module_reference_url, case)
