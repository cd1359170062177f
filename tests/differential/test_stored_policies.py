"""A policy admits the same rows as on PostgreSQL after random DDL, and after a dump and restore.

TUSKER_STORED_POLICY_SEEDS sets the range of seeds, such as 0:500.
"""

import os
import random

import psycopg
import pytest

from support.clients import run_client, run_psql

from .stored_policies import StoredPolicies

SEEDS = range(*map(int, os.environ.get("TUSKER_STORED_POLICY_SEEDS", "0:3").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_policies_keep_their_meaning(database_url, reference_url, seed):
    with (psycopg.connect(reference_url, autocommit=True, prepare_threshold=None) as reference,
          psycopg.connect(database_url, autocommit=True, prepare_threshold=None) as subject):
        policies = StoredPolicies(random.Random(seed), reference, f"stored_policy_user_{seed}")
        policies.create(subject)
        policies.change_schema(subject, change_count=40)
        dump = run_client("pg_dump", "--no-owner", database_url)
        run_psql(database_url, f"DROP TABLE {', '.join(policies.list_tables())} CASCADE;\n{dump}")
        policies.change_schema(subject, change_count=5)
