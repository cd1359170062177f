"""Random changes of a schema that holds rows."""

import random
import typing

from .outcome import Request
from .queries import QueryGenerator
from .schema import (
    COLUMN_TYPES, WEIGHTED_FAMILIES, Column, Table, generate_column, generate_index, make_literal,
)
from .syntax import make_node, render_request
from .writes import BOUNDS

# A statement or an action of ALTER TABLE, and a function that updates the model if it succeeds.
Change = tuple[str, typing.Callable[[], None]]


def generate_retyping(generator: random.Random, table: Table, column: Column) -> str:
    text = f"ALTER {column.name} TYPE {generator.choice(COLUMN_TYPES[column.family])}"
    if generator.random() < 0.3:
        return text
    expressions = QueryGenerator(generator, [table])
    expressions.remaining_item_count = 0  # USING allows no subquery.
    value = make_node(BOUNDS[column.family], expressions.generate_expression(column.family, table.columns, 2))
    return f"{text} USING {render_request(value, Request('')).text}"


def generate_action(generator: random.Random, table: Table, column: Column) -> Change:
    def drop_column() -> None:
        table.columns.remove(column)
        table.indexes = [index for index in table.indexes if column not in index.columns]

    if column not in table.columns[:3] and generator.random() < 0.3:
        return f"DROP {column.name}", drop_column
    if column.family in ("int8", "text", "numeric") and generator.random() < 0.7:
        return generate_retyping(generator, table, column), lambda: None
    if generator.random() < 0.4:
        value = make_literal(generator, column.family, True, False).format_text()
        action = generator.choice([f"SET DEFAULT {value}", "DROP DEFAULT"])
        return f"ALTER {column.name} {action}", lambda: None
    name = f"a{generator.randrange(100_000)}"
    added = generate_column(generator, name, generator.choice(WEIGHTED_FAMILIES))
    return f"ADD {added.name} {added.declaration}", lambda: table.columns.append(added)


def generate_alter_table(generator: random.Random, table: Table) -> Change:
    action_count = min(generator.randint(1, 3), len(table.columns) - 1)
    columns = generator.sample(table.columns[1:], action_count)
    actions = [generate_action(generator, table, column) for column in columns]

    def update_model() -> None:
        for _, update in actions:
            update()

    return f"ALTER TABLE {table.name} {', '.join(text for text, _ in actions)}", update_model


def generate_schema_change(generator: random.Random, tables: list[Table], views: list[Table]) -> Change:
    table = generator.choice(tables)
    suffix = generator.randrange(100_000)
    kind = generator.choice(["alter"] * 4 + ["index", "index", "view", "analyze"])
    if kind == "alter":
        return generate_alter_table(generator, table)
    if kind == "index":
        return generate_index(generator, table, allows_unique=False), lambda: None
    if kind == "view" and len(views) < 2:
        families = ["int8", generator.choice(WEIGHTED_FAMILIES)]
        view = Table(f"v{suffix}", [Column(f"x{index}", family) for index, family in enumerate(families)], [])
        queries = QueryGenerator(generator, tables)
        queries.uses_large_table = True
        queries.remaining_item_count = 2
        query = render_request(queries.generate_query(families, [], 1), Request("")).text
        return f"CREATE VIEW {view.name} (x0, x1) AS {query}", lambda: views.append(view)
    return f"ANALYZE {table.name}", lambda: None
