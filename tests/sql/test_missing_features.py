"""What PostgreSQL has either works or fails with 0A000 and its name. It is never reported as unknown."""

import psycopg
import pytest

UNKNOWN_OBJECT_SQLSTATES = ("42883", "42704", "42P01")
TYPE_SUBSTITUTES = {
    **dict.fromkeys(('"any"', "anyelement", "anynonarray", "anycompatible"), "integer"),
    **dict.fromkeys(("anyarray", "anycompatiblearray"), "integer[]"),
    "anyenum": "seat_state",
}
# SQL cannot pass the type internal. Ordered-set aggregates have their own syntax.
FUNCTION_QUERY = """
    SELECT proname, prokind = 'w', proargtypes::regtype[]::text[] FROM pg_proc
    WHERE pronamespace = 'pg_catalog'::regnamespace AND 'internal'::regtype <> ALL (proargtypes)
    AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate WHERE aggkind <> 'n')
"""
OPERATOR_QUERY = (
    "SELECT oprname, array_remove(ARRAY[oprleft, oprright], 0)::regtype[]::text[] FROM pg_operator"
)
RELATION_QUERY = "SELECT relname, oid::regclass::text FROM pg_class WHERE relkind IN ('r', 'v')"


@pytest.fixture
def reference(reference_url):
    with psycopg.connect(reference_url, autocommit=True) as opened:
        yield opened


@pytest.fixture(autouse=True)
def create_enum(connection):
    connection.execute("CREATE TYPE seat_state AS ENUM ()")


def prepare_statement(connection, statement):
    """Returns the SQLSTATE and the message, which are empty if there is no error."""
    result = connection.pgconn.prepare(b"", statement.encode())
    return [(result.error_field(ord(field)) or b"").decode() for field in "CM"]


def make_arguments(connection, type_names):
    """An argument of a type that Tusker lacks is None."""
    arguments = [f"NULL::{TYPE_SUBSTITUTES.get(name, name)}" for name in type_names]
    return [
        None if prepare_statement(connection, f"SELECT {argument}")[0] else argument for argument in arguments
    ]


def assert_none_unknown(connection, statements):
    assert len(statements) > 100
    unknown = [
        text for text in statements if prepare_statement(connection, text)[0] in UNKNOWN_OBJECT_SQLSTATES
    ]
    assert not unknown, "\n".join(unknown)


def test_functions(connection, reference):
    statements = []
    for name, is_window, type_names in reference.execute(FUNCTION_QUERY):
        arguments = ", ".join(
            f"NULL::{TYPE_SUBSTITUTES.get(type_name, type_name)}" for type_name in type_names
        )
        statements.append(f'SELECT pg_catalog."{name}"({arguments}){" OVER ()" * is_window}')
    assert_none_unknown(connection, statements)
    assert prepare_statement(connection, "SELECT to_tsquery('a')") == [
        "0A000",
        "function to_tsquery is not supported",
    ]


def test_operators(connection, reference):
    statements = []
    for name, type_names in reference.execute(OPERATOR_QUERY):
        if any(arguments := make_arguments(connection, type_names)) and (
            all(arguments) or "jsonb" in type_names
        ):
            *left, right = [argument or "NULL" for argument in arguments]
            statements.append(f"SELECT {''.join(left)} {name} {right}")
    assert_none_unknown(connection, statements)


def test_system_relations(connection, reference):
    assert_none_unknown(connection, [f"SELECT FROM {name}" for _, name in reference.execute(RELATION_QUERY)])


def test_settings(connection, reference):
    for (name,) in reference.execute("SELECT name FROM pg_settings"):
        try:
            connection.execute(f'SHOW "{name}"')
        except psycopg.errors.FeatureNotSupported as error:
            assert name in str(error)
