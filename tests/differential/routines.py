"""Generates routines and triggers, the statements that use them, and the DDL that follows them."""

import random

from .routine_bodies import BodyGenerator, Routine, Scope

SETUP = [
    "CREATE SEQUENCE counter",
    """CREATE TABLE item (id int PRIMARY KEY, stock int CHECK (stock < 50), price int DEFAULT 2,
                          label varchar(8) DEFAULT 'new')""",
    "CREATE TABLE log (position serial, entry text)",
    "CREATE VIEW cheap_item AS SELECT id, stock FROM item WHERE price < 5",
    "INSERT INTO item SELECT g, g, g, 'É' || g FROM generate_series(1, 5) g",
    "CREATE VIEW report AS SELECT id, label::text AS shown FROM item",
    "CREATE SCHEMA other",
    "CREATE TABLE other.item (id int PRIMARY KEY, price int, stock bigint, label text)",
    "INSERT INTO other.item SELECT g, 9, 8, 'other' FROM generate_series(0, 3) g",
]
# A referential action changes at most one row, because item_id is unique.
CREATE_SALE = """CREATE TABLE sale (id int PRIMARY KEY, amount int DEFAULT 1,
    item_id int UNIQUE REFERENCES item ON DELETE {} ON UPDATE {} {},
    code int GENERATED ALWAYS AS (id + item_id) STORED)"""
STATE_QUERIES = [
    "SELECT * FROM public.item",
    "SELECT * FROM other.item",
    "SELECT * FROM sale",
    "DELETE FROM log RETURNING *",
    "SELECT last_value FROM log_position_seq",
    "SELECT last_value, current_setting('app.mode'), current_setting('search_path') FROM counter",
]
RESULT_TYPES = {"int": "int", "text": "text", "row": "item", "set": "SETOF item"}
ARGUMENTS = {"a": "int", "b": "text"}


class RoutineGenerator:
    def __init__(self, source: random.Random) -> None:
        self.random = source
        self.routines: list[Routine] = []
        self.name_count = 0

    def make_name(self, prefix: str) -> str:
        self.name_count += 1
        return f"{prefix}_{self.name_count}"

    def draw_setup(self) -> list[str]:
        actions = self.random.choices(["CASCADE", "CASCADE", "SET NULL", "NO ACTION"], k=2)
        create_sale = CREATE_SALE.format(*actions, self.random.choice(["", "DEFERRABLE"]))
        return [*SETUP, create_sale, "INSERT INTO sale VALUES (1, 1, 1), (2, 2, 3)"]

    def draw_sql_body(self, routine: Routine, bodies: BodyGenerator) -> str:
        scope = Scope(dict(ARGUMENTS), routine.is_volatile)
        if routine.result in ("row", "set"):
            # After ADD COLUMN, PostgreSQL refuses a stored * before the writes, and Tusker after them.
            query = (BodyGenerator(self.random, []).draw_query(scope, "item") if routine.is_volatile
                     else bodies.draw_query(scope, "*"))
        elif routine.result == "outputs":
            query = f"SELECT {bodies.draw_value(scope, 'int')}, {bodies.draw_value(scope, 'text')}"
        else:
            value = bodies.draw_result(scope, "int" if routine.result == "int" else "text")
            if routine.result != "procedure" and self.random.random() < 0.3:
                return f"RETURN {value}"
            query = f"SELECT {value}"
        writes = [bodies.draw_write(scope) for _ in range(self.random.randint(0, 2) * routine.is_volatile)]
        text = "".join(f"\n{statement};" for statement in [*writes, query])
        return self.random.choice([f"AS $body${text}\n$body$", f"BEGIN ATOMIC{text}\nEND"])

    def draw_plpgsql_body(self, routine: Routine, bodies: BodyGenerator) -> str:
        def make_return(scope: Scope) -> str:
            stock = bodies.draw_value(scope, self.random.choice(["int", "numeric"]), 0)
            row = self.random.choice([bodies.draw_value(scope, "row"),
                                      f"ROW(1, {stock}, 2, (SELECT label FROM item WHERE id = 2))"])
            return self.random.choice({
                "int": [f"RETURN {bodies.draw_result(scope, 'int')};", "RETURN length(trace);"],
                "text": ["RETURN left(trace, 40);", f"RETURN {bodies.draw_result(scope, 'text')};"],
                "row": [f"RETURN {row};"],
                "set": [f"RETURN NEXT {row};", f"RETURN QUERY {bodies.draw_query(scope, '*')};"],
                "outputs": ["output_text := trace; RETURN;"],
                "procedure": ["b := left(trace, 40); RETURN;"],
            }[routine.result])

        outputs = {"output_number": "int", "output_text": "text"} if routine.result == "outputs" else {}
        scope = Scope({**ARGUMENTS, **outputs}, routine.is_volatile, make_return=make_return)
        return "AS " + bodies.draw_body(scope, make_return)

    def draw_definition(self, index: int) -> str:
        """Creates or replaces self.routines[index], which calls only earlier routines."""
        routine = self.routines[index]
        # PostgreSQL keeps a routine's types from its first call, so no other routine may run under this path.
        has_other_path = not routine.is_volatile and routine.result != "set" and self.random.random() < 0.3
        bodies = BodyGenerator(self.random, [] if has_other_path else self.routines[:index])
        if routine.result == "procedure":
            header = f"PROCEDURE {routine.name}(a int, INOUT b text)"
        else:
            header = f"FUNCTION {routine.name}(a int, b text DEFAULT 'd{self.random.randint(0, 9)}'"
            header += (", OUT output_number int, OUT output_text text)" if routine.result == "outputs"
                       else f") RETURNS {RESULT_TYPES[routine.result]}")
            header += " VOLATILE" if routine.is_volatile else " STABLE"
            header += " STRICT" * (self.random.random() < 0.2)
        settings = [""] * 6 + [" SET app.mode = 'own'", " SET search_path = public"]
        header += " SET search_path = other, public" if has_other_path else self.random.choice(settings)
        if self.random.random() < 0.35:
            return f"CREATE OR REPLACE {header} LANGUAGE sql {self.draw_sql_body(routine, bodies)}"
        return f"CREATE OR REPLACE {header} LANGUAGE plpgsql {self.draw_plpgsql_body(routine, bodies)}"

    def draw_routine(self) -> str:
        result = self.random.choice(["int", "int", "text", "text", "row", "set", "outputs", "procedure"])
        self.routines.append(Routine(self.make_name("routine"), result,
                                     result == "procedure" or self.random.random() < 0.6))
        return self.draw_definition(len(self.routines) - 1)

    def draw_trigger(self) -> list[str]:
        name = self.make_name("trigger")
        bodies = BodyGenerator(self.random, self.routines)
        table = self.random.choice(["item", "item", "sale"])
        is_row = self.random.random() < 0.75
        update = self.random.choice(["UPDATE", f"UPDATE OF {'id' if table == 'item' else 'code'}"])
        events = self.random.sample(["INSERT", "DELETE", update], self.random.randint(1, 3))
        condition = "pg_trigger_depth() < 2"
        if is_row and "DELETE" not in events and self.random.random() < 0.4:
            condition += f" AND NEW.id <> {bodies.draw_key(Scope({}))}"

        if is_row and events == [update] and table == "item":
            condition += " AND OLD IS DISTINCT FROM NEW"

        def make_return(scope: Scope) -> str:
            # A trigger that cancels a referential action leaves an orphan, on both servers.
            result = self.random.choice(["NULL", "OLD"] + ["NEW"] * 4) if table == "item" else "NEW"
            return f"IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN {result};"

        def make_ending(scope: Scope) -> str:
            return ("INSERT INTO log (entry) VALUES (concat_ws(' ', TG_NAME, TG_WHEN, TG_OP, OLD, NEW));\n"
                    + make_return(scope))

        rows = {"NEW": "row", "OLD": "row"} if is_row and table == "item" else {}
        body = bodies.draw_body(Scope(rows, make_return=make_return), make_ending)
        timing = self.random.choice(["BEFORE", "AFTER"])
        return [
            f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS {body}",
            f"CREATE TRIGGER {name} {timing} {' OR '.join(events)} ON {table} "
            f"FOR EACH {'ROW' if is_row else 'STATEMENT'} WHEN ({condition}) EXECUTE FUNCTION {name}()",
        ]

    def draw_use(self) -> str:
        bodies = BodyGenerator(self.random, self.routines)
        scope = Scope({})
        routine = self.random.choice(self.routines)
        call = f"{routine.name}({bodies.draw_key(scope)}, {bodies.draw_literal('text')})"
        if self.random.random() < 0.3:
            return bodies.draw_write(scope) + self.random.choice(["", " RETURNING *"])
        if self.random.random() < 0.15:
            ending = self.random.choice(["", "COMMIT;", "ROLLBACK;"]) + bodies.draw_statement(scope, 1)
            return f"DO {bodies.draw_body(scope, lambda _: ending)}"
        if routine.result == "procedure":
            return f"CALL {call}"
        # PostgreSQL inlines an SQL function, and then repeats it in FROM only if it reads the argument.
        if not routine.is_volatile and self.random.random() < 0.25:
            return f"SELECT * FROM generate_series(1, 2) g, LATERAL {routine.name}(g, 'x') result"
        return self.random.choice([
            f"SELECT * FROM {call}",
            "SET CONSTRAINTS ALL DEFERRED",
            f"SELECT shown FROM report WHERE id = {bodies.draw_key(scope)}",
            f"SELECT {call}::text",
            f"SELECT g, {routine.name}(g)::text, current_setting('app.mode') FROM generate_series(1, 3) g",
        ])

    def draw_schema_change(self) -> list[str]:
        """Every name that the generators use still exists afterwards, but may mean another object."""
        index = self.random.randrange(len(self.routines))
        routine = self.routines[index]
        name = self.make_name("spare")
        retire = f"ALTER ROUTINE {routine.name}(int, text) RENAME TO {name}"
        bodies = BodyGenerator(self.random, self.routines)
        default = bodies.draw_call(Scope({}), ["int"], allows_volatile=False) or "nextval('counter')"
        shown = bodies.draw_call(Scope({}), ["text", "int", "row"], allows_volatile=False) or "label"
        return self.random.choice([
            lambda: [f"ALTER TABLE sale ALTER amount SET DEFAULT {default}"],
            lambda: [f"ALTER TABLE sale ADD CHECK (id <> 7 OR {default} > 1) NOT VALID"],
            lambda: [f"ALTER VIEW report RENAME TO {name}",
                     f"CREATE VIEW report AS SELECT id, {shown}::text AS shown FROM item"],
            lambda: [self.draw_definition(index)],
            lambda: [retire, self.draw_definition(index)],
            lambda: [f"CREATE FUNCTION {routine.name}(a int) RETURNS int LANGUAGE sql AS 'SELECT 99'"],
            lambda: [f"ALTER TABLE item RENAME stock TO {name}", "ALTER TABLE item RENAME price TO stock",
                     f"ALTER TABLE item RENAME {name} TO price"],
            lambda: [f"ALTER TABLE item ADD {name} int DEFAULT 4"],
            lambda: [f"ALTER TABLE item ADD {name} text", f"ALTER TABLE item DROP {name}"],
            lambda: [f"ALTER TABLE item ALTER label TYPE {self.random.choice(['text', 'varchar(12)'])}"],
            lambda: [f"ALTER TABLE sale ALTER amount TYPE {self.random.choice(['bigint', 'numeric(6, 1)'])}"],
            lambda: [f"ALTER SEQUENCE counter RENAME TO {name}", "CREATE SEQUENCE counter START 20"],
            lambda: [f"ALTER VIEW cheap_item RENAME TO {name}",
                     "CREATE VIEW cheap_item AS SELECT id, price AS stock FROM item WHERE id > 2"],
            lambda: [f"ALTER TABLE item {self.random.choice(['ENABLE', 'DISABLE'])} TRIGGER USER"],
            lambda: [f"DROP ROUTINE {routine.name}(int, text)", self.draw_definition(index)],
        ])()
