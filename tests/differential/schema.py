"""Random tables, indexes and rows. Values are few and small, so that joins match and nothing overflows."""

import dataclasses
import random
import typing

from .syntax import Literal

INTEGERS = ["-7", "-2", "-1", "0", "0", "1", "1", "2", "2", "3", "4", "5", "8", "13"]
STRINGS = ["", "a", "A", "a ", "ab", "abc", "b", "ba", "b%", "it's", "é", "éa", "日本", "z"]

# A family is the type that represents the column types which can be mixed in an expression.
VALUES: dict[str, list[str]] = {
    "int8": INTEGERS,
    "numeric": ["-2.50", "-1.0", "0.00", "0.5", "1.0", "1.25", "2.0", "2.675", "3.0", "10.10"],
    # Sums of these are exact, so the order of addition does not matter.
    "float8": ["-1.5", "0", "0.25", "1", "2", "2.5", "8"],
    "text": STRINGS,
    "bool": ["true", "false"],
    "date": ["1999-12-31", "2000-01-01", "2024-02-29", "2024-03-01", "2025-06-15"],
    "timestamp": ["1999-12-31 23:59:59.5", "2000-01-01", "2024-02-29 12:00", "2024-03-01 00:00:00.000001"],
    "timestamptz": [
        "2000-01-01 00:00+00", "2024-03-01 01:00+01", "2024-03-01 00:00+00", "2025-06-15 08:30-07",
    ],
    "uuid": [f"{digit * 8}-0000-4000-8000-00000000000{digit}" for digit in "09af"],
    "bpchar": ["   ", "a  ", "ab ", "abc", "é  ", " a "],  # Equal values are also identical.
    "bytea": ["", "\\x00", "\\x0000", "\\x00ff", "\\xff", "\\x01"],
    "interval": ["-1 day", "0", "90 minutes", "1 day 1 hour", "1 month"],
    "state": ["free", "held", "sold", "closed"],
    "int4[]": ["{}", "{1}", "{1,2}", "{2,1,3}", "{1,NULL}"],
    "jsonb": ["1", "null", '"a"', "[1, 2]", '{"a": 1}', '{"a": {"b": 2}, "c": "é"}', "{}"],
}
COLUMN_TYPES = {
    "int8": ["int2", "int4", "int4", "int8"],
    "numeric": ["numeric", "numeric(12,2)"],
    "float8": ["float4", "float8"],
    "bpchar": ["char(3)"],
    "text": ["text", "text", "varchar(300)", "varchar"],
}
TYPE_DEFINITIONS = ["CREATE TYPE state AS ENUM ('free', 'held', 'sold', 'closed')"]
WEIGHTED_FAMILIES = ["int8"] * 8 + ["text"] * 4 + ["numeric"] * 2 + list(VALUES)


@dataclasses.dataclass
class Column:
    name: str  # Qualified, where it stands for a column of a FROM item.
    family: str
    declaration: str = ""
    is_nullable: bool = True
    is_unique: bool = False  # A key of a unique index.


@dataclasses.dataclass
class Index:
    columns: list[Column]  # Those of the keys and of the predicate.
    keys: list[str]
    ordered_keys: list[str]  # With their directions.
    where_clause: str
    is_unique: bool

    def format_scan(self, table_name: str) -> str:
        """Reads every entry: a limit that the planner cannot evaluate makes it prefer the index's order."""
        return (
            f"SELECT {', '.join(self.keys)} FROM {table_name}{self.where_clause} "
            f"ORDER BY {', '.join(self.ordered_keys)} LIMIT (SELECT 1000000)"
        )


@dataclasses.dataclass
class Table:
    name: str
    columns: list[Column]  # The first is "id", which is unique among the initial rows.
    primary_key: list[str]
    indexes: list[Index] = dataclasses.field(default_factory=list)


def make_literal(
    generator: random.Random, family: str, is_untyped: bool = False, is_nullable: bool = True
) -> Literal:
    choices: list[typing.Optional[str]] = [*VALUES[family], *VALUES[family], *([None] if is_nullable else [])]
    type_name = generator.choice(["int4", "int4", "int8", "int2"]) if family == "int8" else family
    return Literal(type_name, choices, generator.choice(choices), is_untyped)


def generate_column(generator: random.Random, name: str, family: str) -> Column:
    column = Column(name, family, generator.choice(COLUMN_TYPES.get(family, [family])))
    if generator.random() < 0.2:
        column.is_nullable = False
        column.declaration += " NOT NULL"
    if generator.random() < 0.2:
        column.declaration += " DEFAULT " + make_literal(generator, family, True, False).format_text()
    if family == "int8" and generator.random() < 0.1:
        column.declaration += f" CHECK ({name} <> 6)"
    return column


def generate_index_predicate(generator: random.Random, column: Column) -> str:
    first, second = (make_literal(generator, column.family, True, False).format_text() for _ in range(2))
    tests = ["IS NOT NULL", "IS NULL"]
    if column.family in ("int8", "text", "bool", "state", "numeric"):
        tests += [f"{operator} {first}" for operator in ("=", ">", "<=", "<>")]
        tests += [f"IN ({first}, {second})", f"NOT IN ({first}, {second})"]
    return f"{column.name} {generator.choice(tests)}"


def generate_index(generator: random.Random, table: Table, allows_unique: bool = True) -> str:
    """Adds the index to `table`. If the statement fails, its scans simply read the table."""
    columns = generator.sample(table.columns, generator.choice([1, 1, 2, 3]))
    is_unique = allows_unique and generator.random() < (0.4 if table.columns[0] in columns else 0.1)
    keys = []
    for column in columns:
        column.is_unique |= is_unique
        is_expression = column.family == "text" and generator.random() < 0.2
        keys.append(f"lower({column.name})" if is_expression else column.name)
    directions = ["", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
    ordered_keys = [key + generator.choice(directions) for key in keys]
    where_clause = ""
    if generator.random() < 0.25:
        columns.append(generator.choice(table.columns))
        where_clause = " WHERE " + generate_index_predicate(generator, columns[-1])
    table.indexes.append(Index(columns, keys, ordered_keys, where_clause, is_unique))
    kind = "UNIQUE INDEX" if is_unique else "INDEX"
    return f"CREATE {kind} ON {table.name} ({', '.join(ordered_keys)}){where_clause}"


def generate_rows(generator: random.Random, table: Table, row_count: int) -> str:
    rows = []
    for row_id in generator.sample(range(-2, row_count + 5), row_count):
        values = [str(row_id)]
        for column in table.columns[1:]:
            is_null = column.is_nullable and generator.random() < 0.15
            values.append(
                "NULL" if is_null else make_literal(generator, column.family, True, False).format_text()
            )
        rows.append(f"({', '.join(values)})")
    return f"INSERT INTO {table.name} VALUES {', '.join(rows)}"


def generate_schema(generator: random.Random) -> tuple[list[Table], list[str]]:
    """Returns the tables, and the statements that create and fill them."""
    tables = []
    statements = list(TYPE_DEFINITIONS)
    row_counts = [generator.choice([30, 120] * 6 + [1200]), 12, 7, generator.choice([0, 1, 4])]
    for table_index, row_count in enumerate(row_counts):
        families = ["int8", "text"] + generator.choices(WEIGHTED_FAMILIES, k=generator.randint(1, 5))
        columns = [Column("id", "int8", generator.choice(["int4", "int8"]) + " NOT NULL", False, True)]
        columns += [generate_column(generator, f"c{index}", family) for index, family in enumerate(families)]
        primary_key = generator.choice(["", "id", "id", "id", "c0 id", "c1 id"]).split()
        for column in columns:
            if column.name in primary_key:
                column.is_nullable = False
                column.is_unique = True
        table = Table(f"t{table_index}", columns, primary_key)
        tables.append(table)
        definitions = [f"{column.name} {column.declaration}" for column in columns]
        if primary_key:
            definitions.append(f"PRIMARY KEY ({', '.join(primary_key)})")
        statements.append(f"CREATE TABLE {table.name} ({', '.join(definitions)})")
        if row_count > 0:
            statements.append(generate_rows(generator, table, row_count))
        statements += [generate_index(generator, table) for _ in range(generator.randint(0, 4))]
        if generator.random() < 0.5:
            statements.append(f"ANALYZE {table.name}")
    child, parent = generator.sample(tables[:3], 2)
    if parent.primary_key == ["id"] and not child.columns[1].is_unique:
        action = generator.choice(["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL"])
        statements += [
            f"DELETE FROM {child.name} WHERE c0 NOT IN (SELECT id FROM {parent.name})",
            f"ALTER TABLE {child.name} ADD FOREIGN KEY (c0) REFERENCES {parent.name} "
            f"ON DELETE {action} ON UPDATE {action}",
        ]
    return tables, statements
