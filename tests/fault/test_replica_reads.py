"""Reads on replicas: freshness, the fallback to the writer, and the loss or promotion of a replica."""

import contextlib
import os
import random
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from control_plane_support import read_metric, signal_all

from support.cluster import Cluster, wait_until


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--compute-hosts", "3") as cluster:
        yield cluster


class Database:
    def __init__(self, cluster):
        self.cluster = cluster
        self.name = cluster.make_database_name()
        self.url = cluster.run("db", "create", self.name, "--min-units=4", "--max-units=4",
                               "--min-replicas=2").stdout.strip()
        self.read_only_url = cluster.run("db", "url", self.name, "--read-only").stdout.strip()
        self.writer = psycopg.connect(self.url, autocommit=True)
        # It has the owner's rights, unlike the role of read_only_url, so that tests can switch roles.
        self.reader = psycopg.connect(self.url, autocommit=True, options="-c tusker.read_only=on")
        self.writer.execute("""
            create table accounts (id int primary key, balance int, note text);
            create index on accounts (balance);
            insert into accounts select id, 0, repeat('x', 200) from generate_series(1, 1000) id;
            create table counter as select 0 as value""")

    def get_replicas(self):
        return self.cluster.get_database_status(self.name)["replicas"]

    def get_statement_counts(self):
        return {replica["pid"]: replica["statement_count"] or 0 for replica in self.get_replicas()}

    def read_on_replica(self, read):
        """Repeats `read` until a replica has answered it, and returns that result."""
        def attempt():
            before = self.get_statement_counts()
            result = read()
            after = self.get_statement_counts()
            return any(after.get(pid, 0) > count for pid, count in before.items()) and [result]

        return wait_until(attempt, 60, "a replica answers")[0]

    def query_replica(self, query):
        return self.read_on_replica(lambda: self.reader.execute(query, prepare=False).fetchall())


@pytest.fixture
def database(cluster):
    database = Database(cluster)
    wait_until(lambda: sum(replica["pid"] is not None for replica in database.get_replicas()) == 2, 60)
    database.query_replica("select 1")
    yield database
    database.reader.close()
    database.writer.close()
    cluster.drop_database(database.name)


@contextlib.contextmanager
def run_checked_load(database):
    """Checks that each read is a snapshot, and has every commit that was acknowledged or read before it."""
    stop_requested = threading.Event()
    known_values = [0] * 4

    def run_loop(url, step):
        with psycopg.connect(url, autocommit=True) as connection:
            while not stop_requested.is_set():
                try:
                    step(connection)
                except psycopg.Error as error:
                    if not (database.has_lost_writer and error.sqlstate in ("08007", "40001", "26000")):
                        raise
                    connection.execute("rollback")

    def write(connection):
        first_id, second_id = random.sample(range(1, 990), 2)
        connection.execute(f"""begin;
            update accounts set balance = balance - 7 where id between {first_id} and {first_id + 9}""")
        if random.random() < 0.3:
            connection.execute("rollback")
            return
        connection.execute(f"""update accounts set balance = balance + 70,
            note = repeat('y', {random.choice([10, 900, 20000])}) where id = {second_id}; commit""")
        known_values[0], = connection.execute("update counter set value = value + 1 returning *").fetchone()

    def make_read(index):
        def read(connection):
            minimum = max(known_values)
            value, *totals = connection.execute(
                """select (select value from counter), sum(balance), count(length(note)),
                   (select count(*) from accounts where balance > %s) from accounts""",
                [-10**9], prepare=index % 2 == 0).fetchone()
            assert value >= minimum and totals == [0, 1000, 1000]
            known_values[index] = value

        return read

    database.has_lost_writer = False
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(run_loop, database.url, write)]
        futures += [pool.submit(run_loop, url, make_read(index)) for index, url in
                    enumerate([database.read_only_url, database.read_only_url, database.url], 1)]
        try:
            yield known_values
        finally:
            stop_requested.set()
            for future in futures:
                future.result()


def wait_for_reads_on_replicas(database, replica_count):
    before = database.get_statement_counts()
    wait_until(lambda: sum(count > before.get(pid, 0) + 50 for pid, count in
                           database.get_statement_counts().items()) == replica_count, 60, "replicas answer")


def test_reads_are_current_while_replicas_pause_die_and_are_removed(database):
    with run_checked_load(database) as known_values:
        wait_for_reads_on_replicas(database, 2)
        paused_pid, killed_pid = database.get_statement_counts()
        paused_host = database.get_replicas()[0]["host"]
        database.cluster.signal_node(paused_host, signal.SIGSTOP)  # It would kill the replica after 2 s.
        os.kill(paused_pid, signal.SIGSTOP)
        try:
            time.sleep(1)
            value = max(known_values)
            time.sleep(1.5)  # The writer revokes its snapshots after 2 s, and the host is replaced after 5 s.
            wait_until(lambda: min(known_values) > value, 30, "commits and reads continue")
        finally:
            os.kill(paused_pid, signal.SIGCONT)
            database.cluster.signal_node(paused_host, signal.SIGCONT)
        os.kill(killed_pid, signal.SIGKILL)
        wait_for_reads_on_replicas(database, 2)
        assert paused_pid in database.get_statement_counts()
        database.cluster.run("db", "resize", database.name, "--min-replicas=0")
        wait_until(lambda: not database.get_replicas(), 30, "the replicas are removed")
        value = max(known_values)
        wait_until(lambda: min(known_values) > value, 30, "the writer answers")


def test_commits_continue_after_the_snapshots_of_a_paused_replica_are_revoked(database):
    with run_checked_load(database) as known_values:
        wait_for_reads_on_replicas(database, 2)
        replica = database.get_replicas()[0]
        database.cluster.signal_node(replica["host"], signal.SIGSTOP)  # It would kill the replica after 2 s.
        os.kill(replica["pid"], signal.SIGSTOP)
        try:
            time.sleep(2.5)  # The writer revokes its snapshots after 2 s.
            value = max(known_values)
            wait_until(lambda: min(known_values) > value, 30, "commits and reads continue")
        finally:
            os.kill(replica["pid"], signal.SIGCONT)
            database.cluster.signal_node(replica["host"], signal.SIGCONT)


def test_a_replica_that_serves_reads_is_promoted(database):
    with run_checked_load(database):
        wait_for_reads_on_replicas(database, 2)
        standby = wait_until(lambda: (replica := database.get_replicas()[0])["state"] == "ready" and replica,
                             30, "the standby is ready")
        database.cluster.run("db", "move", database.name, "--host", standby["host"])
        assert database.cluster.get_database_status(database.name)["pid"] == standby["pid"]
        wait_for_reads_on_replicas(database, 2)
        database.has_lost_writer = True
        os.kill(standby["pid"], signal.SIGKILL)
        wait_for_reads_on_replicas(database, 2)


def test_schema_and_privilege_changes_apply_at_once(database):
    query = "select * from counter"
    for change, expected in [("alter table counter add label text default 'a'", [(0, "a")]),
                             ("alter table counter alter value type text", [("0", "a")]),
                             ("truncate counter", []),
                             ("drop table counter; create view counter as select 5", [(5,)])]:
        database.writer.execute(change)
        assert database.reader.execute(query, prepare=False).fetchall() == expected
        assert database.query_replica(query) == expected
    database.writer.execute("create role analyst; grant select on counter to analyst")
    database.reader.execute("set role analyst; set timezone = 'Asia/Tokyo'")
    assert database.query_replica("select current_user, to_timestamp(0)::text from counter") == [
        ("analyst", "1970-01-01 09:00:00+09")]
    database.query_replica(query)
    database.writer.execute("revoke select on counter from analyst")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        database.reader.execute(query)


@pytest.mark.parametrize("change", ["truncate accounts", "drop table accounts",
                                    "alter table accounts alter balance type bigint using 1"])
def test_a_running_read_keeps_the_rows_that_a_schema_change_replaces(database, change):
    """The join rescans the table until long after the change, whose freed pages the writer would reuse."""
    query = """select sum((select sum(b.balance + 1) from accounts b where b.id + a.id + step > 0))
               from accounts a, generate_series(1, 4) step"""

    def attempt():
        database.writer.execute("""drop table if exists accounts, filler;
            create table accounts as select id, 0 as balance from generate_series(1, 1000) id""")
        for _ in range(8):  # Both replicas load the catalog.
            database.query_replica("select 1")
        before = database.get_statement_counts()
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(lambda: database.reader.execute(query, prepare=False).fetchone())
            time.sleep(0.05)
            database.writer.execute(change)
            database.writer.execute("create table filler as select id, 7 from generate_series(1, 5000) id")
            has_overlapped = not future.done()
        if isinstance(future.exception(), psycopg.errors.UndefinedTable):
            return False
        assert future.result() in [(4_000_000,), (8_000_000,), (None,)]
        was_routed = database.get_statement_counts() != before
        return has_overlapped and was_routed and future.result() == (4_000_000,)

    wait_until(attempt, 60, "a read on a replica overlaps the change")


def test_the_writer_runs_what_a_replica_cannot(database):
    reader = database.reader
    database.writer.execute("""create sequence numbers; select nextval('numbers');
        create function get_pid() returns int stable language plpgsql as 'begin return pg_backend_pid(); end';
        create function get_sql_pid() returns int immutable language sql as 'select pg_backend_pid()';
        create function try_get_pid() returns int immutable language plpgsql as
            'begin return (select pg_backend_pid()); exception when others then return 0; end';
        create view pids as select pg_backend_pid() as pid""")
    pid = reader.info.backend_pid
    for query, expected in [
            ("select pg_backend_pid()", pid), ("select get_pid()", pid), ("select get_sql_pid()", pid),
            ("select try_get_pid()", pid),
            (f"select count(*) from accounts where id = try_get_pid() - {pid - 1}", 1),
            ("select pid from pids", pid), ("select max(pg_backend_pid()) from accounts", pid),
            (f"select count(*) from accounts where id = pg_backend_pid() - {pid - 1}", 1),
            ("select count(*) from accounts a join accounts b on a.id = b.id and pg_backend_pid() = "
             f"{pid}", 1000),
            ("select last_value from numbers", 1), ("select pg_try_advisory_xact_lock(1)", True),
            (f"select count(*) from pg_stat_activity where pid = {pid}", 1),
            ("select set_config('a.b', 'c', false)", "c"), ("select current_setting('a.b')", "c"),
            ("select 1; set a.b = 'd'", 1), ("show a.b", "d"), ("select units from tusker_status", 4),
            ("select repeat('z', 2000000)", "z" * 2000000)]:
        database.query_replica("select 1")
        assert reader.execute(query).fetchone() == (expected,), query
    for statement in ["delete from accounts", "select nextval('numbers')", "select * from counter for update",
                      "with gone as (delete from counter returning *) select * from gone",
                      "select 1 into other"]:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            reader.execute(statement)
    reader.execute("select 1; begin")
    assert reader.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
    reader.execute("savepoint only_valid_in_a_block; rollback")
    assert len(database.query_replica("select * from accounts")) == 1000


def test_the_writer_knows_the_binary_ctid_of_a_read(database):
    # A handle depends on the process, so equal ones both come from the writer.
    for query in ["select ctid from accounts where id = 1",
                  "select array(select a.ctid from accounts a where id = 2)"]:
        database.query_replica("select 1")
        expected = database.writer.execute(query, binary=True).fetchone()
        assert database.reader.execute(query, binary=True).fetchone() == expected, query


def test_a_routed_read_does_not_make_the_next_request_wait_for_its_table(database):
    reader = database.reader
    reader.execute("set lock_timeout = '20s'")
    reader.execute("select value from counter where txid_current_if_assigned() is null", prepare=True)
    database.read_on_replica(lambda: reader.execute("select from accounts where id = %s", [1], prepare=False))
    with database.writer.transaction():
        database.writer.execute("alter table accounts add price int")
        start = time.monotonic()
        reader.execute("select value from counter where txid_current_if_assigned() is null", prepare=True)
        assert time.monotonic() - start < 15


def test_a_read_of_a_locked_table_waits(database):
    database.reader.execute("set lock_timeout = 200")
    with database.writer.transaction():
        database.writer.execute("lock accounts")
        assert database.query_replica("select * from counter") == [(0,)]
        with pytest.raises(psycopg.errors.LockNotAvailable):
            database.reader.execute("select count(*) from accounts")


def test_a_read_that_times_out_does_not_run_again(database):
    database.reader.execute("set statement_timeout = 300")

    def read_slowly():
        with pytest.raises(psycopg.errors.QueryCanceled):
            database.reader.execute("select count(*) from accounts a, accounts b, accounts c", prepare=False)

    database.read_on_replica(read_slowly)


ENDLESS_QUERY = "select count(*) from accounts, accounts b, accounts c, accounts d"


def count_routed_reads(database, outcome):
    return sum(read_metric(gateway, f"tusker_gateway_replica_{outcome}_total")
               for gateway in database.cluster.get_nodes("gateway"))


@pytest.mark.parametrize("prepare", [False, True])
def test_the_writer_shows_and_cancels_a_read_on_a_replica(database, prepare):
    pid = database.reader.info.backend_pid
    query = ENDLESS_QUERY + " where %s"
    activity_query = f"select state, query from pg_stat_activity where pid = {pid}"

    def cancel_read():
        database.read_on_replica(lambda: database.reader.execute(query, [False], prepare=prepare))
        with ThreadPoolExecutor(1) as pool:
            fallback_count = count_routed_reads(database, "fallbacks")
            read = pool.submit(database.reader.execute, query, [True], prepare=prepare)
            wait_until(lambda: database.writer.execute(activity_query).fetchone() == (
                "active", query % "$1"))
            is_on_replica = count_routed_reads(database, "fallbacks") == fallback_count
            wait_until(lambda: database.writer.execute(f"select pg_cancel_backend({pid})") and read.done())
        assert isinstance(read.exception(), psycopg.errors.QueryCanceled)
        assert database.writer.execute(activity_query).fetchone()[0] == "idle"
        return is_on_replica

    wait_until(cancel_read, 20, "a read is canceled on its replica")


def test_a_read_with_a_long_timeout_leaves_its_replica_while_the_writer_has_time(database):
    database.reader.execute("set statement_timeout = '6s'")
    database.query_replica("select 1")
    fallback_count, start = count_routed_reads(database, "fallbacks"), time.monotonic()
    with pytest.raises(psycopg.errors.QueryCanceled):
        database.reader.execute(ENDLESS_QUERY, prepare=False)
    assert 5.9 <= time.monotonic() - start < 9  # With a new timeout after 5 s, it takes 11 s.
    assert count_routed_reads(database, "fallbacks") > fallback_count


def test_a_stalled_replica_does_not_make_a_read_time_out(database):
    """The pause is longer than the timeout, and shorter than the gateway's wait for a ping."""
    database.reader.execute("set statement_timeout = 200")
    query = "select count(*) from accounts a, accounts b where a.id + b.id > 0"

    def read_beside_pause():
        database.query_replica("select 1")
        pids = list(database.get_statement_counts())
        with ThreadPoolExecutor(1) as pool:
            fallback_count = count_routed_reads(database, "fallbacks")
            read = pool.submit(try_query, database.reader, query)
            time.sleep(0.005)
            signal_all(pids, signal.SIGSTOP)
            time.sleep(0.21)
            was_on_replica = not read.done() and count_routed_reads(database, "fallbacks") == fallback_count
            signal_all(pids, signal.SIGCONT)
        # A busy machine can make the writer time out too.
        return (was_on_replica and read.result() == [(1_000_000,)]
                and count_routed_reads(database, "fallbacks") > fallback_count)

    wait_until(read_beside_pause, 40, "the writer answers a read that has timed out on its replica")


def test_a_busy_replica_does_not_make_a_read_time_out(database):
    query = "select count(*) from accounts a, accounts b where a.id + b.id > 0"
    with contextlib.ExitStack() as stack:
        others = [stack.enter_context(psycopg.connect(database.read_only_url, autocommit=True))
                  for _ in range(48)]
        pool = stack.enter_context(ThreadPoolExecutor(len(others)))

        def read_beside_others():
            start = time.monotonic()
            database.writer.execute(f"begin; {query}; commit")
            database.reader.execute(f"set statement_timeout = {int(5000 * (time.monotonic() - start))}")
            database.query_replica("select 1")
            # Without a timeout, these stay on the replicas for 5 s.
            other_reads = [pool.submit(try_query, each, ENDLESS_QUERY) for each in others]
            time.sleep(0.5)
            fallback_count = count_routed_reads(database, "fallbacks")
            result = try_query(database.reader, query)
            has_left_replica = count_routed_reads(database, "fallbacks") > fallback_count
            for each, other_read in zip(others, other_reads):
                wait_until(lambda: each.cancel() or other_read.done())
            # A busy machine can make the writer time out too.
            return has_left_replica and result == [(1_000_000,)]

        wait_until(read_beside_others, 40, "the writer answers a read that its replica has delayed")


def test_a_statement_whose_parse_was_canceled_keeps_its_result_type(database):
    reader = database.reader.pgconn
    with database.writer.transaction():
        database.writer.execute("lock table counter")
        database.reader.execute("set statement_timeout = 50")
        assert reader.prepare(b"get_value", b"select value from counter").error_field(ord("C")) == b"57014"
    database.reader.execute("reset statement_timeout")
    database.query_replica("select value from counter")
    database.read_on_replica(lambda: reader.exec_prepared(b"get_value", []).get_value(0, 0))
    database.writer.execute("alter table counter alter value type text")
    database.query_replica("select value from counter")
    assert reader.exec_prepared(b"get_value", []).error_field(ord("C")) == b"0A000"


def test_a_replica_has_the_names_of_the_writer(database):
    query = "select to_regclass('tusker_status')::oid, to_regclass('pg_stat_activity')::oid"
    with database.writer.transaction():
        expected = database.writer.execute(query).fetchall()
    assert database.query_replica(query) == expected
    counts = database.get_statement_counts()
    assert database.reader.execute("select current_database()").fetchone() == (database.name,)
    # The second replica may be placed meanwhile, with a count of 0.
    assert Counter(database.get_statement_counts()) == Counter(counts)


def test_prepared_literals_have_the_values_of_the_writer(database):
    writer, reader = database.writer, database.reader
    writer.execute("""
        create type state as enum ('open', 'new');
        create table ticket (id int, state state, created_at timestamptz);
        insert into ticket values (1, 'open', '2019-12-31 20:00+00'), (2, 'new', '2020-01-02 00:00+00')""")

    def list_ids(condition):
        database.query_replica("select 1")
        rows = reader.execute(f"select id from ticket where {condition} order by 1", prepare=True)
        return [ticket_id for ticket_id, in rows]

    assert list_ids("state = 'open'") == [1]
    writer.execute("""alter type state rename value 'open' to 'old';
                      alter type state rename value 'new' to 'open'""")
    reader.execute("set search_path = public, pg_catalog; set time zone 'Asia/Tokyo'")
    assert list_ids("state = 'open'") == [2]
    for session, change in [(writer, "select"), (writer, "create index on ticket (id)"),
                            (reader, "reset timezone")]:
        session.execute(change)
        assert list_ids("created_at >= '2020-01-01 00:00'") == [1, 2]


def test_the_writer_gets_the_unnamed_statement_that_a_replica_has_parsed(database):
    connection = database.reader.pgconn
    for padding in (b"", b" " * 3000):
        connection.prepare(b"", b"select 'outdated', $1::int")
        database.read_on_replica(lambda: connection.exec_params(b"select $1::int + 1" + padding, [b"1"]))
        assert connection.exec_prepared(b"", [b"41"]).get_value(0, 0) == b"42"


@pytest.mark.parametrize("change, expected_sqlstate", [
    ("alter price type real", b"0A000"), ("add note text", b"0A000"),
    ("alter row_number type numeric(3, 1)", None), ("alter row_number type float4", b"40001")])
def test_an_unnamed_statement_keeps_the_description_that_a_replica_gave(database, change, expected_sqlstate):
    connection = database.reader.pgconn
    database.writer.execute("create table seat as select 5 as price, 7 as row_number")
    columns = b"*" if "add" in change else b"price"
    query = b"select " + columns + b" from seat where row_number = $1"
    database.read_on_replica(lambda: connection.exec_params(query, [b"7"]))
    database.writer.execute(f"alter table seat {change}")
    result = connection.exec_prepared(b"", [b"7"])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == expected_sqlstate


def test_a_read_on_a_replica_can_be_canceled(database):
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(database.reader.execute,
                             "select sum(a.id + b.id + c.id + d.id) from accounts a, accounts b, accounts c, "
                             "accounts d")
        wait_until(lambda: time.sleep(0.2) or database.reader.cancel() or future.done(), 30, "it ends")
        assert isinstance(future.exception(), psycopg.errors.QueryCanceled)
    assert database.query_replica("select 2") == [(2,)]


def test_a_read_only_session_cannot_become_writable(database):
    reader = database.reader
    database.writer.execute("""create procedure clear_counter() language plpgsql as
        'begin commit; set transaction read write; delete from counter; end'""")
    for statements in ["set default_transaction_read_only = off", "reset all", "discard all",
                       "set session characteristics as transaction read write", "begin read write",
                       "begin; set transaction read write", "begin; set transaction_read_only = off",
                       "begin; select set_config('transaction_read_only', 'on', true); commit and chain"]:
        reader.execute(statements)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            reader.execute("delete from counter")
        reader.execute("rollback")
    for statements in ["begin read write; delete from counter; commit", "call clear_counter()"]:
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            reader.execute(statements)
        reader.execute("rollback")
    for connection, statement in [
            (reader, "set tusker.read_only = off"), (reader, "reset tusker.read_only"),
            (database.writer, f"alter database {database.name} set tusker.read_only = on")]:
        with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
            connection.execute(statement)
    database.cluster.signal_compute(database.name)
    wait_until(lambda: try_query(reader, "show tusker.read_only") == [("on",)], 30, "the session has resumed")
    assert try_query(reader, "begin read write; delete from counter") == "25006"


def try_query(connection, query, prepare=False):
    """Returns the rows, or the SQLSTATE."""
    try:
        return connection.execute(query, prepare=prepare).fetchall()
    except psycopg.Error as error:
        return error.sqlstate


@pytest.mark.parametrize("prepare", [False, True])
def test_policies_and_privileges_apply_as_on_the_writer(database, prepare):
    database.writer.execute("""
        create table notes (id int primary key, author text, tenant int, secret text);
        insert into notes values (1, 'first', 1, 'a'), (2, 'second', 1, 'b'), (3, 'second', 2, 'c');
        create role first login password 'password'; create role second login password 'password';
        create role auditor; grant auditor to second;
        create view secrets as select secret from notes;
        grant select on notes to first, second, auditor;
        alter table notes enable row level security;
        create policy by_author on notes using (author = current_user);
        create policy by_tenant on notes to auditor
            using (tenant = current_setting('app.tenant', true)::int)""")
    query = "select array_agg(id order by id) from notes"

    def connect(user):
        return psycopg.connect(database.read_only_url, user=user, password="password", autocommit=True)

    with connect("first") as first, connect("second") as second:
        def check_ids(connection, expected_ids):
            def read():
                assert try_query(connection, query, prepare) == [(expected_ids,)]

            database.read_on_replica(read)

        def check_refusal(connection, refused_query):
            for _ in range(4):  # Both replicas have the catalog, and a plan of another role.
                database.query_replica(refused_query)
            assert try_query(connection, refused_query, prepare) == "42501"

        for _ in range(2):
            check_ids(database.reader, [1, 2, 3])
            check_ids(first, [1])
            check_ids(second, [2, 3])
        check_refusal(first, "select * from secrets")
        check_refusal(first, "select * from accounts")
        second.execute("set role auditor")
        check_ids(second, None)
        for tenant, expected_ids in [(1, [1, 2]), (2, [3])]:
            second.execute(f"select set_config('app.tenant', '{tenant}', false)")
            check_ids(second, expected_ids)
        second.execute("begin; set app.tenant = 1; reset role; rollback")
        check_ids(second, [3])
        second.execute("reset role; set row_security = off")
        check_refusal(second, query)
        second.execute("reset all; set app.tenant = 0")
        database.writer.execute("alter policy by_author on notes using (author <> current_user)")
        check_ids(first, [2, 3])
        check_ids(second, [1])
        database.writer.execute("revoke select on notes from first")
        assert try_query(first, query, prepare) == "42501"
        check_refusal(first, query)


def test_a_serializable_session_reads_on_the_writer(database):
    with psycopg.connect(database.read_only_url, autocommit=True) as connection:
        connection.execute("set default_transaction_isolation = serializable")
        database.query_replica("select 1")
        before = database.get_statement_counts()
        assert try_query(connection, "select value from counter") == [(0,)]
        after = database.get_statement_counts()
        assert all(after.get(pid, 0) <= count for pid, count in before.items())


def test_a_temporary_table_hides_the_table_that_replicas_have(database):
    query = "select value from counter"
    database.read_on_replica(lambda: database.writer.execute(query, prepare=True))
    database.writer.execute("create temporary table counter as select 7 as value")
    for _ in range(4):
        assert database.query_replica(query) == [(0,)]
        assert try_query(database.writer, query, prepare=True) == [(7,)]


def test_a_replica_uses_the_clock_of_the_writer(database, tmp_path):
    shim_path = tmp_path / "clock_shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-DOFFSET_SECONDS=-20", "-o", shim_path,
                    Path(__file__).parents[1] / "integration/backups/clock_shim.c"], check=True)
    cluster = database.cluster
    replica = database.get_replicas()[0]

    def restart_replica(variables):
        cluster.run("node", "stop", replica["host"])
        subprocess.run(cluster.make_command("node", "start", replica["host"]), env=os.environ | variables,
                       check=True)
        os.kill(wait_until(lambda: find_replica()["pid"]), signal.SIGKILL)

    def find_replica():
        return next((each for each in database.get_replicas() if each["host"] == replica["host"]),
                    {"pid": None, "statement_count": None})

    def read_new_row():
        database.writer.execute("update events set created = now()")
        assert try_query(database.reader, """select count(*) from events where created <= now()
            and created <= statement_timestamp() and created <= 'now'""") == [(1,)]
        shifted = find_replica()
        return shifted["statement_count"] and "clock_shim" in Path(f"/proc/{shifted['pid']}/maps").read_text()

    database.writer.execute("create table events as select now() as created")
    restart_replica({"LD_PRELOAD": str(shim_path)})
    try:
        wait_until(read_new_row, 60, "the replica with the late clock answers")
    finally:
        restart_replica({})
