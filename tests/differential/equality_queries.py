"""Queries of integer equalities, which the planner propagates, pushes down, hashes and turns into ranges."""

import random

from .queries import QueryGenerator
from .schema import Column, Table, make_literal
from .syntax import Node, Part, make_node, make_optional


class EqualityQueryGenerator(QueryGenerator):
    def __init__(self, generator: random.Random, tables: list[Table]) -> None:
        super().__init__(generator, tables)
        self.remaining_item_count = 6

    def choose_family(self, scope: list[Column]) -> str:
        return "int8"

    def generate_expression(self, family: str, scope: list[Column], depth: int) -> Node:
        if family == "bool":
            return self.generate_predicate(scope, depth)
        return super().generate_expression(family, scope, depth if self.is_chosen(0.4) else 0)

    def generate_predicate(self, scope: list[Column], depth: int) -> Node:
        operand = self.generate_leaf("int8", scope)
        if depth > 0 and self.remaining_item_count > 0 and self.is_chosen(0.4):
            return self.generate_subquery_predicate(operand, scope, depth - 1)
        if self.is_chosen(0.15):
            arms = [self.generate_predicate(scope, 0) for _ in range(2)]
            return make_node("(% OR %)", *arms, family="bool")
        if self.is_chosen(0.15):
            return super().generate_predicate(scope, 0)
        other: Part = make_literal(self.random, "int8")
        if self.is_chosen(0.15):
            return make_node("(% IS NULL OR % = %)", other, operand, other, family="bool")
        if self.is_chosen(0.5):
            other = self.generate_leaf("int8", scope)
        return make_node("(% = %)", operand, other, family="bool")

    def generate_equality(self, left: list[Column], right: list[Column]) -> Node:
        sides = [[column for column in side if column.family == "int8"] for side in (left, right)]
        return super().generate_equality(*(sides if all(sides) else (left, right)))

    def generate_where(self, columns: list[Column], outer: list[Column], depth: int) -> Part:
        where = super().generate_where(columns, outer, depth)
        if where or self.is_chosen(0.5):
            return where
        return make_optional(" WHERE %", self.generate_predicate(columns + outer, depth))
