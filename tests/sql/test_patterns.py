"""Regular expressions, patterns and templates give PostgreSQL's results and SQLSTATEs."""

import os
import random

import psycopg

from differential.patterns import PatternGenerator
from function_cases import list_differences

SEED = int(os.environ.get("TUSKER_FUNCTIONS_SEED", "1"))
STATEMENT_COUNT = int(os.environ.get("TUSKER_PATTERNS_COUNT", "10000"))


def test_generated_patterns(connection, reference_url):
    generator = PatternGenerator(random.Random(SEED))
    statements = ["SET TIME ZONE 'America/St_Johns'"]
    statements += [generator.generate_statement() for _ in range(STATEMENT_COUNT)]
    with psycopg.connect(reference_url, autocommit=True) as reference:
        differences = list_differences(reference, connection, statements)
    assert not differences, f"{len(differences)} differences:\n" + "\n".join(differences[:30])
