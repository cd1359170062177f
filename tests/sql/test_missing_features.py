"""What PostgreSQL has either works or fails with 0A000 and its name. It is never reported as unknown."""

import psycopg
import pytest

UNKNOWN_OBJECT_SQLSTATES = ("42883", "42704", "42P01")
TYPE_SUBSTITUTES = {
    **dict.fromkeys(('"any"', "anyelement", "anynonarray", "anycompatible"), "integer"),
    **dict.fromkeys(("anyarray", "anycompatiblearray"), "integer[]"),
    "anyenum": "seat_state",
    "anyrange": "int4range",
    "anymultirange": "int4multirange",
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


def test_parameter_types(connection, reference):
    types = reference.execute("""
        SELECT each.oid, base.typname FROM pg_type base, unnest(ARRAY[base.oid, base.typarray]) each(oid)
        WHERE each.oid BETWEEN 1 AND 9999 AND base.typtype IN ('b', 'r', 'm') AND base.typname !~ '^_'
    """).fetchall()
    assert len(types) > 100
    for type_oid, name in types:
        for statement in (b"SELECT $1::text", b"SELECT $1 IS NULL", b"SELECT 1"):
            result = connection.pgconn.exec_params(statement, [None], [type_oid])
            sqlstate, message = (result.error_field(ord(field)) for field in "CM")
            assert sqlstate is None or (sqlstate == b"0A000" and name in message.decode()), (name, message)


@pytest.mark.parametrize("feature, statement", [
    ("MERGE", "MERGE INTO seat USING (SELECT $1::int AS id) s ON s.id = seat.id WHEN MATCHED THEN DELETE"),
    ("ROLLUP", "SELECT max(id) FROM seat WHERE id > $1 GROUP BY ROLLUP (id)"),
    ("TABLESAMPLE", "SELECT id FROM seat TABLESAMPLE SYSTEM (50) WHERE id > $1"),
])
def test_syntax_with_parameters_and_in_routines(connection, feature, statement):
    connection.execute("CREATE TABLE seat (id int)")
    sqlstate, message = prepare_statement(connection, statement)
    assert sqlstate == "0A000" and feature in message
    bodies = [("sql", statement), ("sql", f"{statement}; SELECT 1")] + [
        ("plpgsql", body) for body in (
            f"BEGIN {statement}; END",
            f"BEGIN RETURN QUERY {statement}; END",
            f"BEGIN RETURN QUERY EXECUTE '{statement}' USING 1; END",
            f"DECLARE r record; BEGIN FOR r IN {statement} LOOP END LOOP; END",
            f"DECLARE r record; BEGIN {statement} INTO r; END",
        )
    ]
    for language, body in bodies:
        with pytest.raises(psycopg.errors.FeatureNotSupported) as raised:
            connection.execute(f"""CREATE FUNCTION list_ids(int) RETURNS SETOF int LANGUAGE {language}
                                   AS $${body}$$; SELECT list_ids(1)""")
        assert feature in raised.value.diag.message_primary, body


@pytest.mark.parametrize("query", [
    "SELECT (CASE WHEN id > 0 THEN s ELSE ROW(1) END).id FROM seat s",
    """WITH RECURSIVE tree AS (SELECT s AS node FROM seat s UNION ALL SELECT ROW((node).id::text) FROM tree)
       SELECT FROM tree""",
])
def test_fields_of_rows_without_a_type(connection, query):
    connection.execute("CREATE TABLE seat (id int)")
    assert prepare_statement(connection, query)[0] == "0A000"


def test_client_encodings(connection, reference):
    def set_encoding(session, name):
        session.pgconn.exec_(f"SET client_encoding = '{name}'".encode())
        result = session.pgconn.exec_("""SELECT concat_ws(' ', current_setting('client_encoding'), upper('é'),
            pg_encoding_to_char(pg_char_to_encoding(pg_client_encoding())))""".encode())
        return result.get_value(0, 0), session.pgconn.parameter_status(b"client_encoding")

    for name in ("sql_ascii", "Unicode"):
        assert set_encoding(connection, name) == set_encoding(reference, name)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="LATIN1"):
        connection.execute("SET client_encoding = 'LATIN1'")
