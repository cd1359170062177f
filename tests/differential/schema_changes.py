"""Random changes of a schema that holds rows."""

import random
import typing

from .outcome import Request
from .queries import QueryGenerator
from .schema import COLUMN_TYPES, WEIGHTED_FAMILIES, Column, Table, generate_column, generate_index
from .syntax import render_request


def generate_schema_change(
    generator: random.Random, tables: list[Table], views: list[Table]
) -> tuple[str, typing.Callable[[], None]]:
    """Returns a statement, and a function that updates `tables` or `views` if it succeeds."""
    table = generator.choice(tables)
    column = generator.choice(table.columns[1:])
    suffix = generator.randrange(100_000)
    kind = generator.choice(["add", "add", "drop", "type", "index", "index", "view", "analyze"])
    if kind == "add":
        added = generate_column(generator, f"a{suffix}", generator.choice(WEIGHTED_FAMILIES))
        return f"ALTER TABLE {table.name} ADD {added.name} {added.declaration}", lambda: table.columns.append(
            added
        )
    if kind == "drop" and column not in table.columns[:3]:
        return f"ALTER TABLE {table.name} DROP {column.name}", lambda: table.columns.remove(column)
    if kind == "type" and column.family in ("int8", "text"):
        type_name = generator.choice(COLUMN_TYPES[column.family])
        return f"ALTER TABLE {table.name} ALTER {column.name} TYPE {type_name}", lambda: None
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
