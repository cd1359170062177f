"""Random statements on tables with domains, composite types and the types of extensions.

TUSKER_TYPE_SEEDS sets the number of seeds.
"""

import os

import pytest

from . import outcome, schema
from .campaign import run_seed

VALUES = {
    "citext": ["", "a", "B", "ab", "Ba", "_", "Z"],  # Equal values are also identical.
    "ltree": ["", "a", "a.b", "a.b.c", "a0", "a_b", "B"],
    "varbit": ["", "0", "1", "10", "1000000", "10000000", "100000001"],
    "cidr": ["10.0.0.0/8", "10.0.0.0/16", "10.1.0.0/16", "192.0.2.1/32", "::/0"],
    "price": ["(,)", "(1,)", "(1,a)", "(1,b)", "(-2,a)", '(,"")'],
}
TYPE_DEFINITIONS = [
    "CREATE EXTENSION citext", "CREATE EXTENSION ltree", "CREATE TYPE price AS (amount int, currency text)",
    "CREATE DOMAIN quantity AS int CHECK (VALUE <> 6)", "CREATE DOMAIN label AS varchar(300) DEFAULT 'a'",
    "CREATE DOMAIN charge AS price CHECK ((VALUE).amount < 5)",
]


@pytest.mark.parametrize("seed", range(int(os.environ.get("TUSKER_TYPE_SEEDS", "4"))))
def test_random_statements_agree(reference_url, database_url, monkeypatch, seed):
    for family, values in VALUES.items():
        monkeypatch.setitem(schema.VALUES, family, values)
    monkeypatch.setitem(schema.COLUMN_TYPES, "int8", ["int8", "quantity"])
    monkeypatch.setitem(schema.COLUMN_TYPES, "text", ["text", "label"])
    monkeypatch.setitem(schema.COLUMN_TYPES, "price", ["price", "charge"])
    monkeypatch.setattr(schema, "TYPE_DEFINITIONS", schema.TYPE_DEFINITIONS + TYPE_DEFINITIONS)
    monkeypatch.setattr(schema, "WEIGHTED_FAMILIES", ["int8", *VALUES])
    # Tusker describes a parameter of a domain by its base type.
    monkeypatch.setattr(outcome, "describe_parameters", lambda description: [0] * description.nparams)
    report = run_seed(reference_url, database_url, seed, 400)
    assert not report.differences, "\n".join(report.differences)
    assert report.error_count < report.statement_count / 4, "too many generated statements are invalid"
