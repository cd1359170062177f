"""Random queries that have one right answer: no expression can fail, and every LIMIT has a total order."""

import random

from .schema import VALUES, WEIGHTED_FAMILIES, Column, Table, make_literal
from .syntax import Literal, Node, Part, join_parts, make_node, make_optional

COMPARISONS = ["=", "=", "=", "<>", "<", "<=", ">", ">="]
LIKE_PATTERNS = ["a%", "ab%", "%a", "_", "a_", "%", "", "b\\%", "é%", "%b%", "a"]

# By result family: a template and the families of its operands.
OPERATIONS: dict[str, list[tuple[str, ...]]] = {
    "int8": [
        ("(%::int8 + %)", "int8", "int8"), ("(%::int8 - %)", "int8", "int8"),
        ("((% ~~ 50) * (% ~~ 50))", "int8", "int8"), ("(% / NULLIF(%, 0))", "int8", "int8"),
        ("(% ~~ 3)", "int8"), ("abs(%)", "int8"), ("(- %)", "int8"), ("length(%)", "text"),
        ("%::int4", "bool"), ("%::int8", "numeric"), ("(% - %)", "date", "date"),
        ("position(% IN %)", "text", "text"), ("cardinality(%)", "int4[]"), ("(%)[2]", "int4[]"),
    ],
    "numeric": [
        ("(% + %)", "numeric", "numeric"), ("(% - %)", "numeric", "int8"), ("(% * 1.5)", "numeric"),
        ("round(%, 1)", "numeric"), ("floor(%)", "numeric"), ("%::numeric", "int8"),
        ("extract(month FROM %)", "timestamp"),
    ],
    "float8": [("(%::float8 + %)", "float8", "float8"), ("abs(%)", "float8"), ("%::float8", "int8")],
    "text": [
        ("(% || %)", "text", "text"), ("lower(%)", "text"), ("upper(%)", "text"), ("%::text", "int8"),
        ("substr(%, 2)", "text"), ("left(%, 1)", "text"), ("trim(%)", "text"), ("%::varchar(2)", "text"),
        ("replace(%, 'a', 'b')", "text"), ("concat(%, %)", "text", "int8"), ("%::char(3)::text", "text"),
        ("(% ->> 'a')", "jsonb"), ("%::text", "date"), ("%::text", "bpchar"), ("%::text", "state"),
    ],
    "bool": [
        ("(% AND %)", "bool", "bool"), ("(% AND %)", "bool", "bool"), ("(% OR %)", "bool", "bool"),
        ("(NOT %)", "bool"), ("(% IS NOT TRUE)", "bool"), ("(% IS FALSE)", "bool"),
        ("(% < %)", "int8", "numeric"), ("(% = %)", "numeric", "int8"), ("(% >= %)", "float8", "int8"),
        ("(% <= %)", "date", "timestamp"), ("(% = ANY (COALESCE(%)))", "int8", "int4[]"),
        ("(% <> ALL (COALESCE(%)))", "int8", "int4[]"), ("(% @> %)", "jsonb", "jsonb"),
        ("(% && %)", "int4[]", "int4[]"),
        ("(% = %)", "bpchar", "text"), ("(% < %)", "timestamp", "timestamptz"),
        ("((%, %) < (%, %))", "int8", "text", "int8", "text"),
        ("((%, %) >= (%, %))", "int8", "int8", "int8", "int8"),
        ("((% AND %) OR (% AND %))", "bool", "bool", "bool", "bool"),
    ],
    "date": [("(% + (% ~~ 40)::int4)", "date", "int8"), ("%::date", "timestamp")],
    "timestamp": [
        ("(% + interval '1 month 2 hours')", "timestamp"), ("date_trunc('day', %)", "timestamp"),
        ("%::timestamp", "date"), ("(% AT TIME ZONE 'Europe/Berlin')", "timestamptz"),
    ],
    "timestamptz": [("(% - interval '90 minutes')", "timestamptz"), ("%::timestamptz", "timestamp")],
    "int4[]": [("ARRAY[(% ~~ 9)::int4, 1]", "int8"), ("(% || %)", "int4[]", "int4[]")],
    "jsonb": [("(% -> 'a')", "jsonb"), ("jsonb_build_object('a', %)", "int8"), ("to_jsonb(%)", "text")],
}
# By result family: a template and the family of its operand. The operand may occur twice.
AGGREGATES: dict[str, list[tuple[str, str]]] = {
    "int8": [
        ("count(%)", "text"), ("count(DISTINCT %)", "int8"), ("count(DISTINCT %)", "text"),
        ("sum((% ~~ 100)::int4)", "int8"), ("min(%)", "int8"), ("max(%)", "int8"),
    ],
    "numeric": [("sum(%)", "numeric"), ("sum(DISTINCT %::int8)", "int8"), ("max(%)", "numeric")],
    "float8": [("sum(%::float8)", "float8"), ("min(%)", "float8")],
    "text": [("min(%)", "text"), ("max(%)", "text"), ("string_agg(DISTINCT %, ',')", "text")],
    "bool": [("bool_and(%)", "bool"), ("bool_or(%)", "bool")],
    "date": [("min(%)", "date")],
    "bpchar": [("max(%)", "bpchar")],
    "state": [("min(%)", "state")],
    "timestamp": [("max(%)", "timestamp")],
    "timestamptz": [("min(%)", "timestamptz")],
    "int4[]": [("array_agg(DISTINCT (% ~~ 9)::int4)", "int8")],
}
# Frames that treat peers alike.
PEER_FRAMES = [
    "", "", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING", " GROUPS 1 PRECEDING",
    " GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING", " RANGE UNBOUNDED PRECEDING EXCLUDE GROUP",
    " RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING", " RANGE CURRENT ROW EXCLUDE CURRENT ROW",
]
ROW_FRAMES = ["", " ROWS 2 PRECEDING", " ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW"]
DIRECTIONS = ["", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]


class QueryGenerator:
    def __init__(self, generator: random.Random, tables: list[Table]) -> None:
        self.random = generator
        self.tables = list(tables)
        self.alias_count = 0
        self.uses_large_table = False  # Once per statement, which bounds the size of joins.
        self.remaining_item_count = 5
        self.table_probability = generator.choice([0.65, 0.65, 0.65, 0.2])  # Of each item of FROM.

    def is_chosen(self, probability: float) -> bool:
        return self.random.random() < probability

    def make_alias(self) -> str:
        self.alias_count += 1
        return f"r{self.alias_count}"

    def choose_family(self, scope: list[Column]) -> str:
        if scope and self.is_chosen(0.7):
            return self.random.choice(scope).family
        return self.random.choice(WEIGHTED_FAMILIES)

    def generate_leaf(self, family: str, scope: list[Column]) -> Node:
        columns = [column.name for column in scope if column.family == family]
        if columns and self.is_chosen(0.85):
            return Node([self.random.choice(columns)], family)
        return Node([make_literal(self.random, family)], family)

    def generate_expression(self, family: str, scope: list[Column], depth: int) -> Node:
        if family == "bool" and self.is_chosen(0.55 if depth > 0 else 0.85):
            return self.generate_predicate(scope, depth)
        if depth <= 0 or self.is_chosen(0.1 if family == "bool" else 0.45):
            return self.generate_leaf(family, scope)
        if self.remaining_item_count > 0 and self.is_chosen(0.12):
            return self.generate_scalar_subquery(family, scope, depth - 1)
        operations = OPERATIONS.get(family)
        if operations is None or self.is_chosen(0.25):
            other = self.choose_family(scope)
            operations = [
                ("COALESCE(%, %)", family, family),
                ("NULLIF(%, %)", family, family),
                ("GREATEST(%, %)", family, family),
                ("CASE WHEN % THEN % END", "bool", family),
                ("CASE WHEN % THEN % ELSE % END", "bool", family, family),
                ("CASE % WHEN % THEN % ELSE % END", other, other, family, family),
            ]
        template, *families = self.random.choice(operations)
        operands = [self.generate_expression(operand, scope, depth - 1) for operand in families]
        return make_node(template, *operands, family=family)

    def generate_predicate(self, scope: list[Column], depth: int) -> Node:
        """Mostly of the forms that can use an index."""
        family = self.choose_family(scope)
        operand = self.generate_leaf(family, scope)
        if family != "bool" and self.is_chosen(0.3):
            operand = self.generate_expression(family, scope, depth - 1)
        negation = self.random.choice(["", "", "NOT "])
        comparison = self.random.choice(COMPARISONS)

        def generate_other() -> Part:
            if self.is_chosen(0.6):
                return make_literal(self.random, family, is_untyped=self.is_chosen(0.8))
            return self.generate_leaf(family, scope)

        if depth > 0 and self.remaining_item_count > 0 and self.is_chosen(0.3):
            return self.generate_subquery_predicate(operand, scope, depth - 1)
        if len(scope) > 2 and self.is_chosen(0.05):
            return self.generate_row_comparison(self.random.sample(scope[:4], self.random.choice([2, 2, 3])))
        if family != "int4[]" and self.is_chosen(0.06):
            elements = join_parts(make_literal(self.random, family) for _ in range(self.random.randint(1, 3)))
            quantifier = self.random.choice(["= ANY", "= ANY", "<> ALL"])
            return make_node(f"(% {quantifier} (ARRAY[%]))", operand, elements, family="bool")
        if family == "text" and self.is_chosen(0.3):
            pattern = Literal("text", LIKE_PATTERNS, self.random.choice(LIKE_PATTERNS), is_untyped=True)
            operator = self.random.choice(["LIKE", "LIKE", "ILIKE"])
            return make_node(f"(% {negation}{operator} %)", operand, pattern, family="bool")
        template = self.random.choice(
            [f"(% {comparison} %)"] * 5
            + [
                f"(% IS {negation}NULL)",
                f"(% {negation}BETWEEN % AND %)",
                f"(% {negation}IN (%, %, %))",
                f"(% IS {negation}DISTINCT FROM %)",
            ]
        )
        others = [generate_other() for _ in range(template.count("%") - 1)]
        return make_node(template, operand, *others, family="bool")

    def generate_row_comparison(self, columns: list[Column]) -> Node:
        names = ", ".join(column.name for column in columns)
        values = join_parts(make_literal(self.random, column.family) for column in columns)
        return make_node(f"(({names}) {self.random.choice(COMPARISONS[4:])} (%))", values, family="bool")

    def generate_subquery_predicate(self, operand: Node, scope: list[Column], depth: int) -> Node:
        assert operand.family is not None
        negation = self.random.choice(["", "NOT "])
        if self.is_chosen(0.4):
            return make_node(
                f"({negation}EXISTS (%))", self.generate_query(["int8"], scope, depth), family="bool"
            )
        outer = scope if self.is_chosen(0.4) else []
        if self.is_chosen(0.15):
            query = self.generate_query([operand.family, "int8"], outer, depth)
            second = self.generate_leaf("int8", scope)
            return make_node(f"((%, %) {negation}IN (%))", operand, second, query, family="bool")
        quantified = f"{self.random.choice(COMPARISONS)} {self.random.choice(['ANY', 'ALL'])}"
        operator = self.random.choice([f"{negation}IN", f"{negation}IN", quantified])
        query = self.generate_query([operand.family], outer, depth)
        return make_node(f"(% {operator} (%))", operand, query, family="bool")

    def generate_scalar_subquery(self, family: str, scope: list[Column], depth: int) -> Node:
        if family in AGGREGATES and self.is_chosen(0.6):
            source, columns = self.generate_table()
            where = self.generate_where(columns, scope, depth)
            return make_node(
                "(SELECT % FROM %%)", self.generate_aggregate(family, columns), source, where, family=family
            )
        query = self.generate_select([family], scope, depth)
        return make_node(f"(% ORDER BY 1{self.random.choice(DIRECTIONS)} LIMIT 1)", query, family=family)

    def generate_aggregate(self, family: str, scope: list[Column], is_window: bool = False) -> Node:
        choices = [choice for choice in AGGREGATES[family] if not is_window or "DISTINCT" not in choice[0]]
        template, operand_family = self.random.choice(choices)
        call: Part = make_node(template, self.generate_expression(operand_family, scope, 0))
        if family == "int8" and self.is_chosen(0.3):
            call = "count(*)"
        condition: Part = ""
        if self.is_chosen(0.2):
            condition = make_optional(" FILTER (WHERE %)", self.generate_predicate(scope, 0))
        return Node([call, condition], None if is_window else family)

    def generate_window_call(self, family: str, scope: list[Column]) -> Node:
        partition: Part = ""
        if self.is_chosen(0.6):
            partition = make_optional("PARTITION BY % ", self.random.choice(scope).name)
        if self.is_chosen(0.5) or family not in AGGREGATES or family == "int4[]":
            # Rows that agree on every column are interchangeable.
            order = ", ".join(
                column.name + self.random.choice(DIRECTIONS)
                for column in self.random.sample(scope, len(scope))
            )
            templates = ["lag(%)", "lead(%, 2)", "first_value(%)", "last_value(%)", "nth_value(%, 2)"]
            call: Part = make_node(self.random.choice(templates), self.generate_leaf(family, scope))
            if family == "int8" and self.is_chosen(0.4):
                call = self.random.choice(["row_number()", "ntile(3)", "count(*)"])
            return make_node(
                f"% OVER (%ORDER BY {order}{self.random.choice(ROW_FRAMES)})", call, partition, family=family
            )
        call = self.generate_aggregate(family, scope, is_window=True)
        if family == "int8" and self.is_chosen(0.3):
            call = self.random.choice(["rank()", "dense_rank()"])
        suffix = self.random.choice(DIRECTIONS) + self.random.choice(PEER_FRAMES)
        return make_node(
            f"% OVER (%ORDER BY %{suffix})", call, partition, self.generate_leaf("int8", scope), family=family
        )

    def generate_table(self) -> tuple[Part, list[Column]]:
        self.remaining_item_count -= 1
        table = self.random.choice(
            self.tables[1:] if self.uses_large_table else self.tables + self.tables[:1]
        )
        self.uses_large_table |= table is self.tables[0]
        alias = self.make_alias()
        return f"{table.name} {alias}", [
            Column(f"{alias}.{column.name}", column.family) for column in table.columns
        ]

    def generate_from_item(
        self, outer: list[Column], lateral: list[Column], depth: int
    ) -> tuple[Part, list[Column]]:
        if depth <= 0 or self.remaining_item_count <= 0 or self.is_chosen(self.table_probability):
            return self.generate_table()
        alias = self.make_alias()
        families = ["int8"] + self.random.choices(WEIGHTED_FAMILIES, k=self.random.randint(0, 2))
        source: Part
        if self.is_chosen(0.12):
            self.remaining_item_count -= 1
            families = ["int8", "int8"]
            source = make_node("% WITH ORDINALITY", self.generate_set_call(lateral))
        elif self.is_chosen(0.12):
            self.remaining_item_count -= 1
            rows = [
                make_node("(%)", join_parts(self.generate_leaf(family, []) for family in families))
                for _ in range(3)
            ]
            source = make_node("(VALUES %)", join_parts(rows))
        elif self.is_chosen(0.15):
            self.remaining_item_count -= 1
            values = join_parts(self.generate_leaf(family, lateral) for family in families)
            source = make_node("LATERAL (SELECT %)", values)
        elif lateral and self.is_chosen(0.5):
            source = make_node("LATERAL (%)", self.generate_query(families, outer + lateral, depth - 1))
        else:
            source = make_node("(%)", self.generate_query(families, outer, depth - 1))
        names = [f"x{index}" for index in range(len(families))]
        columns = [Column(f"{alias}.{name}", family) for name, family in zip(names, families)]
        return make_node(f"% {alias}({', '.join(names)})", source), columns

    def generate_equality(self, left: list[Column], right: list[Column]) -> Node:
        pairs = [(first, second) for first in left for second in right if first.family == second.family]
        first, second = self.random.choice(pairs)
        return Node([f"{first.name} = {second.name}"])

    def generate_from(
        self, outer: list[Column], depth: int, max_item_count: int = 3
    ) -> tuple[Part, list[Column]]:
        source, columns = self.generate_from_item(outer, [], depth)
        for _ in range(max_item_count - 1):
            if self.remaining_item_count <= 0 or self.is_chosen(0.6):
                break
            kind = self.random.choice(
                ["JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
            )
            if self.is_chosen(0.15):
                right, right_columns = self.generate_from(outer, 0, 2)
                if len({column.name.split(".")[0] for column in right_columns}) > 1:
                    right = make_node("(%)", right)
            else:
                lateral = columns if kind in ("JOIN", "LEFT JOIN") else []
                right, right_columns = self.generate_from_item(outer, lateral, depth)
            # PostgreSQL needs an equality for FULL JOIN, and can lose it by pulling up a constant.
            condition = self.generate_equality(columns, right_columns)
            columns = columns + right_columns
            if kind != "FULL JOIN" and self.is_chosen(0.15):
                condition = self.generate_predicate(columns, 0)
            elif kind != "FULL JOIN" and self.is_chosen(0.4):
                extra = self.generate_expression("bool", columns + outer, min(depth, 1))
                condition = Node([condition, make_optional(" AND %", extra)])
            source = make_node(f"% {kind} % ON %", source, right, condition)
        return source, columns

    def generate_where(self, columns: list[Column], outer: list[Column], depth: int) -> Part:
        terms = []
        if any(column.family == "int8" for column in outer) and self.is_chosen(0.7):
            terms.append(self.generate_equality(columns, outer))
        for _ in range(self.random.choice([0, 0, 1, 1, 1, 2])):
            scope = columns + outer if self.is_chosen(0.3) else columns
            terms.append(self.generate_expression("bool", scope, depth))
        if not terms:
            return ""
        return make_optional(
            " WHERE %%", terms[0], Node([make_optional(" AND %", term) for term in terms[1:]])
        )

    def generate_grouping(self, families: list[str], columns: list[Column]) -> tuple[list[Node], Part]:
        """Returns the select list, and GROUP BY with HAVING."""
        keys = []
        outputs = []
        for family in families:
            if family in AGGREGATES and self.is_chosen(0.65):
                outputs.append(self.generate_aggregate(family, columns))
            else:
                # COALESCE keeps a constant from being read as a position in the select list.
                key = make_node("COALESCE(%)", self.generate_expression(family, columns, 0))
                names = [column.name for column in columns if column.family == family]
                if names and self.is_chosen(0.8):
                    key = Node([self.random.choice(names)])
                keys.append(key)
                outputs.append(key)
        if self.is_chosen(0.3):
            keys.append(make_node("% ~~ 2", self.generate_leaf("int8", columns)))
        having: Part = ""
        if self.is_chosen(0.3):
            threshold = make_literal(self.random, "int8", is_untyped=True)
            having = make_optional(
                f" HAVING % {self.random.choice(COMPARISONS)} %",
                self.generate_aggregate("int8", columns),
                threshold,
            )
        return outputs, Node([make_node(" GROUP BY %", join_parts(keys)) if keys else "", having])

    def generate_set_call(self, scope: list[Column]) -> Node:
        if self.is_chosen(0.6):
            return make_node("generate_series(0, % ~~ 3)", self.generate_leaf("int8", scope))
        return make_node("unnest(%)", self.generate_leaf("int4[]", scope))

    def generate_select(self, families: list[str], outer: list[Column], depth: int) -> Node:
        source, columns = self.generate_from(outer, depth)
        where = self.generate_where(columns, outer, depth)
        grouping: Part = ""
        if self.is_chosen(0.25):
            outputs, grouping = self.generate_grouping(families, columns)
        else:
            outputs = [
                self.generate_expression(family, columns + outer[:2], min(depth, 2)) for family in families
            ]
            if self.is_chosen(0.12):
                outputs[-1] = self.generate_window_call(families[-1], columns)
            if families[0] == "int8" and self.is_chosen(0.06):
                outputs[0] = self.generate_set_call(columns)
        distinct: Part = make_optional("DISTINCT ") if self.is_chosen(0.12) else ""
        return make_node("SELECT %% FROM %%%", distinct, join_parts(outputs), source, where, grouping)

    def generate_total_order(self, column_count: int) -> str:
        positions = self.random.sample(range(1, column_count + 1), column_count)
        return " ORDER BY " + ", ".join(
            f"{position}{self.random.choice(DIRECTIONS)}" for position in positions
        )

    def generate_limit(self) -> Node:
        counts = ["0", "1", "1", "2", "5", "20"]
        limit = make_optional(
            " LIMIT %", Literal("int4", counts, self.random.choice(counts), is_untyped=True)
        )
        return Node(
            [limit, make_optional(f" OFFSET {self.random.choice(counts)}") if self.is_chosen(0.3) else ""]
        )

    def generate_unordered_query(self, families: list[str], outer: list[Column], depth: int) -> Node:
        if depth > 0 and self.remaining_item_count > 1 and self.is_chosen(0.15):
            operator = self.random.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"]) + self.random.choice(
                ["", " ALL"]
            )
            sides = [self.generate_query(families, outer, depth - 1) for _ in range(2)]
            return make_node(f"(%) {operator} (%)", *sides)
        return self.generate_select(families, outer, depth)

    def generate_query(self, families: list[str], outer: list[Column], depth: int) -> Node:
        query = self.generate_unordered_query(families, outer, depth)
        alias = self.make_alias()
        declaration = f"{alias}({', '.join(f'x{index}' for index in range(len(families)))})"
        if self.is_chosen(0.06):
            columns = [Column(f"{alias}.x{index}", family) for index, family in enumerate(families)]
            outputs: list[Part] = [column.name for column in columns]
            if families[-1] == "int8" and self.is_chosen(0.4):
                outputs[-1] = self.generate_set_call(columns)
            order = ", ".join(column.name + self.random.choice(DIRECTIONS) for column in columns)
            template = f"SELECT DISTINCT ON ({alias}.x0) % FROM (%) {declaration} ORDER BY {order}"
            return make_node(template, join_parts(outputs), query)
        if self.is_chosen(0.04):
            second_reader = self.random.choice(["", f" INTERSECT ALL TABLE {alias}"])
            return make_node(f"WITH {declaration} AS MATERIALIZED (%) TABLE {alias}{second_reader}", query)
        if self.is_chosen(0.03):
            return Node([query, self.generate_total_order(len(families))])
        if self.is_chosen(0.15):
            return Node([query, self.generate_total_order(len(families)), self.generate_limit()])
        return query

    def generate_with(self) -> Node:
        """Adds the CTE to the tables that the rest of the statement can read."""
        families = ["int8", self.random.choice(list(VALUES))]
        query = self.generate_query(families, [], 1)
        query = make_node("SELECT * FROM (%) s ORDER BY 1, 2 LIMIT 10", query)
        if self.is_chosen(0.3):
            union = self.random.choice(["UNION", "UNION ALL"])
            query = make_node(
                f"SELECT x::int8, y FROM (%) s(x, y) {union} SELECT x0 + 1, x1 FROM w WHERE x0 IN (0, 1, 2)",
                query,
            )
        materialization = self.random.choice(["", "", "MATERIALIZED ", "NOT MATERIALIZED "])
        self.tables += [Table("w", [Column("x0", families[0]), Column("x1", families[1])], [])] * 3
        return make_node(f"WITH RECURSIVE w(x0, x1) AS {materialization}(%) ", query)

    def generate_statement(self) -> tuple[Node, bool]:
        """Returns a query, and whether the order of its rows is defined."""
        prefix: Part = self.generate_with() if self.is_chosen(0.12) else ""
        families = [self.choose_family(self.tables[0].columns) for _ in range(self.random.randint(1, 3))]
        query = self.generate_unordered_query(families, [], self.random.choice([0, 1, 2, 2, 3]))
        if self.is_chosen(0.6):
            return Node([prefix, query]), False
        limit: Part = self.generate_limit() if self.is_chosen(0.6) else ""
        return Node([prefix, query, self.generate_total_order(len(families)), limit]), True
