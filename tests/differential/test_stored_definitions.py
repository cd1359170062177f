"""A definition gives the rows of its query: after random DDL, under other settings and after a restore.

TUSKER_DEFINITION_SEED_COUNT sets the number of seeds.
"""

import os
import random

import psycopg
import pytest

from support.clients import run_client, run_psql

from .stored_definitions import SETUP, Definition, DefinitionGenerator, draw_schema_change

SEEDS = range(int(os.environ.get("TUSKER_DEFINITION_SEED_COUNT", "4")))
DEFINITION_COUNT = 25
SCHEMA_CHANGE_COUNT = 40
USER_SCHEMAS = "(SELECT oid FROM pg_namespace WHERE nspname IN ('public', 'archive', 'staging'))"
LIST_TABLES = f"""SELECT oid::regclass::text, array_agg(attname::text ORDER BY attnum)
    FROM pg_class JOIN pg_attribute ON attrelid = oid
    WHERE relnamespace IN {USER_SCHEMAS} AND relkind = 'r' AND attnum > 0 AND NOT attisdropped
    GROUP BY oid ORDER BY oid"""
LIST_ROUTINES = f"""SELECT oid::regprocedure::text FROM pg_proc
    WHERE pronamespace IN {USER_SCHEMAS} ORDER BY oid"""
GET_ENUM = "SELECT oid::regtype::text FROM pg_type WHERE typtype = 'e'"
# The reader's session differs from the creator's in all that a name or a literal could depend on.
READER_SETTINGS = """SET search_path = archive, staging; SET TIME ZONE 'Asia/Tokyo';
    CREATE TEMP TABLE item (id int); CREATE TEMP TABLE sale (id int)"""

ExpectedRows = list[tuple[Definition, list[str]]]


def read_rows(connection: psycopg.Connection, query: str) -> list[str]:
    return sorted(str(value) for (value,) in connection.execute(query))


def create_definitions(connection: psycopg.Connection, source: random.Random) -> ExpectedRows:
    generator = DefinitionGenerator(source)
    expected: ExpectedRows = []
    while len(expected) < DEFINITION_COUNT:
        definition = generator.draw_definition()
        try:
            rows = read_rows(connection, definition.query)
        except (psycopg.ProgrammingError, psycopg.NotSupportedError):
            continue
        connection.execute(definition.create)
        expected.append((definition, rows))
    return expected


def change_schema(connection: psycopg.Connection, source: random.Random) -> str:
    """Returns the statement, which has succeeded."""
    while True:
        tables = connection.execute(LIST_TABLES).fetchall()
        routines = [name for (name,) in connection.execute(LIST_ROUTINES)]
        statement = draw_schema_change(source, tables, routines, read_rows(connection, GET_ENUM)[0])
        try:
            connection.execute(statement)
            return statement
        except (psycopg.ProgrammingError, psycopg.errors.InvalidParameterValue,
                psycopg.errors.DependentObjectsStillExist):
            continue


def check_definitions(url: str, expected: ExpectedRows, history: list[str]) -> None:
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as reader:
        reader.execute(READER_SETTINGS)
        for definition, rows in expected:
            try:
                actual = read_rows(reader, definition.read)
            except psycopg.Error as error:
                actual = [str(error)]
            assert actual == rows, ";\n".join([definition.create, *history])


@pytest.fixture
def restored_url(cluster):
    name = cluster.make_database_name()
    yield cluster.create_database(name)
    cluster.drop_database(name)


@pytest.mark.parametrize("seed", SEEDS)
def test_definitions_keep_their_results(
    database_url: str, restored_url: str, reference_url: str, seed: int
) -> None:
    source = random.Random(seed)
    history: list[str] = []
    with psycopg.connect(database_url, autocommit=True, prepare_threshold=None) as connection:
        connection.execute(SETUP)
        expected = create_definitions(connection, source)
        for _ in range(SCHEMA_CHANGE_COUNT):
            check_definitions(database_url, expected, history)
            history.append(change_schema(connection, source))
    check_definitions(database_url, expected, history)

    dump = run_client("pg_dump", "--no-owner", "--no-privileges", database_url)
    for url in (restored_url, reference_url):
        run_psql(url, dump)
        check_definitions(url, expected, [*history, f"restored into {url}"])
