"""Random writes and schema changes from many sessions. Every snapshot satisfies the constraints."""

import collections
import concurrent.futures
import contextlib
import random
import threading

import psycopg
import pytest

CLIENT_COUNT = 8
TRANSACTIONS_PER_CLIENT = 250
KEY_COUNT = 30
EXPECTED_SQLSTATES = {"23503", "23505", "40001", "40P01", "55P03"}
SCHEMA = """
    create table parents (id int primary key, code int unique not null, v int not null);
    create table children (id int primary key,
                           parent_id int references parents on update cascade on delete cascade,
                           parent_code int references parents (code) deferrable,
                           slot int unique, v int not null);
    create index on children (parent_id)
"""
# The first two of each table are unique.
COLUMNS = {"parents": ["id", "code", "v"], "children": ["id", "slot", "v", "parent_id", "parent_code"]}
WRITES = [
    "insert into parents values ({0}, {1}, 0)",
    "insert into parents values ({0}, {1}, 0) on conflict do nothing",
    "insert into parents values ({0}, {1}, 0) on conflict (code) do update set v = parents.v + 1",
    "update parents set v = v + 1 where id between {0} and {0} + 2",
    "update parents set id = {0} where id = {1}",
    "update parents set code = {0} where code = {1}",
    "delete from parents where id = {0} and v % 2 = 0",
    "insert into children values ({0}, {1}, null, {2}, 0) on conflict do nothing",
    "insert into children select {0}, id, code, null, 0 from parents where id = {1}",
    "insert into children values ({0}, {1}, {2}, {0}, 0) on conflict (slot) do update set parent_id = {1}",
    "update children set parent_id = {0}, v = {2} where id = {1}",
    "update children set slot = {0}, parent_code = {2} where slot = {1}",
    "update children set v = children.v + 1 from parents where parents.id = parent_id and code = {0}",
    "delete from children where id in (select id from children where v = {0} for update skip locked)",
    "select id from parents where code = {0} for share nowait",
    "set constraints all deferred",
]
SCHEMA_CHANGES = [
    "create index concurrently by_v on children (v)",
    "alter table children add extra int default 1",
    "create unique index concurrently by_id_and_v on parents (v, id)",
    "alter table children alter v type bigint",
    "alter table children add constraint second_key foreign key (parent_id) references parents "
    "on update cascade on delete cascade not valid",
    "alter table children validate constraint second_key",
    "drop index by_v, by_id_and_v",
    "alter table children drop extra, drop constraint second_key, alter v type int",
]


def check_snapshot(connection):
    with connection.transaction():
        connection.execute("set transaction isolation level repeatable read")
        rows = {table: connection.execute(f"select {', '.join(columns)} from {table}").fetchall()
                for table, columns in COLUMNS.items()}
        for table, columns in COLUMNS.items():
            for index, column in enumerate(columns):
                expected = sorted((row[index], row[0]) for row in rows[table] if row[index] is not None)
                assert index >= 2 or len(dict(expected)) == len(expected), f"duplicate {table}.{column}"
                # The range and the limit make the planner use the column's index, if there is one.
                query = f"select {column}, id from {table} where {column} >= 0 order by {column} limit 1000"
                actual = sorted(connection.execute(query))
                assert actual == expected, (actual, expected, list(connection.execute(f"explain {query}")))
    assert {row[3] for row in rows["children"]} <= {row[0] for row in rows["parents"]} | {None}
    assert {row[4] for row in rows["children"]} <= {row[1] for row in rows["parents"]} | {None}


@contextlib.contextmanager
def count_outcome(outcomes):
    try:
        yield
        outcomes["success"] += 1
    except psycopg.Error as error:
        if error.sqlstate not in EXPECTED_SQLSTATES:
            raise
        outcomes[error.sqlstate] += 1


def run_client(url, seed):
    generator = random.Random(seed)
    outcomes = collections.Counter()
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        for _ in range(TRANSACTIONS_PER_CLIENT):
            with count_outcome(outcomes), connection.transaction():
                level = generator.choice(["repeatable read", "read committed"])
                connection.execute(f"set transaction isolation level {level}")
                for _ in range(generator.randint(1, 4)):
                    sql = generator.choice(WRITES).format(*generator.choices(range(KEY_COUNT), k=3))
                    with count_outcome(outcomes), connection.transaction():
                        connection.execute(sql)
            if generator.random() < 0.1:
                with count_outcome(collections.Counter()):
                    check_snapshot(connection)
    return outcomes


def change_schema(url, is_stopping):
    with psycopg.connect(url, autocommit=True) as connection:
        while not is_stopping.is_set():
            for sql in SCHEMA_CHANGES:
                while True:
                    try:
                        connection.execute(sql)
                        break
                    except psycopg.errors.DeadlockDetected:
                        if "concurrently" in sql:
                            connection.execute(f"drop index if exists {sql.split(' on ')[0].split()[-1]}")
                is_stopping.wait(0.03)


@pytest.mark.parametrize("changes_schema", [False, True])
def test_constraints_hold_in_every_snapshot(connection, database_url, changes_schema):
    connection.execute(SCHEMA)
    is_stopping = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
        schema_result = executor.submit(change_schema, database_url, is_stopping) if changes_schema else None
        try:
            outcomes = sum(executor.map(run_client, [database_url] * CLIENT_COUNT, range(CLIENT_COUNT)),
                           collections.Counter())
        finally:
            is_stopping.set()
        if schema_result:
            schema_result.result()
    check_snapshot(connection)
    assert outcomes["success"] > 2 * CLIENT_COUNT * TRANSACTIONS_PER_CLIENT
    assert outcomes["23503"] > 0 and outcomes["23505"] > 0
