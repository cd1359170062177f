"""Random INSERT, UPDATE and DELETE statements whose effect does not depend on the order of rows."""

import random

from .queries import QueryGenerator
from .schema import Column, Table, make_literal
from .syntax import Literal, Node, Part, join_parts, make_node, make_optional

ROW_IDS = [str(row_id) for row_id in range(-2, 30)]
# These keep stored values small, however often they are updated.
BOUNDS = {
    "int8": "% ~~ 20", "numeric": "round(% ~~ 20, 3)", "float8": "LEAST(GREATEST(%, -64), 64)",
    "text": "left(%, 5)", "int4[]": "(%)[:3]", "jsonb": "CASE WHEN length(%::text) < 9 THEN '[]'::jsonb END",
}


class WriteGenerator(QueryGenerator):
    def __init__(self, generator: random.Random, tables: list[Table]) -> None:
        super().__init__(generator, tables)
        self.target = generator.choice(tables)
        self.uses_large_table = self.target is tables[0]
        self.remaining_item_count = 2
        self.target_columns = [Column(f"t.{column.name}", column.family) for column in self.target.columns]

    def generate_value(self, column: Column) -> Part:
        if column.name == "id":
            return Literal("int4", ROW_IDS, self.random.choice(ROW_IDS), is_untyped=True)
        return "DEFAULT" if self.is_chosen(0.1) else make_literal(self.random, column.family, is_untyped=True)

    def generate_assignments(self, scope: list[Column]) -> Node:
        """Only constants go into unique keys, because uniqueness is checked row by row."""
        assignments = []
        for column in self.random.sample(self.target.columns, self.random.randint(1, 2)):
            value = self.generate_value(column)
            if not column.is_unique and self.is_chosen(0.7):
                value = make_node(
                    BOUNDS.get(column.family, "%"), self.generate_expression(column.family, scope, 2)
                )
            assignments.append(make_node(f"{column.name} = %", value))
        return join_parts(assignments)

    def get_conflict_targets(self) -> list[str]:
        targets = [f"({', '.join(self.target.primary_key)})"] if self.target.primary_key else []
        for index in self.target.indexes:
            if index.is_unique:
                targets.append(f"({', '.join(index.keys)}){index.where_clause}".replace("%", "~~"))
        return targets

    def generate_insert(self) -> Node:
        columns = [column for column in self.target.columns if not column.is_nullable or self.is_chosen(0.8)]
        self.random.shuffle(columns)
        source: Part
        if self.is_chosen(0.25):
            names = [f"x{index}" for index in range(len(columns))]
            values = join_parts(
                make_node(BOUNDS.get(column.family, "%"), name) for column, name in zip(columns, names)
            )
            query = self.generate_query([column.family for column in columns], [], 1)
            order = self.generate_total_order(len(columns))
            source = make_node(f"SELECT % FROM (%) s({', '.join(names)}){order} LIMIT 3", values, query)
        else:
            rows = [
                make_node("(%)", join_parts(self.generate_value(column) for column in columns))
                for _ in range(self.random.choice([1, 1, 2, 4]))
            ]
            source = make_node("VALUES %", join_parts(rows))
        conflict: Part = ""
        if self.is_chosen(0.3):
            conflict = make_optional(" ON CONFLICT DO NOTHING")
        elif self.get_conflict_targets() and self.is_chosen(0.6):
            scope = self.target_columns + [
                Column(f"excluded.{column.name}", column.family) for column in columns
            ]
            conflict = make_optional(
                f" ON CONFLICT {self.random.choice(self.get_conflict_targets())} DO UPDATE SET %%",
                self.generate_assignments(scope),
                self.generate_where(scope, [], 0),
            )
        column_list = ", ".join(column.name for column in columns)
        return make_node(f"INSERT INTO {self.target.name} AS t ({column_list}) %%", source, conflict)

    def generate_filter(self, keyword: str) -> Node:
        """A joined table only filters, because which of several matches is used is not defined."""
        condition = self.generate_expression("bool", self.target_columns, 2)
        if self.is_chosen(0.4):
            condition = make_node("t.id = %", self.generate_value(self.target.columns[0]))
        if self.is_chosen(0.75):
            return make_node(" WHERE %", condition)
        source, columns = self.generate_from([], 1, 2)
        equality = self.generate_equality(self.target_columns, columns)
        return make_node(f" {keyword} % WHERE % AND %", source, equality, condition)

    def generate_overlapping_writes(self) -> Node:
        """A CTE that changes the row of the outer write. That write has one row, so the order is defined."""
        name = self.target.name
        row_id = self.random.choice(ROW_IDS[:12])
        condition = f"t.id {self.random.choice(['=', '=', '>=', '<>'])} {row_id} AND t.id < {row_id} + 2"
        inner: Part = f"DELETE FROM {name} t"
        if self.is_chosen(0.75):
            inner = make_node(f"UPDATE {name} t SET %", self.generate_assignments(self.target_columns))
        assignment = "c1 = (SELECT count(*) FROM w)"
        values = join_parts([row_id, *(self.generate_value(column) for column in self.target.columns[1:])])
        upsert = make_node(f"INSERT INTO {name} VALUES (%) ON CONFLICT (id) DO UPDATE SET ", values)
        outer_writes: list[Part] = [
            f"UPDATE {name} SET {assignment} WHERE id = {row_id}",
            f"DELETE FROM {name} WHERE id = {row_id} AND EXISTS (SELECT count(*) FROM w HAVING count(*) > 0)",
            Node([upsert, assignment]),
            Node([upsert, "c1 = 'b' WHERE (SELECT count(*) FROM w) > 0"]),
        ]
        outer = self.random.choice(outer_writes)
        if self.is_chosen(0.2):
            # The CTE runs last. It must satisfy NOT NULL, which PostgreSQL checks even on a skipped row.
            inner = self.random.choice([f"DELETE FROM {name} t", f"UPDATE {name} t SET c1 = 'z'"])
            outer = f"UPDATE {name} SET c1 = 'a' WHERE id = {row_id}"
        return make_node(f"WITH w AS (% WHERE {condition} RETURNING t.id) % RETURNING *", inner, outer)

    def generate_row_move(self) -> Node:
        name = self.target.name
        others = ", ".join(column.name for column in self.target.columns[1:])
        return make_node(
            f"WITH w AS (DELETE FROM {name} t WHERE id ~~ 7 = % RETURNING *) "
            f"INSERT INTO {name} SELECT id + {self.random.choice([0, 7, -7])}, {others} FROM w ORDER BY 1",
            make_literal(self.random, "int8"),
        )

    def generate_write(self) -> Node:
        name = self.target.name
        if self.target.primary_key == ["id"] and self.is_chosen(0.2):
            return self.generate_overlapping_writes()
        if self.is_chosen(0.04):
            return self.generate_row_move()
        if self.is_chosen(0.45):
            write = self.generate_insert()
        elif self.is_chosen(0.8):
            assignments = self.generate_assignments(self.target_columns)
            write = make_node(f"UPDATE {name} t SET %%", assignments, self.generate_filter("FROM"))
        else:
            divisor = self.random.randint(2, 5)  # Keeps the table from becoming empty.
            write = make_node(
                f"DELETE FROM {name} t% AND t.id ~~ {divisor} = 0", self.generate_filter("USING")
            )
        if self.is_chosen(0.1):
            return make_node(
                f"WITH w AS (% RETURNING t.id) SELECT id, (SELECT count(*) FROM {name}) FROM w", write
            )
        if self.is_chosen(0.5):
            returned = self.generate_expression(
                self.choose_family(self.target_columns), self.target_columns, 0
            )
            return Node([write, make_optional(" RETURNING t.*, %", returned)])
        return write
