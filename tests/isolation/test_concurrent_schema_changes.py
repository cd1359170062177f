"""Random schema changes that keep the data, beside writers that each know exactly what their rows must be.

TUSKER_STRESS_ROUNDS sets the length, and TUSKER_STRESS_SEED the first seed.
"""

import collections
import concurrent.futures
import contextlib
import os
import random
import subprocess
import threading

import psycopg
import pytest

from support.cluster import wait_until

WRITER_COUNT = 5
KEYS_PER_WRITER = 400
VALUE_COUNT = 40
SHARED_ROW_COUNT = 600  # They belong to owner -1, and their balances add up to zero.
ROUND_COUNT = int(os.environ.get("TUSKER_STRESS_ROUNDS", "60"))
FIRST_SEED = int(os.environ.get("TUSKER_STRESS_SEED", "0"))
RETRY_SQLSTATES = {"40001", "40P01"}
# The object exists already or is missing, a dependency or an unfinished index is in the way, or time ran out.
SCHEMA_CHANGE_SQLSTATES = RETRY_SQLSTATES | {
    "42P07", "42P01", "42701", "42703", "42704", "42710", "42P16", "2BP01", "55000", "55006", "0A000",
    "57014", "23505",
}
COLUMNS = "id, owner, a, b, balance"
SCHEMA = f"""
    create table owners (id int primary key);
    create table t (id int primary key, owner int not null, a int, b text, balance int not null);
    insert into owners select generate_series(-1, {WRITER_COUNT});
    insert into t select -id, -1, id % {VALUE_COUNT}, 'v' || id % {VALUE_COUNT}, 0
        from generate_series(1, {SHARED_ROW_COUNT}) id
"""
INDEXES = {
    "by_a": "index {} by_a on t (a)",
    "by_b": "index {} by_b on t (b desc, owner) include (a, balance)",
    "by_owner": "index {} by_owner on t (owner, a) where a > 10",
    "by_expression": "index {} by_expression on t (upper(b))",
    "by_balance": "index {} by_balance on t (balance)",
    "by_a_and_id": "unique index {} by_a_and_id on t (a, id)",
    "never_unique": "unique index {} never_unique on t (owner) where owner = -1 and id > -3",
}
# Each runs in one transaction.
SCHEMA_CHANGES = [
    "alter table t add extra int default 7",
    "alter table t add extra float8 default random()",
    "alter table t add extra bigint generated always as (balance * 2) stored",
    "alter table t add extra serial unique",
    "alter table t drop extra",
    "alter table t drop extra",
    "alter table t alter a type bigint",
    "alter table t alter a type numeric",
    "alter table t alter a type int, alter b type varchar(9000)",
    "alter table t alter b type text",
    "alter table t drop constraint t_pkey, add constraint t_pkey primary key (owner, id)",
    "alter table t drop constraint t_pkey, add constraint t_pkey primary key (id)",
    "alter table t drop constraint t_pkey",
    "alter table t add constraint t_pkey primary key (id)",
    "alter table t add constraint has_owner foreign key (owner) references owners not valid",
    "alter table t validate constraint has_owner",
    "alter table t drop constraint has_owner",
    "alter table t add constraint in_range check (a >= 0)",
    "alter table t drop constraint in_range",
    "alter table t rename a to old_a; alter table t add a int; update t set a = old_a; "
    "alter table t drop old_a",
    f"lock t; create table saved as select {COLUMNS} from t; truncate t; "
    f"insert into t ({COLUMNS}) select * from saved; drop table saved",
    f"lock t; create table successor as select {COLUMNS} from t; drop table t; "
    "alter table successor rename to t; alter table t add constraint t_pkey primary key (id)",
    "savepoint s; truncate t; rollback to s",
    "savepoint s; drop table t; rollback to s; update t set balance = balance where id = -1",
    "reindex table t",
    "analyze t",
]


def draw_schema_change(generator):
    """Returns SQL text, and whether it can run in a transaction block."""
    if generator.random() < 0.5:
        return generator.choice(SCHEMA_CHANGES), True
    name, definition = generator.choice(list(INDEXES.items()))
    option = generator.choice(["", "concurrently"])
    if name == "never_unique":
        return f"create {definition.format('')}", True
    if generator.random() < 0.7:
        return f"create {definition.format(option)}", not option
    return f"drop index {option} {name}", not option


def change_schema(url, seed):
    generator = random.Random(seed)
    counts = collections.Counter()
    with psycopg.connect(url, autocommit=True, prepare_threshold=None) as connection:
        for _ in range(ROUND_COUNT):
            sql, is_transactional = draw_schema_change(generator)
            timeout_ms = generator.choice([0, 0, 0, 0, generator.randint(1, 10)])
            try:
                connection.execute("set statement_timeout = 0")
                connection.execute(f"set statement_timeout = {timeout_ms}")
                if is_transactional and (generator.random() < 0.6 or sql.startswith("savepoint")):
                    connection.execute(f"begin isolation level {draw_level(generator)}; {sql}")
                    connection.execute(generator.choice(["commit", "commit", "rollback"]))
                else:
                    connection.execute(sql)
                counts["schema changes"] += 1
            except psycopg.Error as error:
                assert error.sqlstate in SCHEMA_CHANGE_SQLSTATES, (sql, error)
                assert error.sqlstate != "23505" or "never_unique" in sql, (sql, error)
                counts[f"schema change {error.sqlstate}"] += 1
                connection.rollback()
    return counts


def draw_level(generator):
    return generator.choice(["repeatable read", "read committed"])


def draw_condition(generator):
    """Returns a condition that one of the indexes serves, and the same as a function of (id, a, b)."""
    value = generator.randrange(VALUE_COUNT)
    return generator.choice([
        (f"a = {value}", lambda key, a, b: a == value),
        (f"a between {value} and {value + 3}", lambda key, a, b: a is not None and value <= a <= value + 3),
        (f"a > 10 and a = {value}", lambda key, a, b: a == value > 10),
        ("a is null", lambda key, a, b: a is None),
        (f"b = 'v{value}'", lambda key, a, b: b == f"v{value}"),
        (f"upper(b) = 'V{value}'", lambda key, a, b: b == f"v{value}"),
        (f"id between {value * 40} and {value * 40 + 50}", lambda key, a, b: 0 <= key - value * 40 <= 50),
    ])


def run_statement(connection, generator, owner, rows):
    """Applies one random statement to the database and to `rows`, which maps an id to (a, b)."""
    condition, is_selected = draw_condition(generator)
    condition += f" and owner = {owner}"
    selected = {key: row for key, row in rows.items() if is_selected(key, *row)}
    a = generator.choice([None, *range(VALUE_COUNT)])
    b = f"v{generator.randrange(VALUE_COUNT)}" + "x" * generator.choice([0] * 9 + [900])
    key = generator.randrange(KEYS_PER_WRITER) * WRITER_COUNT + owner
    kind = generator.choice(["insert"] * 6 + ["update", "update", "select", "select", "transfer", "delete"])
    if kind == "insert" and key not in rows:
        connection.execute(f"insert into t ({COLUMNS}) values (%s, %s, %s, %s, 0)", [key, owner, a, b])
        rows[key] = (a, b)
    elif kind == "insert":
        assert connection.execute("update t set a = %s, b = %s where id = %s", [a, b, key]).rowcount == 1
        rows[key] = (a, b)
    elif kind == "transfer":
        for amount in (1, -1):
            sql = "update t set balance = balance + %s where id = %s"
            assert connection.execute(sql, [amount, -generator.randint(1, SHARED_ROW_COUNT)]).rowcount == 1
    else:
        sql = {"select": "select id, a::int, b::text from t where {}",
               "update": "update t set b = b || '' where {} returning id, a::int, b::text",
               "delete": "delete from t where {} returning id, a::int, b::text"}[kind].format(condition)
        assert sorted(connection.execute(sql)) == sorted((key, *row) for key, row in selected.items()), sql
        for key in selected if kind == "delete" else ():
            del rows[key]


def write_rows(url, owner, is_done):
    generator = random.Random(FIRST_SEED * 100 + owner)
    counts = collections.Counter()
    rows = {}
    with psycopg.connect(url, autocommit=True) as connection:
        while not is_done.is_set():
            pending = dict(rows)
            try:
                connection.execute(f"begin isolation level {draw_level(generator)}")
                for _ in range(generator.randint(1, 4)):
                    with connection.transaction(force_rollback=True) if generator.random() < 0.1 else (
                            contextlib.nullcontext()) as savepoint:
                        run_statement(connection, generator, owner, dict(pending) if savepoint else pending)
                if generator.random() < 0.9:
                    connection.commit()
                    rows = pending
                    counts["commits"] += 1
            except psycopg.Error as error:
                assert error.sqlstate in RETRY_SQLSTATES, error
                counts[f"writer {error.sqlstate}"] += 1
            connection.rollback()
        stored = connection.execute("select id, a::int, b from t where owner + 0 = %s", [owner])
        assert sorted(stored) == sorted((key, *row) for key, row in rows.items())
    return counts


def check_snapshots(url, is_done):
    generator = random.Random(FIRST_SEED)
    query = "select id, a::int, b::text, balance from t"
    counts = collections.Counter()
    with psycopg.connect(url, autocommit=True) as connection:
        while not is_done.is_set():
            try:
                with connection.transaction():
                    connection.execute("select count(*) from owners")
                    is_done.wait(generator.choice([0, 0.02]))  # The snapshot ages while t is not locked.
                    rows = connection.execute(query).fetchall()
                    assert sum(row[3] for row in rows) == 0
                    assert sum(row[0] < 0 for row in rows) == SHARED_ROW_COUNT
                    assert len({row[0] for row in rows}) == len(rows)
                    for condition, is_selected in (draw_condition(generator) for _ in range(8)):
                        found = sorted(connection.execute(f"{query} where {condition}"))
                        assert found == sorted(row for row in rows if is_selected(*row[:3])), condition
                counts["snapshots"] += 1
            except psycopg.Error as error:
                assert error.sqlstate in RETRY_SQLSTATES, error
                counts[f"reader {error.sqlstate}"] += 1
    return counts


def check_dumps(url, is_done):
    """A dump may fail, but one that succeeds is consistent."""
    counts = collections.Counter()
    while not is_done.is_set():
        dump = subprocess.run(["pg_dump", "--no-owner", url], capture_output=True, text=True, timeout=120)
        counts["failed dumps" if dump.returncode else "dumps"] += 1
        if dump.returncode != 0:
            continue
        header, *lines = dump.stdout.split("COPY public.t (")[1].split("\n\\.\n")[0].split("\n")
        rows = [dict(zip(header.split(")")[0].split(", "), line.split("\t"))) for line in lines]
        shared_rows = [row for row in rows if row["owner"] == "-1"]
        assert len(shared_rows) == SHARED_ROW_COUNT and sum(int(row["balance"]) for row in rows) == 0
        assert all(row["a"] == str(-int(row["id"]) % VALUE_COUNT) for row in shared_rows), shared_rows[:3]
    return counts


def test_answers_are_right_during_schema_changes(connection, database_url):
    connection.execute(SCHEMA)
    url = database_url
    is_done = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT + 4) as executor:
        changers = [executor.submit(change_schema, url, 2 * FIRST_SEED + index) for index in range(2)]
        checkers = [executor.submit(write_rows, url, owner, is_done) for owner in range(WRITER_COUNT)]
        checkers += [executor.submit(check, url, is_done) for check in (check_snapshots, check_dumps)]
        concurrent.futures.wait(changers)
        is_done.set()
    counts = sum((future.result() for future in checkers + changers), collections.Counter())
    print(dict(sorted(counts.items())))
    assert counts["schema changes"] > 0 and counts["commits"] > 0


def test_nested_queries_do_not_read_an_index_that_is_newer_than_their_snapshot(connection, database_url):
    connection.execute(SCHEMA)
    with psycopg.connect(database_url) as reader:
        expected_rows = reader.execute("select id from t where a = 3 order by id").fetchall()
        connection.execute("create index on t (a)")
        with reader.cursor().copy("copy (select id from t where a = 3 order by id) to stdout") as copy:
            assert [(int(row[0]),) for row in copy.rows()] == expected_rows
        reader.execute("create table saved as select id from t where a = 3")
        assert reader.execute("select id from saved order by id").fetchall() == expected_rows


@pytest.mark.parametrize("change, is_readable", [
    ("alter table t add extra int; create table other (); delete from t", True),
    ("alter table t rename a to c; alter table t rename balance to a", False),
    ("alter table t rename to u; alter table owners rename to t", False),
    ("drop table t; create table t (id int)", False),
    ("truncate t", False),
])
def test_read_only_transaction_sees_one_schema_with_its_rows(connection, database_url, change, is_readable):
    connection.execute(SCHEMA)
    listing = "select attrelid::regclass::text, attname from pg_attribute where attrelid >= 16384"
    with psycopg.connect(database_url, autocommit=True) as reader:
        reader.execute("begin read only")
        columns = reader.execute(listing).fetchall()
        connection.execute(change)
        assert reader.execute(listing).fetchall() == columns
        with contextlib.nullcontext() if is_readable else pytest.raises(psycopg.errors.SerializationFailure):
            assert reader.execute("select count(*) from t").fetchone() == (SHARED_ROW_COUNT,)


REPLACE_COLUMN = """alter table t add c int; update t set c = a;
                    alter table t drop a; alter table t rename c to a"""


def test_older_snapshot_sees_the_data_of_a_replaced_column(connection, database_url):
    connection.execute(SCHEMA)
    with psycopg.connect(database_url) as reader:
        reader.execute("select * from owners")
        for statement in REPLACE_COLUMN.split(";"):
            connection.execute(statement)
        assert reader.execute("select count(a) from t").fetchone() == (SHARED_ROW_COUNT,)


@pytest.mark.parametrize("changes_read_rows", [False, True])
def test_migration_with_an_older_snapshot_loses_no_row(connection, database_url, changes_read_rows):
    connection.execute(SCHEMA)
    with psycopg.connect(database_url) as migration:
        migration.execute("select * from owners")
        connection.execute("insert into t values (1, 1, 5, '', 0)")
        if changes_read_rows:
            connection.execute("delete from owners")
            pytest.raises(psycopg.errors.SerializationFailure, migration.execute, REPLACE_COLUMN)
        else:
            migration.execute(REPLACE_COLUMN)
    assert connection.execute("select a from t where id = 1").fetchone() == (5,)


def test_concurrent_build_fails_once_a_drop_has_stopped_the_maintenance(connection, database_url):
    connection.execute(SCHEMA)

    def wait_for_state(is_ready, waiter_count):
        sql = """select indisready, (select count(*) from pg_locks where not granted)
                 from pg_index where indexrelid = to_regclass('by_a')"""
        wait_until(lambda: connection.execute(sql).fetchone() == (is_ready, waiter_count))

    with concurrent.futures.ThreadPoolExecutor(2) as executor, contextlib.ExitStack() as stack:
        def open_session(sql):
            session = stack.enter_context(contextlib.closing(psycopg.connect(database_url, autocommit=True)))
            session.execute(sql)
            return session

        # Each step of the build waits for the writers, and each step of the drop also for the readers.
        writer = open_session("begin; lock t in row exclusive mode")
        reader = open_session("begin; lock t in access share mode")
        build = executor.submit(open_session("").execute, "create index concurrently by_a on t (a)")
        wait_for_state(False, 1)
        drop = executor.submit(open_session("").execute, "drop index concurrently by_a")
        wait_for_state(False, 2)
        second_writer = open_session("begin; lock t in row exclusive mode")
        second_reader = open_session("begin; lock t in access share mode")
        writer.commit()
        wait_for_state(True, 2)
        reader.commit()
        wait_for_state(False, 2)
        second_writer.commit()
        assert isinstance(build.exception(timeout=30), psycopg.errors.UndefinedObject)
        second_reader.commit()
        drop.result(timeout=30)
