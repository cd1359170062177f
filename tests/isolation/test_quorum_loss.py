"""What replies, errors and leftovers tell about commits that are not durable."""

import concurrent.futures
import contextlib

import psycopg
import pytest

from support.cluster import Cluster, wait_until
from test_discarded_output import wait_for_quorum
from test_early_lock_release import count_waiting_locks, execute, pause_quorum

COUNT_TEMPORARY_TABLES = "select count(*) from pg_class where relname = 'scratch'"


@pytest.fixture(scope="module")
def private_cluster():
    with Cluster("--node-flag", "controller:--commit-timeout-ms=1000") as cluster:
        yield cluster


@pytest.fixture
def connect(private_cluster):
    url = private_cluster.create_database(private_cluster.make_database_name())
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(psycopg.connect(url, autocommit=True, prepare_threshold=None))


def test_procedure_that_has_committed_does_not_get_58000(private_cluster, connect):
    caller, other = connect(), connect()
    other.execute("""
        create table payout (id int);
        create procedure pay_all() language plpgsql as $$
        begin
          insert into payout values (1);
          commit;
          while not exists (select from pg_stat_activity where application_name = 'continue') loop
            perform pg_sleep(0.02);
          end loop;
          insert into payout values (2);
        end $$""")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        call = executor.submit(execute, caller, "call pay_all()")
        wait_until(lambda: execute(other, "table payout") == [(1,)])
        with pause_quorum(private_cluster):
            assert execute(other, "insert into payout values (3)") == "08007"
            wait_until(lambda: execute(other, "insert into payout values (4)") == "58000")
            other.execute("set application_name = 'continue'")
            assert call.result() == "08007"
    wait_for_quorum(caller)


def test_early_reply_does_not_reveal_what_a_check_has_read(private_cluster, connect):
    administrator, seller = connect(), connect()
    seller.execute("""
        create table sale_limit as select 10 as maximum;
        create function is_allowed(sold int) returns bool language sql stable
          as 'select sold <= maximum from sale_limit';
        create table section (id int primary key, sold int check (is_allowed(sold)));
        insert into section values (1, 0)""")
    administrator.execute("begin; update sale_limit set maximum = 100; update section set sold = 1")
    seller.execute("begin")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        update = executor.submit(execute, seller, "update section set sold = 50 where id = 1")
        wait_until(lambda: count_waiting_locks(administrator) == 1)
        with pause_quorum(private_cluster):
            assert execute(administrator, "commit") == "08007"
            assert update.result() == "58000"
    wait_for_quorum(administrator)


@pytest.mark.parametrize("statement", ["alter table event add name text", "truncate event", "lock event"])
def test_failed_exclusive_lock_leaves_its_table_readable(private_cluster, connect, statement):
    writer, reader = connect(), connect()
    writer.execute("create table event as select 1 as id; create table sale (id int)")
    assert execute(reader, "table event") == [(1,)]
    writer.execute("begin; insert into sale values (1)")
    with pause_quorum(private_cluster):
        assert execute(writer, "commit") == "08007"
        execute(writer, f"begin; {statement}")
        execute(writer, "rollback")
        assert execute(reader, "table event") == [(1,)]
    wait_for_quorum(writer)


def test_temporary_table_of_a_commit_with_unknown_outcome(private_cluster, connect):
    creator, observer = connect(), connect()
    creator.execute("begin; create temp table scratch as select 1 as id")
    with pause_quorum(private_cluster):
        assert execute(creator, "commit") == "08007"
    wait_until(lambda: execute(observer, COUNT_TEMPORARY_TABLES) == [(1,)])
    assert execute(creator, "table scratch") == [(1,)]
    creator.close()
    wait_until(lambda: execute(observer, COUNT_TEMPORARY_TABLES) == [(0,)])


def test_temporary_table_of_a_session_that_ends_before_its_commit_is_durable(private_cluster, connect):
    creator, observer = connect(), connect()
    creator.execute("begin; create temp table scratch (id int)")
    [(transaction_id,)] = execute(creator, "select pg_current_xact_id()")
    with pause_quorum(private_cluster):
        assert execute(creator, "commit") == "08007"
        creator.close()
        wait_until(lambda: execute(observer, "select count(*) from pg_stat_activity") == [(1,)])
    wait_until(lambda: execute(observer, f"select pg_xact_status('{transaction_id}')") == [("committed",)])
    wait_until(lambda: execute(observer, COUNT_TEMPORARY_TABLES) == [(0,)])
