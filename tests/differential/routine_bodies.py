"""Generates the expressions and statements of routines over the tables of routines.py.

No result depends on a plan: a write changes one row or inserts rows in a given order, a loop's query
is ordered, and only a statement's own expression has a volatile call.
"""

import dataclasses
import random
import typing

INTEGER_COLUMNS = ["id", "stock", "price"]
TYPES = {
    "int": ["int", "int", "bigint", "smallint", "item.stock%TYPE"],
    "text": ["text", "text", "varchar(6)", "char(3)", 'text COLLATE "C"', "item.label%TYPE"],
    "numeric": ["numeric", "numeric(5, 1)"],
    "bool": ["bool"],
    "array": ["int[]"],
    "row": ["item", "item%ROWTYPE"],
}
CONDITIONS = ["others", "others", "unique_violation OR raise_exception", "data_exception", "no_data_found",
              "integrity_constraint_violation", "SQLSTATE 'AB123'"]
HANDLER_START = """DECLARE object_name text; hint text; BEGIN
GET STACKED DIAGNOSTICS object_name = TABLE_NAME, hint = PG_EXCEPTION_HINT;
trace := concat(trace, SQLSTATE, object_name, hint = 'own'); END;"""


@dataclasses.dataclass
class Routine:
    """Each takes (a int, b text)."""

    name: str
    result: str  # int, text, row, set, outputs or procedure.
    is_volatile: bool


@dataclasses.dataclass
class Scope:
    variables: dict[str, str]  # The key of TYPES, by name.
    is_writable: bool = True
    loop_depth: int = 0
    is_in_handler: bool = False
    make_return: typing.Optional[typing.Callable[["Scope"], str]] = None

    def extend(self, variables: dict[str, str], **changes: typing.Any) -> "Scope":
        return dataclasses.replace(self, variables={**self.variables, **variables}, **changes)


class BodyGenerator:
    def __init__(self, source: random.Random, routines: list[Routine]) -> None:
        """`routines` are those that the body may call."""
        self.random = source
        self.routines = routines

    def choose(self, *alternatives: typing.Callable[[], str]) -> str:
        return self.random.choice(alternatives)()

    def draw_variable(self, scope: Scope, kind: str) -> typing.Optional[str]:
        names = [name for name, each in scope.variables.items() if each == kind]
        fields = {"int": INTEGER_COLUMNS, "text": ["label"]}.get(kind)
        if fields:
            rows = [name for name, each in scope.variables.items() if each == "row"]
            names += [f"{row}.{self.random.choice(fields)}" for row in rows]
        return self.random.choice(names) if names else None

    def draw_call(self, scope: Scope, results: list[str], allows_volatile: bool) -> typing.Optional[str]:
        candidates = [routine for routine in self.routines
                      if routine.result in results and (allows_volatile or not routine.is_volatile)]
        if not candidates:
            return None
        number, text = self.draw_key(scope), self.draw_value(scope, "text", 0)
        arguments = [f"{number}, {text}", f"{number}, {text}", number, f"b => {text}, a => {number}"]
        return f"{self.random.choice(candidates).name}({self.random.choice(arguments)})"

    def draw_key(self, scope: Scope) -> str:
        variable = self.draw_variable(scope, "int")
        if variable and self.random.random() < 0.5:
            return f"({variable} % 8)::int"
        return str(self.random.randint(0, 7))

    def draw_literal(self, kind: str) -> str:
        return self.random.choice({
            "int": ["0", "1", "2", "3", "7", "12", "NULL::int"],
            "text": ["'a'::text", "'Éb'::text", "'3'::text", "''::text", "'c '::text", "NULL::text"],
            "numeric": ["1.25", "2.5", "0.04", "7.0"],
            "bool": ["true", "false", "NULL::bool"],
            "array": ["ARRAY[1, 2, 3]", "'{}'::int[]", "'{4,NULL}'::int[]", "'[0:1]={5,6}'::int[]"],
            "row": ["(SELECT item FROM item WHERE id = 1)", "(SELECT item FROM item WHERE id = 6)"],
        }[kind])

    def draw_value(self, scope: Scope, kind: str, depth: int = 2) -> str:
        """An expression without a volatile call."""
        if depth == 0 or kind == "row" or self.random.random() < 0.25:
            variable = self.draw_variable(scope, kind)
            return variable if variable and self.random.random() < 0.7 else self.draw_literal(kind)

        def value(operand_kind: str) -> str:
            return self.draw_value(scope, operand_kind, depth - 1)

        def call() -> str:
            return self.draw_call(scope, [kind], allows_volatile=False) or value(kind)

        column = self.random.choice(INTEGER_COLUMNS)
        common = [lambda: f"coalesce({value(kind)}, {value(kind)})",
                  lambda: f"(CASE WHEN {value('bool')} THEN {value(kind)} ELSE {value(kind)} END)"]
        return self.choose(*common, *{
            "int": [
                lambda: f"({value('int')} {self.random.choice('+-*')} {value('int')})",
                lambda: f"length({value('text')})",
                lambda: f"({self.draw_call(scope, ['row'], False) or self.draw_literal('row')}).{column}",
                lambda: "pg_trigger_depth()",
                lambda: f"({value('array')})[{self.draw_key(scope)} % 3]",
                lambda: f"(SELECT {column} FROM item WHERE id = {self.draw_key(scope)})",
                lambda: f"(SELECT sum({column})::int FROM item WHERE price >= {self.draw_key(scope)})",
                lambda: f"(SELECT count(*)::int FROM {self.random.choice(['sale', 'cheap_item'])})",
                call, call,
            ],
            "text": [
                lambda: f"left(concat({value('text')}, {value(self.random.choice(list(TYPES)))}), 9)",
                lambda: f"{self.random.choice(['lower', 'upper'])}({value('text')})",
                lambda: f"({value('int')})::text",
                lambda: "current_setting('app.mode')",
                lambda: f"(to_jsonb({value('row')}) ->> '{column}')",
                lambda: f"(SELECT label::text FROM item WHERE id = {self.draw_key(scope)})",
                call, call,
            ],
            "numeric": [lambda: f"({value('numeric')} * {value('int')})"],
            "bool": [
                lambda: f"({value('int')} {self.random.choice(['<', '=', '<>'])} {value('int')})",
                lambda: f"({value('text')} = {value('text')})",
                lambda: f"({value(self.random.choice(list(TYPES)))} IS NULL)",
                lambda: f"({value(self.random.choice(list(TYPES)))} IS NOT NULL)",
                lambda: f"({value('row')} IS DISTINCT FROM {value('row')})",
                lambda: f"({value('int')} = ANY({value('array')}))",
                lambda: f"EXISTS (SELECT FROM sale WHERE item_id = {self.draw_key(scope)})",
            ],
            "array": [lambda: f"ARRAY[({value('int')})::int, {self.draw_key(scope)}]",
                      lambda: f"ARRAY(SELECT id FROM item WHERE id < {self.draw_key(scope)} ORDER BY id)"],
        }[kind])

    def draw_result(self, scope: Scope, kind: str) -> str:
        """The whole expression of a statement."""
        if scope.is_writable and self.random.random() < 0.3:
            volatile = {"int": ["nextval('counter')", "lastval()"],
                        "text": [f"set_config('app.mode', 'm{self.random.randint(0, 9)}', "
                                 f"{self.random.choice(['true', 'false'])})"]}.get(kind)
            call = self.draw_call(scope, [kind], allows_volatile=True)
            if call and (not volatile or self.random.random() < 0.7):
                return call
            if volatile:
                return self.random.choice(volatile)
        return self.draw_value(scope, kind)

    def draw_write(self, scope: Scope, tables: typing.Sequence[str] = ("item", "item", "sale")) -> str:
        key, other_key = self.draw_key(scope), self.draw_key(scope)
        number, text = self.draw_value(scope, "int", 1), self.draw_value(scope, "text", 1)
        if self.random.choice(tables) == "sale":
            return self.random.choice([
                f"INSERT INTO sale (id, item_id) VALUES ({key}, {other_key})",
                f"UPDATE sale SET amount = amount + {number} WHERE id = {key}",
                f"UPDATE sale SET item_id = {other_key} WHERE id = {key}",
                f"DELETE FROM sale WHERE id = {key}",
                f"INSERT INTO sale (id, item_id) SELECT id + 8, id FROM item WHERE id >= {key} ORDER BY id",
                f"WITH removed AS (DELETE FROM item WHERE id = {key} RETURNING *) "
                f"INSERT INTO sale (id, amount) SELECT {other_key}, stock FROM removed",
                f"UPDATE sale SET (amount, item_id) = (SELECT {number}, {other_key}) WHERE id = {key}",
            ])
        insert = f"INSERT INTO item (id, stock, label) VALUES ({key}, {number}, {text})"
        return self.random.choice([
            insert,
            f"{insert}, ({other_key}, 1, DEFAULT) ON CONFLICT DO NOTHING",
            f"{insert} ON CONFLICT (id) DO UPDATE SET price = item.price + excluded.stock",
            f"UPDATE item SET stock = stock + 1 WHERE id = {key}",
            f"UPDATE item SET price = {number}, label = left({text}, 8) WHERE id = {key}",
            f"UPDATE item SET id = {other_key} WHERE id = {key}",
            f"UPDATE cheap_item SET stock = {number} WHERE id = {key}",
            f"DELETE FROM item WHERE id = {key}",
            f"WITH sold AS (INSERT INTO sale (id, item_id) VALUES ({other_key}, {key})) {insert}",
        ])

    def draw_query(self, scope: Scope, columns: str) -> str:
        call = self.draw_call(scope, ["set"], scope.is_writable)
        source = call if call and self.random.random() < 0.3 else "item"
        # PostgreSQL does not call the function if a variable in the condition is NULL.
        key = self.draw_key(scope if source == "item" else Scope({}))
        condition = self.random.choice([f"id = {key}", f"id > {key} + 2"])
        return f"SELECT {columns} FROM {source} item WHERE {condition} ORDER BY id, stock, price, label"

    def draw_declarations(self, scope: Scope, count: int) -> tuple[list[str], Scope]:
        lines = []
        for kind in self.random.sample(list(TYPES), count):
            name = f"{kind}_{self.random.randint(1, 2)}"
            if name in scope.variables and kind == "row":
                continue
            has_value = self.random.random() < 0.7
            outer_scope = dataclasses.replace(
                scope, variables={each: value for each, value in scope.variables.items() if each != name})
            value = f" := {self.draw_value(outer_scope, kind, 1)}" if has_value else ""
            lines.append(f"{name} {self.random.choice(TYPES[kind])}{value};")
            scope = scope.extend({name: kind})
        return lines, scope

    def draw_statements(self, scope: Scope, depth: int, count: int = 2) -> str:
        return "\n".join(self.draw_statement(scope, depth) for _ in range(self.random.randint(1, count)))

    def draw_block(self, scope: Scope, depth: int) -> str:
        declarations, scope = self.draw_declarations(scope, self.random.randint(0, 2))
        lines = ["DECLARE", *declarations, "BEGIN", self.draw_statements(scope, depth, 3)]
        if self.random.random() < 0.75:
            lines += [f"EXCEPTION WHEN {self.random.choice(CONDITIONS)} THEN", HANDLER_START,
                      self.draw_statements(scope.extend({}, is_in_handler=True), 0)]
        return "\n".join([*lines, "END;"])

    def draw_loop(self, scope: Scope, depth: int) -> str:
        index = f"index_{scope.loop_depth}"
        declaration, header, kind = self.random.choice([
            ("", f"FOR {index} IN 1..coalesce({self.draw_key(scope)}, 0) % 4", "int"),
            ("", f"FOR {index} IN REVERSE 5..1 BY 2", "int"),
            (f"{index} int;", f"FOREACH {index} IN ARRAY {self.draw_value(scope, 'array', 1)}", "int"),
            (f"{index} record;", f"FOR {index} IN {self.draw_query(scope, '*')} LIMIT 2", "row"),
            (f"{index} item;", f"FOR {index} IN {self.draw_query(scope, '*')} LIMIT 2", "row"),
            (f"{index} record;", f"FOR {index} IN EXECUTE 'SELECT * FROM item WHERE id >= $1 ORDER BY id "
                                 f"LIMIT 2' USING {self.draw_key(scope)}", "row"),
            (f"bound_{index} CURSOR (first int) FOR SELECT * FROM item WHERE id >= first ORDER BY 1 LIMIT 2;",
             # Without its name, PostgreSQL can open the cursor in nested calls.
             f"bound_{index} := NULL; FOR {index} IN bound_{index}({self.draw_key(scope)})", "row"),
        ])
        body = self.draw_statements(scope.extend({index: kind}, loop_depth=scope.loop_depth + 1), depth)
        return f"DECLARE {declaration} BEGIN {header} LOOP\n{body}\nEND LOOP; trace := trace || FOUND; END;"

    def draw_assignment(self, scope: Scope) -> str:
        kind = self.random.choice(list(TYPES))
        target = self.draw_variable(scope, kind)
        if target in (None, "NEW", "OLD"):
            return "NULL;"
        if kind == "array" and self.random.random() < 0.5:
            target, kind = f"{target}[coalesce({self.draw_key(scope)}, 1)]", "int"
        if kind == "row":
            into = f"{self.draw_query(scope, '*')} INTO {self.random.choice(['', 'STRICT '])}{target};"
            return self.random.choice([into, f"{target} := {self.draw_value(scope, kind)};"])
        if kind in ("int", "text", "numeric") and self.random.random() < 0.2:
            kind = self.random.choice(["int", "numeric"])
        value = self.draw_result(scope, kind)
        return self.random.choice([f"{target} := {value};", f"{target} := {value};",
                                   f"SELECT {value} INTO {target};",
                                   f"EXECUTE 'SELECT $1' INTO {target} USING {value};"])

    def draw_write_statement(self, scope: Scope) -> str:
        write = self.draw_write(scope)
        target = self.draw_variable(scope, "int")
        # PostgreSQL stops an INSERT at the second row that it returns into a variable.
        if target and self.random.random() < 0.3 and not write.endswith("ORDER BY id"):
            write += f" RETURNING id INTO {target}"
        return f"{write}; GET DIAGNOSTICS row_total = ROW_COUNT; trace := trace || row_total || FOUND;"

    def draw_cursor(self, scope: Scope) -> str:
        write = self.draw_write_statement(scope) if scope.is_writable else "NULL;"
        step = self.random.choice(["NEXT", "LAST", "PRIOR", "ABSOLUTE 2"])
        return (f"DECLARE items refcursor; fetched item; BEGIN OPEN items SCROLL FOR SELECT * FROM item "
                f"WHERE id >= {self.draw_key(scope)} ORDER BY id; FETCH items INTO fetched;\n{write}\n"
                f"FETCH {step} FROM items INTO fetched; CLOSE items; "
                "trace := concat(trace, fetched, FOUND); END;")

    def draw_statement(self, scope: Scope, depth: int) -> str:
        def condition() -> str:
            return self.draw_value(scope, "bool")

        def nested() -> str:
            return self.draw_statements(scope, depth - 1)

        def call_procedure() -> str:
            procedures = [routine.name for routine in self.routines if routine.result == "procedure"]
            if not procedures:
                return "NULL;"
            name = self.random.choice(procedures)
            return f"CALL {name}({self.draw_key(scope)}, trace); trace := concat(trace);"

        def append_trace() -> str:
            return f"trace := concat(trace, ' ', {self.draw_result(scope, self.random.choice(list(TYPES)))});"

        def raise_error() -> str:
            errors = ["RAISE 'stop'", "RAISE SQLSTATE 'AB123'", "RAISE division_by_zero", "ASSERT false",
                      "RAISE no_data_found USING HINT = 'own', TABLE = trace"]
            error = "RAISE" if scope.is_in_handler else self.random.choice(errors)
            return f"IF {condition()} THEN {error}; END IF;"

        alternatives = [append_trace] * 3 + [lambda: self.draw_assignment(scope)] * 4 + [raise_error]
        if scope.is_writable:
            alternatives += [lambda: self.draw_write_statement(scope)] * 3 + [call_procedure]
            alternatives.append(lambda: self.random.choice([
                "SET LOCAL app.mode = 'local';", "SET app.mode = 'session';",
                f"PERFORM {self.draw_result(scope, 'text')} FROM item WHERE id = {self.draw_key(scope)};"]))
        if scope.loop_depth > 0:
            alternatives.append(lambda: f"{self.random.choice(['EXIT', 'CONTINUE'])} WHEN {condition()};")
        if make_return := scope.make_return:
            alternatives.append(lambda: f"IF {condition()} THEN {make_return(scope)} END IF;")
        if depth > 0:
            alternatives += [
                lambda: f"IF {condition()} THEN\n{nested()}\nELSIF {condition()} THEN\n{nested()}\nEND IF;",
                lambda: f"CASE {self.draw_key(scope)} WHEN 1, 2, 3 THEN\n{nested()}\n"
                        f"ELSE\n{nested()}\nEND CASE;",
                *[lambda: self.draw_block(scope, depth - 1)] * 4,
                *[lambda: self.draw_loop(scope, depth - 1)] * 2,
                lambda: self.draw_cursor(scope),
            ]
        return self.choose(*alternatives)

    def draw_body(self, scope: Scope, make_ending: typing.Callable[[Scope], str]) -> str:
        """The variable `trace` collects what the statements have seen. A volatile routine logs it."""
        declarations, scope = self.draw_declarations(scope, 3)
        statements = self.draw_statements(scope, 2, 4)
        if self.random.random() < 0.6:
            statements = f"BEGIN\n{statements}\nEXCEPTION WHEN others THEN trace := trace || SQLSTATE; END;"
        log = ["INSERT INTO log (entry) VALUES (trace);"] if scope.is_writable else []
        return "\n".join(["$body$ DECLARE trace text := ''; row_total int;", *declarations, "BEGIN",
                          statements, *log, make_ending(scope), "END $body$"])
