"""While the quorum is lost, a statement that gets 58000 leaves no effect, and durable data stays readable."""

import contextlib

import psycopg
import pytest

from support.cluster import Cluster, wait_until
from test_early_lock_release import execute, pause_quorum


@pytest.fixture(scope="module")
def private_cluster():
    with Cluster("--node-flag", "controller:--commit-timeout-ms=1000") as cluster:
        yield cluster


@pytest.fixture
def connect(private_cluster):
    url = private_cluster.create_database(private_cluster.make_database_name())
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(psycopg.connect(url, autocommit=True, prepare_threshold=None))


def wait_for_quorum(connection):
    wait_until(lambda: isinstance(execute(connection, "select pg_current_xact_id()"), list))


def list_advisory_keys(connection):
    return execute(connection, "select objid::int from pg_locks where locktype = 'advisory' order by 1")


def test_failed_advisory_lock_is_not_held(private_cluster, connect):
    seller, buyer = connect(), connect()
    seller.execute("create table ticket (id int)")
    buyer.execute("select pg_advisory_lock(7)")
    seller.execute("begin; select pg_advisory_xact_lock(42); insert into ticket values (1)")
    with pause_quorum(private_cluster):
        assert execute(seller, "commit") == "08007"
        for _ in range(2):
            assert execute(buyer, "select pg_advisory_lock(id) from unnest(array[7, 8, 42]) id") == "58000"
            assert list_advisory_keys(buyer) == [(7,)]
        assert execute(buyer, "begin; select pg_advisory_xact_lock(42); savepoint s") == "58000"
        assert execute(buyer, "rollback to s") == "3B001"
        buyer.execute("rollback")
    wait_for_quorum(seller)
    buyer.execute("select pg_advisory_lock(42)")
    assert execute(buyer, "select count(*) from ticket") == [(1,)]
    buyer.execute("select pg_advisory_unlock(42), pg_advisory_unlock(7)")
    assert list_advisory_keys(buyer) == []


def test_failed_statements_leave_no_session_state(private_cluster, connect):
    writer, session = connect(), connect()
    session.execute("create sequence numbers; create table t (v int); insert into t values (0)")
    session.execute("select nextval('numbers'); set application_name = 'before'; prepare kept as select 1")
    writer.execute("begin; update t set v = 7")
    with pause_quorum(private_cluster):
        assert execute(writer, "commit") == "08007"
        assert execute(session, """
            select nextval('numbers'); deallocate kept; prepare added as select 2;
            select set_config('application_name', v::text, false) from t for update""") == "58000"
        assert execute(session, "select currval('numbers')") == [(1,)]
        assert execute(session, "show application_name") == [("before",)]
        assert session.info.parameter_status("application_name") == "before"
        assert execute(session, "select name from pg_prepared_statements") == [("kept",)]


def test_refused_write_leaves_no_session_state(private_cluster, connect):
    writer, session = connect(), connect()
    session.execute("""create table item (id int primary key); create sequence numbers;
        select nextval('numbers'); set application_name = 'initial'""")
    writer.execute("begin; insert into item values (0)")
    with pause_quorum(private_cluster):
        assert execute(writer, "commit") == "08007"
        assert execute(session, """
            select pg_advisory_lock(7); prepare added as select 1; set application_name = 'changed';
            insert into item select nextval('numbers') from pg_advisory_lock(8)""") == "58000"
        assert list_advisory_keys(session) == []
        assert execute(session, "select name from pg_prepared_statements") == []
        assert execute(session, "select currval('numbers'), current_setting('application_name')") == [
            (1, "initial")]


@pytest.mark.parametrize("statement, other_result", [
    ("analyze other", [(1,)]),
    ("truncate other", "58000"),
    ("create table added (id int)", [(1,)]),
    ("alter database {} set statement_timeout = '77s'", [(1,)]),
])
def test_pending_schema_change_is_invisible(private_cluster, connect, statement, other_result):
    writer, reader = connect(), connect()
    writer.execute("create table seat (id int); create table other (id int); insert into other values (1)")
    with pause_quorum(private_cluster):
        assert execute(writer, statement.format(writer.info.dbname)) == "08007"
        for session in (writer, reader, connect()):
            assert execute(session, "select count(*) from seat") == [(0,)]
            assert execute(session, "select count(*) from other") == other_result
            assert execute(session, "select to_regclass('added')") == [(None,)]
            assert execute(session, "show statement_timeout") == [("0",)]
