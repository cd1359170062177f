"""Functions, operators, casts and input formats give PostgreSQL's results, types and SQLSTATEs."""

import os

import psycopg

from function_cases import generate_cases, is_binary_comparable, list_differences

SEED = int(os.environ.get("TUSKER_FUNCTIONS_SEED", "1"))
COUNT_PER_SIGNATURE = int(os.environ.get("TUSKER_FUNCTIONS_COUNT", "20"))


def test_generated_calls(connection, reference_url):
    with psycopg.connect(reference_url, autocommit=True) as reference:
        for server in (connection, reference):
            server.execute("SET TIME ZONE 'America/New_York'")
        cases = generate_cases(reference, SEED, COUNT_PER_SIGNATURE)
        differences = list_differences(reference, connection, [case.to_sql() for case in cases])
        casts = [case.to_sql() for case in cases if is_binary_comparable(case)]
        differences += list_differences(reference, connection, casts, is_binary=True)
    assert not differences, f"{len(differences)} differences:\n" + "\n".join(differences[:30])
