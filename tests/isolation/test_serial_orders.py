"""Random concurrent SERIALIZABLE transactions. Those that commit have the results of some serial order."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import os
import random
import time

import psycopg
import pytest

SESSION_COUNT = 3
KEY_COUNT = 6
SEEDS = range(*map(int, os.environ.get("TUSKER_SERIAL_SEEDS", "0:90").split(":")))
CONFLICT_SQLSTATES = {"40001", "40P01"}
SCHEMA = """
    create table parents (id int primary key, code int unique, v int, w int check (w < 9));
    create index on parents (v);
    create table children (id int primary key, parent_id int references parents on delete cascade,
                           code int references parents (code) deferrable initially deferred, v int);
    create index on children (parent_id) where v > 0;
    create table bookings (id int, during int4range, exclude using gist (during with &&));
    create table counters (id int primary key, n int check (n between 0 and 6), v int);
    alter table counters alter n set (counter = true);
    create table slots (id int primary key, position int unique deferrable);
    create function count_parents() returns trigger language plpgsql as $$ begin
      new.id := (select count(*) from parents where v = lower(new.during)); return new; end $$;
    create trigger count_parents before insert on bookings for each row execute function count_parents();
    create function add_to_parents(key int) returns bool language plpgsql as $$ begin
      insert into parents values (key, key, 0, 0); return true;
      exception when unique_violation then return false; end $$;
    create table rooms (id int primary key, during int4range, exclude using gist (during with &&));
    create function try_rooms(key int, first_hour int) returns bool language plpgsql as $$ begin
      insert into rooms values (key + 9, int4range(first_hour, first_hour + 3)) on conflict do nothing;
      delete from rooms where id = key + 9; return found; end $$;
    create function try_slots(key int, first_position int) returns int language sql as $$
      insert into slots values (key + 9, first_position); delete from slots where id = key + 9 returning id $$
"""
RESET = """
    delete from children; delete from parents; delete from bookings; delete from counters; delete from slots;
    delete from rooms; insert into rooms values (0, '[2,3)');
    insert into parents select n, n, n, n from generate_series(0, 4, 2) n;
    insert into children values (0, 0, null, 1), (1, 2, 4, 0), (3, null, null, 2);
    insert into bookings values (0, '[2,4)');
    insert into slots values (0, 0), (1, 1), (2, 3);
    insert into counters values (0, 1, 0), (1, 5, 0)
"""
TABLES = ["parents", "children", "bookings", "counters", "slots", "rooms"]
READS = [
    "select v from parents where id = {0}",
    "select w from parents where code = {0}",
    "select id from parents where v between {0} and {0} + 1",
    "select id, w from parents where id >= {0} order by id limit 1",
    "select max(v) from parents",
    "select count(*) from children where parent_id = {0} and v > 0",
    "select p.w, c.v from parents p left join children c on c.parent_id = p.id where p.id = {0}",
    "select exists (select from bookings where during @> {0})",
    "select id from slots where position = {0}",
    "select during from rooms where id = {0}",
    "select n from counters where id = {0} % 2",
    "select v from counters where id = {0} % 2",
    "select v, w from parents where id = {0} for key share",
    "select id from parents where w = {0} for update",
    "select id from children where v >= {0} order by id limit 1 for share",
]
WRITES = [
    "insert into parents values ({0}, {1}, {2}, 0)",
    "insert into parents values ({0}, {1}, {2}, 0) on conflict do nothing",
    "insert into parents values ({0}, null, {1}, 0) on conflict (id) do update set w = parents.w + 1 "
    "where parents.v > {2} returning w",
    "select add_to_parents({0})",
    "update parents set v = {1} where id = {0}",
    "update parents set w = w + {1} where id = {0}",
    "update parents set w = w + 1 where id = {0} and v < {1}",
    "update parents set v = v + 1 where v = {0} returning id, w",
    "update parents set code = {0} where id = {1}",
    "update parents set id = {0} where code = {1}",
    "update parents set w = (select count(*) from children where v > {1}) where id = {0}",
    "delete from parents where id = {0}",
    "delete from parents where w > {0} returning id",
    "insert into children values ({0}, {1}, null, {2})",
    "insert into children select {0}, null, code, w from parents where id = {1}",
    "update children set v = p.w from parents p where p.id = parent_id and p.v <= {0}",
    "delete from children where id = {0} or code = {1}",
    "insert into bookings values (0, int4range({0}, {0} + 2))",
    "insert into bookings values (0, int4range({0}, {0} + 1)) on conflict do nothing",
    "delete from bookings where during @> {0}",
    "update bookings set during = int4range({1}, {1} + 1) where during @> {0}",
    "select try_slots({0}, {1})",
    "insert into slots values ({0}, {1}) on conflict (id) do update set position = {2}",
    "insert into rooms values ({0}, int4range({1}, {1} + 2)) on conflict do nothing",
    "insert into rooms values ({0}, int4range({1}, {1} + 1))",
    "update rooms set during = int4range({1}, {1} + 1) where id = {0}",
    "select try_rooms({0}, {1})",
    "insert into slots values ({0}, {1})",
    "update slots set position = position + 1 where id >= {0}",
    "delete from slots where position = {0}",
    "update counters set n = n + {1} - 2 where id = {0} % 2",
    "update counters set n = n + 1 where id = {0} % 2 and v < {1}",
    "update counters set n = n - 1 where id = {0} % 2 and n >= {1}",
    "update counters set v = {1} where id = {0} % 2",
]


@dataclasses.dataclass
class Violation:
    """A constraint has ended the transaction after these results."""

    results: list


def choose_statements(generator):
    """Returns a few reads and writes of two tables, since those collide more often than all statements."""
    tables = generator.sample(TABLES, 2)
    return [generator.choices([sql for sql in statements if any(table in sql for table in tables)], k=count)
            for statements, count in ((READS, 3), (WRITES, 5))]


def generate_transaction(generator, reads, writes):
    """Each step is a statement, the command that ends its savepoint if it has one, and a delay in seconds."""
    return [
        (generator.choice(reads + writes).format(*generator.choices(range(KEY_COUNT), k=3)),
         generator.choice([None, None, "release", "rollback to"]), generator.random() * 0.002)
        for _ in range(generator.randint(2, 4))
    ]


def run_step(connection, sql, savepoint_command):
    if savepoint_command:
        connection.execute("savepoint s")
    try:
        cursor = connection.execute(sql)
        result = sorted(cursor, key=repr) if cursor.description else cursor.rowcount
    except psycopg.IntegrityError as error:
        if not savepoint_command:
            raise
        result, savepoint_command = error.sqlstate, "rollback to"
    if savepoint_command:
        connection.execute(f"{savepoint_command} s")
    return result


def run_transaction(connection, steps, has_delays=False):
    """Returns the result of each step, a Violation, or None after a conflict."""
    results = []
    try:
        with connection.transaction():
            for sql, savepoint_command, delay_seconds in steps:
                results.append(run_step(connection, sql, savepoint_command))
                time.sleep(delay_seconds if has_delays else 0)
        return results
    except psycopg.Error as error:
        assert isinstance(error, psycopg.IntegrityError) or error.sqlstate in CONFLICT_SQLSTATES, steps
        return None if error.sqlstate in CONFLICT_SQLSTATES else Violation(results)


def read_tables(connection):
    return [sorted(connection.execute(f"select * from {table}"), key=repr) for table in TABLES]


def is_serial_order(connection, order, expected_tables):
    connection.execute(RESET)
    return (all(run_transaction(connection, steps) == results for steps, results in order)
            and read_tables(connection) == expected_tables)


def test_committed_transactions_have_a_serial_order(connection, database_url):
    connection.execute(SCHEMA)
    commit_count = 0
    with contextlib.ExitStack() as stack, concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as executor:
        sessions = [stack.enter_context(psycopg.connect(database_url, autocommit=True))
                    for _ in range(SESSION_COUNT)]
        for session in sessions:
            session.execute("set default_transaction_isolation = serializable; set deadlock_timeout = 10")
        for seed in SEEDS:
            generator = random.Random(seed)
            reads, writes = choose_statements(generator)
            transactions = [generate_transaction(generator, reads, writes) for _ in sessions]
            connection.execute(RESET)
            results = list(executor.map(run_transaction, sessions, transactions, itertools.repeat(True)))
            committed = [pair for pair in zip(transactions, results) if isinstance(pair[1], list)]
            commit_count += len(committed)
            tables = read_tables(connection)
            assert any(is_serial_order(connection, order, tables)
                       for order in itertools.permutations(committed)), (seed, committed, tables)
            for failed in (pair for pair in zip(transactions, results) if isinstance(pair[1], Violation)):
                orders = itertools.permutations([*committed, failed])
                assert any(is_serial_order(connection, order, tables) for order in orders), (seed, failed)
    assert commit_count > len(SEEDS)


@pytest.mark.parametrize("holder_statement", [
    "update parents set w = 1 where id = 0",
    "update parents set w = w where id = 0",
    "select id from parents where id = 0 for share",
    "select count(*) from (select from parents order by id for update) locked",
])
def test_skipping_a_committing_holder_has_a_serial_order(connection, database_url, holder_statement):
    connection.execute(SCHEMA)
    holder_steps = [(holder_statement, None, 0), ("update counters set v = 1 where id = 0", None, 0)]
    skipping_statements = [
        f"{statement} where {condition} order by id limit 1 for update skip locked{suffix}"
        for statement, suffix in [("select id from parents", ""),
                                  ("update slots set position = 5 where id in (select id from parents", ")")]
        for condition in ["true", "id = 0", "id in (0, 2)", "v = 0", "code < 3"]
    ]
    with (psycopg.connect(database_url, autocommit=True) as holder,
          psycopg.connect(database_url, autocommit=True) as skipper):
        for session in (holder, skipper):
            session.execute("set default_transaction_isolation = serializable")
        for statement in skipping_statements:
            steps = [(statement, None, 0), ("update counters set v = 2 where id = 1", None, 0)]
            connection.execute(RESET)
            holder.execute("begin")
            committed = [(holder_steps, [run_step(holder, sql, None) for sql, _, _ in holder_steps])]
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with skipper.transaction():
                    results = [run_step(skipper, sql, None) for sql, _, _ in steps]
                    holder.execute("commit")
                committed.append((steps, results))
            tables = read_tables(connection)
            assert any(is_serial_order(connection, order, tables)
                       for order in itertools.permutations(committed)), statement
