"""Generates policies whose names are easy to capture, and runs DDL beside them on two servers."""

import random

import psycopg

from .stored_definitions import COLUMN_NAMES

POLICY_COUNT = 6
TABLE_COLUMNS = {"item": ["a", "b"], "sale": ["c", "d"]}
SETUP = """
    CREATE TABLE item (id int PRIMARY KEY, spare int, a int, b int);
    CREATE TABLE sale (id int PRIMARY KEY, spare int, c int, d int);
    INSERT INTO item SELECT n, 0, n % 5, n % 7 FROM generate_series(1, 12) n;
    INSERT INTO sale SELECT n, 0, n % 4, n % 6 FROM generate_series(1, 12) n;
    GRANT ALL ON item, sale TO PUBLIC;
    ALTER TABLE item ENABLE ROW LEVEL SECURITY;
    ALTER TABLE sale ENABLE ROW LEVEL SECURITY;
    CREATE POLICY read_all ON item FOR SELECT USING (true);
    CREATE POLICY read_all ON sale FOR SELECT USING (true)
"""
LIST_COLUMNS = """SELECT relname::text, array_agg(attname::text ORDER BY attnum)
    FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
    WHERE relrowsecurity AND attnum > 0 AND NOT attisdropped GROUP BY relname ORDER BY relname"""

Connection = psycopg.Connection[tuple[str, list[str]]]


def run_statement(connection: Connection, statement: str) -> str | None:
    """Returns the SQLSTATE of an error."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


class StoredPolicies:
    def __init__(self, source: random.Random, reference: Connection, role_name: str) -> None:
        self.random = source
        self.reference = reference
        self.role_name = role_name
        self.history: list[str] = []

    def draw_condition(self, references: list[str], depth: int = 0) -> str:
        if depth == 2 or self.random.random() < 0.2:
            left, right = self.random.sample(references, 2)
            return f"{left} = {right} + {self.random.randrange(-2, 3)}"
        table, alias = self.random.choice(list(TABLE_COLUMNS)), f"t{depth}"
        inner = references + TABLE_COLUMNS[table] + [f"{alias}.id"]
        return (f"EXISTS (SELECT FROM {table} {alias} "
                f"WHERE {alias}.id = {self.random.choice(references)} + 1 "
                f"AND {self.draw_condition(inner, depth + 1)})")

    def run_on_both(self, subject: Connection | None, statement: str) -> None:
        self.history.append(statement)
        sqlstate = run_statement(self.reference, statement)
        assert subject is None or run_statement(subject, statement) == sqlstate, ";\n".join(self.history)

    def create(self, subject: Connection | None) -> None:
        """Without `subject`, only on the reference."""
        self.run_on_both(subject, f"{SETUP}; CREATE ROLE {self.role_name}")
        for number in range(POLICY_COUNT):
            table = self.random.choice(list(TABLE_COLUMNS))
            condition = self.draw_condition(TABLE_COLUMNS[table] + [f"{table}.id"])
            self.run_on_both(subject, f"CREATE POLICY p{number} ON {table} FOR DELETE USING ({condition})")

    def list_tables(self) -> list[str]:
        return [name for name, _ in self.reference.execute(LIST_COLUMNS)]

    def list_deletable_rows(self, connection: Connection) -> list[list[str]]:
        results = []
        for table in self.list_tables():
            with connection.transaction(force_rollback=True):
                connection.execute(f"SET LOCAL ROLE {self.role_name}")
                results.append(sorted(map(str, connection.execute(f"DELETE FROM {table} RETURNING *"))))
        return results

    def change_schema(self, subject: Connection, change_count: int) -> None:
        for _ in range(change_count):
            table, columns = self.random.choice(self.reference.execute(LIST_COLUMNS).fetchall())
            column, name = self.random.choice(columns), self.random.choice(COLUMN_NAMES)
            action = self.random.choice([
                f"ADD {name} int DEFAULT 2", f"ADD {name} int DEFAULT 3 + 0 * random()",
                f"RENAME {column} TO {name}", f"RENAME {column} TO {name}", f"DROP {column}",
                f"RENAME TO {self.random.choice(['item', 'sale', 't0', 't1'])}",
            ])
            self.run_on_both(subject, f"ALTER TABLE {table} {action}")
            expected = self.list_deletable_rows(self.reference)
            assert self.list_deletable_rows(subject) == expected, ";\n".join(self.history)
