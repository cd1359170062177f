"""Functions, operators, casts and input formats give PostgreSQL's results, types and SQLSTATEs."""

import os

import psycopg

from function_cases import generate_cases, is_binary_comparable, run_case

SEED = int(os.environ.get("TUSKER_FUNCTIONS_SEED", "1"))
COUNT_PER_SIGNATURE = int(os.environ.get("TUSKER_FUNCTIONS_COUNT", "20"))


def test_generated_calls(connection, reference_url):
    differences = []
    with psycopg.connect(reference_url, autocommit=True) as reference:
        for server in (connection, reference):
            server.execute("SET TIME ZONE 'America/New_York'")
        for case in generate_cases(reference, SEED, COUNT_PER_SIGNATURE):
            for is_binary in (False, True) if is_binary_comparable(case) else (False,):
                expected = run_case(reference, case, is_binary)
                actual = run_case(connection, case, is_binary)
                if actual != expected:
                    differences.append(f"{case.to_sql()}\n  expected {expected}\n  actual   {actual}")
    assert not differences, f"{len(differences)} differences:\n" + "\n".join(differences[:30])
