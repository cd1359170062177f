"""Random schema changes and writes leave the same catalog and rows as on PostgreSQL.

TUSKER_SCHEMA_SEED_COUNT sets the number of seeds.
"""

import contextlib
import os
import random

import pytest

from .campaign import SCRIPT_DIRECTORY, read_script
from .outcome import Request, ServerPair
from .queries import QueryGenerator
from .schema import generate_schema
from .syntax import render_request

SEEDS = range(int(os.environ.get("TUSKER_SCHEMA_SEED_COUNT", "3")))
STATEMENTS_PER_SEED = 300
TYPES = ["int", "int", "int", "bigint", "smallint", "text", "varchar(3)", "numeric"]
ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]
IN_SCHEMA = "relnamespace = current_schema::regnamespace"
LIST_RELATIONS = f"""SELECT relname, relkind, string_agg(attname, ',' ORDER BY attnum)
    FROM pg_class JOIN pg_attribute ON attrelid = oid
    WHERE {IN_SCHEMA} AND attnum > 0 AND NOT attisdropped GROUP BY 1, 2"""
LIST_CONSTRAINTS = f"""SELECT relname, conname FROM pg_constraint JOIN pg_class c ON c.oid = conrelid
    WHERE {IN_SCHEMA}"""
CATALOG_QUERIES = [
    f"""SELECT relname, attname, attnum, format_type(atttypid, atttypmod), attnotnull, atthasdef
        FROM pg_class JOIN pg_attribute ON attrelid = oid
        WHERE {IN_SCHEMA} AND relkind <> 'i' AND attnum > 0 AND NOT attisdropped""",
    f"""SELECT relname, conname, contype, convalidated,
          CASE WHEN contype <> 'c' THEN pg_get_constraintdef(k.oid) END
        FROM pg_constraint k JOIN pg_class c ON c.oid = conrelid WHERE {IN_SCHEMA}""",
    f"""SELECT relname, indrelid::regclass::text, indkey, indoption, indisunique, indpred IS NULL
        FROM pg_index JOIN pg_class ON oid = indexrelid WHERE {IN_SCHEMA}""",
]


class SchemaChangeGenerator:
    """Draws statements for the objects that the reference has now."""

    def __init__(self, servers: ServerPair, source: random.Random) -> None:
        self.random = source
        self.relations: dict[str, dict[str, list[str]]] = {"r": {}, "v": {}, "i": {}}
        for name, kind, columns in self.query(servers, LIST_RELATIONS):
            self.relations[kind][name] = columns.split(",")
        self.constraints = self.query(servers, LIST_CONSTRAINTS) or [["missing", "missing"]]

    @staticmethod
    def query(servers: ServerPair, text: str) -> list[list[str]]:
        rows = servers.reference.execute(Request(text)).rows
        return [[(value or b"").decode() for value in row] for row in rows]

    def pick(self, *choices: str) -> str:
        return self.random.choice(choices)

    def pick_relation(self, kinds: str) -> tuple[str, list[str]]:
        candidates = [item for kind in kinds for item in self.relations[kind].items()]
        return self.random.choice(candidates or [("missing", ["missing"])])

    def make_name(self, prefix: str) -> str:
        return f"{prefix}{self.random.randrange(12)}"

    def make_value(self) -> str:
        return "NULL" if self.random.random() < 0.08 else f"'{self.random.randrange(6)}'"

    def make_column(self, name: str) -> str:
        constraint = self.pick("", "", "", "NOT NULL", "UNIQUE")
        return (
            f"{name} {self.pick(*TYPES)} {self.pick('', f'DEFAULT {self.random.randrange(6)}')} {constraint}"
        )

    def make_constraint(self, columns: list[str]) -> str:
        key = ", ".join(self.random.sample(columns, min(len(columns), self.random.choice([1, 1, 2]))))
        parent, parent_columns = self.pick_relation("r")
        foreign_key = (
            f"FOREIGN KEY ({self.pick(*columns)}) REFERENCES {parent} "
            f"{self.pick('', f'({self.pick(*parent_columns)})')} "
            f"ON DELETE {self.pick(*ACTIONS)} ON UPDATE {self.pick(*ACTIONS)} {self.pick('', 'NOT VALID')}"
        )
        check = f"CHECK (concat({self.pick(*columns)}) <> '5') {self.pick('', 'NOT VALID')}"
        return self.pick(f"PRIMARY KEY ({key})", f"UNIQUE ({key})", check, foreign_key, foreign_key)

    def generate_write(self) -> str:
        table, columns = self.pick_relation("r")
        column = self.pick(*columns)
        insert = f"INSERT INTO {table} VALUES ({', '.join(self.make_value() for _ in columns)})"
        condition = f"WHERE {self.pick(*columns)} = {self.make_value()}"
        return self.pick(
            *[insert] * 4,
            f"{insert} ON CONFLICT DO NOTHING",
            f"UPDATE {table} SET {column} = {self.pick(self.make_value(), 'DEFAULT')} {condition}",
            f"DELETE FROM {table} {condition}",
            f"SELECT * FROM {table} {condition}",
        )

    def generate_schema_change(self) -> str:
        table, columns = self.pick_relation("r")
        source, source_columns = self.pick_relation("rv")
        column = self.pick(*columns)
        new_type = self.pick(*TYPES)
        cascade = self.pick("", "CASCADE")
        owner, constraint = self.random.choice(self.constraints)
        definitions = ", ".join(self.make_column(f"c{number}") for number in range(3))
        create = f"CREATE TABLE {self.make_name('t')} ({definitions}{self.pick('', ', PRIMARY KEY (c0)')})"
        index_key = self.pick(column, f"{column} DESC", f"({column}::text || 'x'), {self.pick(*columns)}")
        alter = f"ALTER TABLE {table}"
        if len(self.relations["r"]) < 3:
            return create
        return self.pick(
            *[f"{alter} ADD {self.make_constraint(columns)}"] * 5,
            f"{alter} ADD {self.make_column(self.make_name('c'))}",
            f"{alter} DROP {column} {cascade}" if len(columns) > 1 else f"DROP TABLE {table} CASCADE",
            f"{alter} ALTER {column} TYPE {new_type} {self.pick('', f'USING {column}::{new_type}')}",
            f"{alter} ALTER {column} {self.pick('SET', 'DROP')} NOT NULL",
            f"{alter} ALTER {column} {self.pick('DROP DEFAULT', 'SET DEFAULT 1')}",
            f"ALTER TABLE {source} RENAME {self.pick(*source_columns)} TO {self.make_name('c')}",
            f"ALTER TABLE {source} RENAME TO {self.make_name('t')}",
            f"ALTER TABLE {owner} DROP CONSTRAINT {constraint} {cascade}",
            f"ALTER TABLE {owner} VALIDATE CONSTRAINT {constraint}",
            f"CREATE {self.pick('', 'UNIQUE')} INDEX {self.make_name('i')} ON {table} ({index_key}) "
            + self.pick("", f"WHERE {self.pick(*columns)} IS NOT NULL"),
            f"DROP INDEX {self.pick_relation('i')[0]} {cascade}",
            f"CREATE VIEW {self.make_name('t')} AS SELECT {self.pick('*', *source_columns)} FROM {source} "
            f"WHERE {self.pick(*source_columns)} IS NOT NULL",
            self.pick(f"DROP TABLE {table} {cascade}", f"DROP VIEW {source} {cascade}", f"ANALYZE {table}"),
            self.pick(f"TRUNCATE {table} {cascade}", create),
        )


@pytest.mark.parametrize("seed", SEEDS)
def test_random_schema_changes_agree(reference_url: str, module_database_url: str, seed: int) -> None:
    source = random.Random(seed)
    with contextlib.closing(ServerPair(reference_url, module_database_url, f"changes_{seed}")) as servers:
        generator = SchemaChangeGenerator(servers, source)
        for _ in range(STATEMENTS_PER_SEED):
            is_write = source.random() < 0.55
            text = generator.generate_write() if is_write else generator.generate_schema_change()
            if source.random() < 0.1:
                text = f"BEGIN; {text}; ROLLBACK"
            actual = servers.subject.execute(Request(text))
            expected = actual if actual.sqlstate == "0A000" else servers.reference.execute(Request(text))
            # A statement that is invalid for several reasons may report any of them.
            assert expected == actual or (expected.sqlstate and actual.sqlstate), (text, expected, actual)
            if actual.sqlstate is not None:
                if text.startswith("BEGIN"):
                    servers.compare(Request("ROLLBACK"))
                continue
            generator = SchemaChangeGenerator(servers, source)
            contents = [f"SELECT * FROM {name}" for kind in "rv" for name in generator.relations[kind]]
            for query in contents if is_write else CATALOG_QUERIES + contents:
                difference = servers.compare(Request(query))
                assert difference is None, f"after {text}: {difference}"


def check_view_definitions(servers: ServerPair, name: str, query: str) -> None:
    """Each server's definition of a view, as pg_dump would move it, gives the query's rows on the other."""
    expected = servers.reference.execute(Request(query, ignores_numeric_scale=True))
    creation = Request(f"CREATE VIEW {name} AS {query}")
    if expected.sqlstate is not None or servers.reference.execute(creation).sqlstate is not None:
        return
    outcome = servers.subject.execute(creation)
    assert outcome.sqlstate is None, f"{query}: {outcome.message}"
    requests = [(servers.subject, f"TABLE {name}")]
    for source, target in ((servers.subject, servers.reference), (servers.reference, servers.subject)):
        definition = source.execute(Request(f"SELECT pg_get_viewdef('{name}')")).rows[0][0]
        requests.append((target, (definition or b"").decode()))
    for server, text in requests:
        actual = server.execute(Request(text, ignores_numeric_scale=True))
        is_equal = (actual.column_names, actual.rows) == (expected.column_names, expected.rows)
        assert is_equal, f"{actual.message} {text} from {query}"


@pytest.mark.parametrize("seed", SEEDS)
def test_view_definitions_are_portable(reference_url: str, module_database_url: str, seed: int) -> None:
    source = random.Random(seed)
    with contextlib.closing(ServerPair(reference_url, module_database_url, f"views_{seed}")) as servers:
        tables, statements = generate_schema(source)
        assert not any(servers.compare(Request(text)) for text in statements)
        for number in range(STATEMENTS_PER_SEED // 3):
            root, _ = QueryGenerator(source, tables).generate_statement()
            check_view_definitions(servers, f"v{number}", render_request(root, Request("")).text)


@pytest.mark.parametrize("script_name", ["arrays_and_json", "names", "queries", "windows"])
def test_script_queries_make_portable_views(
    reference_url: str, module_database_url: str, script_name: str
) -> None:
    with contextlib.closing(ServerPair(reference_url, module_database_url, "script_views")) as servers:
        for number, text in enumerate(read_script(SCRIPT_DIRECTORY / f"{script_name}.sql")):
            if text.startswith(("SELECT", "WITH", "VALUES")):
                check_view_definitions(servers, f"v{number}", text)
            else:
                servers.compare(Request(text))
