"""Queries whose conditions follow the keys and the predicate of one index, to reach every kind of range."""

import random

from .queries import COMPARISONS, QueryGenerator
from .schema import Column, Index, Table, make_literal
from .syntax import Literal, Node, Part, join_parts, make_node, make_optional

# Enough values for the combinations of two lists to be skipped instead of tried.
MANY_INTEGERS = [str(number) for number in range(-8, 40)]


class IndexQueryGenerator(QueryGenerator):
    def __init__(self, generator: random.Random, tables: list[Table]) -> None:
        super().__init__(generator, tables)
        self.table = generator.choice([tables[0], tables[0], tables[1]])
        key = self.table.primary_key or ["id"]
        columns = [column for name in key for column in self.table.columns if column.name == name]
        self.index = generator.choice([*self.table.indexes, Index(columns, key, key, "", True)])
        # A non-unique index ends with the primary key.
        self.keys = [Column(name, column.family) for name, column in zip(self.index.keys, self.index.columns)]
        self.keys += columns

    def generate_list_test(self, key: Column) -> Node:
        if key.family == "int8":
            values = [Literal("int4", MANY_INTEGERS, text) for text in self.random.sample(MANY_INTEGERS, 20)]
        else:
            values = [make_literal(self.random, key.family) for _ in range(self.random.choice([2, 12]))]
        return make_node(f"{key.name} IN (%)", join_parts(values))

    def generate_keyset_test(self, keys: list[Column]) -> Node:
        """A row comparison, or its expansion with independent values and directions."""
        if self.is_chosen(0.5):
            return self.generate_row_comparison(keys)
        name = keys[0].name
        first, second = (make_literal(self.random, keys[0].family) for _ in range(2))
        bound = make_node(f"{name} {self.random.choice(COMPARISONS)} %", first)
        if len(keys) == 1:
            return bound
        return make_node(f"(% OR ({name} = % AND %))", bound, second, self.generate_keyset_test(keys[1:]))

    def generate_statement(self) -> tuple[Node, bool]:
        terms: list[Part] = []
        prefix_count = self.random.randint(0, len(self.keys))
        for key in self.keys[:prefix_count]:
            is_list = self.is_chosen(0.7)
            terms.append(self.generate_list_test(key) if is_list else self.generate_predicate([key], 0))
        if prefix_count < len(self.keys) and self.is_chosen(0.7):
            terms.append(self.generate_keyset_test(self.keys[prefix_count:][:3]))
        if self.index.where_clause:
            predicate = self.index.where_clause.removeprefix(" WHERE")
            other_test = self.generate_predicate(self.index.columns[-1:], 0)
            terms.append(predicate if self.is_chosen(0.3) else other_test)
        where = Node([make_optional(" AND %", term) for term in terms])
        names = ", ".join(key.name for key in self.keys)
        query = make_node(f"SELECT {names} FROM {self.table.name} WHERE true%", where)
        if self.is_chosen(0.3):
            return query, False
        order = self.index.ordered_keys + [key.name for key in self.keys]
        if self.is_chosen(0.4):
            order = [f"{key.name} DESC" for key in self.keys]
        return Node([query, f" ORDER BY {', '.join(order)}", self.generate_limit()]), True
