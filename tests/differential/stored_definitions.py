"""Generates stored definitions with the queries that read them, and DDL that must not change the results."""

import dataclasses
import itertools
import random

# Few names, so that a new or renamed object often takes a name that a definition uses for something else.
COLUMN_NAMES = ["id", "a", "b", "c", "d", "item", "fee"]
OBJECT_NAMES = ["item", "sale", "fee", "a"]
SCHEMA_NAMES = ["public", "archive", "staging"]
SETUP = """
    CREATE SCHEMA archive;
    CREATE TYPE public.state AS ENUM ('free', 'held', 'sold');
    CREATE TABLE public.item (id int PRIMARY KEY, spare int, a int, b int);
    CREATE TABLE archive.item (id int PRIMARY KEY, spare int, b int, c int);
    CREATE TABLE public.sale (id int PRIMARY KEY, spare int, c int, d int);
    INSERT INTO public.item VALUES (1, 0, 11, 12), (2, 0, 13, 14), (3, 0, 15, 16);
    INSERT INTO archive.item VALUES (1, 0, 12, 22), (4, 0, 23, 24);
    INSERT INTO public.sale VALUES (2, 0, 22, 32), (3, 0, 33, 34);
    CREATE FUNCTION public.fee(bigint) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT -$1';
    CREATE FUNCTION public.list_sales() RETURNS SETOF public.sale BEGIN ATOMIC SELECT s FROM sale s; END;
    CREATE FUNCTION public.reject_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE SCHEMA definitions;
"""
TABLE_COLUMNS = {"public.item": "id a b", "archive.item": "id b c", "public.sale": "id c d"}


@dataclasses.dataclass
class Definition:
    """`read` gives the rows of `query` for as long as the definition exists."""

    create: str
    query: str
    read: str


@dataclasses.dataclass
class Source:
    text: str
    references: list[str]  # Each is valid in the select list.
    stars: list[str] = dataclasses.field(default_factory=list)


class DefinitionGenerator:
    """Draws definitions over the objects of SETUP. Some are invalid, and the caller skips those."""

    def __init__(self, source: random.Random) -> None:
        self.random = source
        self.numbers = itertools.count(1)

    def draw_source(self, depth: int = 0) -> Source:
        alias = f"t{next(self.numbers)}"
        table = self.random.choice(list(TABLE_COLUMNS))
        columns = TABLE_COLUMNS[table].split()
        shape = self.random.choice(["table"] * 3 + ["function", "subquery"] + ["join"] * (4 - 2 * depth))
        if shape == "table":
            qualifier = self.random.choice([table, table, alias])
            references = [f"{qualifier}.{column}" for column in columns] + [f"({qualifier}.*).{columns[1]}"]
            text = table if qualifier == table else f"{table} {alias}"
            return Source(text, references + columns[1:], [f"{qualifier}.*"])
        if shape == "function":
            text, qualifier = self.random.choice(
                [("list_sales()", "list_sales"), (f"list_sales() {alias}", alias)])
            return Source(text, [f"{qualifier}.c", f"({qualifier}.*).d", "d"], [f"{qualifier}.*"])
        if shape == "subquery":
            text = f"(SELECT id, fee(id), r{alias} FROM {table} r{alias}) {alias}"
            row = f"({alias}.r{alias})"
            return Source(text, [f"{alias}.fee", "fee", f"{row}.{columns[2]}"], [f"{row}.*"])
        left, right = self.draw_source(depth + 1), self.draw_source(depth + 1)
        kind = self.random.choice(["JOIN", "LEFT JOIN", "FULL JOIN"])
        text = self.random.choice([
            f"({left.text} {kind} {right.text} USING (id))",
            f"({left.text} NATURAL {kind} {right.text})",
            f"({left.text} CROSS JOIN {right.text})",
        ])
        # The whole row in a subquery gains its table's new columns, as in PostgreSQL.
        stars = [] if "SELECT" in text else [f"{alias}.*"]
        return self.random.choice([
            Source(text, left.references + right.references + ["id"], left.stars + right.stars),
            Source(f"{text} {alias}", [f"{alias}.a", f"{alias}.d", "id"], stars),
            Source(f"{text} {alias} (w, x, y, z)", [f"{alias}.y", "z"] if stars else ["w", "x"]),
        ])

    def draw_scalar(self, references: list[str]) -> str:
        reference = self.random.choice(references)
        return self.random.choice([
            reference,
            f"fee({reference})",
            f"{reference} + ('held' < 'sold'::state)::int",
            f"{reference} + (timestamptz '2027-01-01 12:00' > '2027-01-01 10:00+00')::int",
        ])

    def draw_query(self) -> str:
        """Its one column is text."""
        source, inner = self.draw_source(), self.draw_source(depth=2)
        fields = [self.draw_scalar(source.references) for _ in range(2)]
        fields += self.random.sample(source.stars, self.random.randint(0, min(1, len(source.stars))))
        correlation = f"{self.random.choice(inner.references)} >= {self.random.choice(source.references)}"
        fields.append(f"(SELECT count(*) FROM {inner.text} WHERE {correlation})")
        return f"SELECT ROW({', '.join(fields)})::text FROM {source.text}"

    def draw_definition(self) -> Definition:
        name = f"definitions.d{next(self.numbers)}"
        kind = self.random.choice(["view"] * 3 + ["body"] * 2 + ["parameter", "default", "check", "trigger"])
        if kind in ("view", "body"):
            query = self.draw_query()
            if kind == "view":
                return Definition(f"CREATE VIEW {name} (value) AS {query}", query, f"TABLE {name}")
            create = f"CREATE FUNCTION {name}() RETURNS SETOF text BEGIN ATOMIC {query}; END"
            return Definition(create, query, f"SELECT {name}()")
        value = self.draw_scalar(["7"])
        if kind == "parameter":
            create = f"CREATE FUNCTION {name}(n bigint DEFAULT {value}) RETURNS bigint RETURN n"
            return Definition(create, f"SELECT {value}", f"SELECT {name}()")
        create = f"CREATE TABLE {name} (n bigint DEFAULT {value}"
        if kind == "check":
            create = f"CREATE TABLE {name} (n bigint DEFAULT 7 CHECK ({value.replace('7', 'n', 1)} = {value})"
            value = "7"
        create += ")"
        if kind == "trigger":
            create += f"""; CREATE TRIGGER reject BEFORE INSERT ON {name} FOR EACH ROW
                WHEN ((NEW).n <> {value}) EXECUTE FUNCTION reject_row()"""
        return Definition(create, f"SELECT {value}", f"INSERT INTO {name} DEFAULT VALUES RETURNING *")


def draw_schema_change(source: random.Random, tables: list[tuple[str, list[str]]], routines: list[str],
                       enum_name: str) -> str:
    """`tables` has each table's name and columns. The statement may be refused."""
    table, columns = source.choice(tables)
    column, new_column = source.choice(columns), source.choice(COLUMN_NAMES)
    routine, name, schema = source.choice(routines), source.choice(OBJECT_NAMES), source.choice(SCHEMA_NAMES)
    labels = source.sample(["free", "held", "sold", "lost"], 2)
    return source.choice([
        f"ALTER TABLE {table} ADD {new_column} int DEFAULT 99",
        f"ALTER TABLE {table} ADD {new_column} int DEFAULT 98",
        f"ALTER TABLE {table} RENAME {column} TO {new_column}",
        f"ALTER TABLE {table} RENAME {column} TO {new_column}",
        f"ALTER TABLE {table} DROP {column}",
        f"ALTER TABLE {table} RENAME TO {name}",
        f"ALTER TABLE {table} SET SCHEMA {schema}",
        f"ALTER SCHEMA {source.choice(SCHEMA_NAMES[1:])} RENAME TO {source.choice(SCHEMA_NAMES[1:])}",
        f"ALTER FUNCTION {routine} RENAME TO {name}",
        f"ALTER FUNCTION {routine} SET SCHEMA {schema}",
        f"DROP FUNCTION {routine}",
        f"CREATE FUNCTION {schema}.{name}(int) RETURNS bigint LANGUAGE sql IMMUTABLE AS 'SELECT 0'",
        f"ALTER TYPE {enum_name} RENAME TO {name}",
        f"ALTER TYPE {enum_name} RENAME VALUE '{labels[0]}' TO '{labels[1]}'",
    ])
