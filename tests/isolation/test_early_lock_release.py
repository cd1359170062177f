"""Locks are released before the commit is durable, but nothing that is not durable is ever seen."""

import concurrent.futures
import contextlib
import signal

import psycopg
import pytest

from support.cluster import wait_until

PAUSED_NODES = ["storage-1", "storage-3", "storage-5"]


def execute(connection, sql):
    try:
        cursor = connection.execute(sql)
    except psycopg.Error as error:
        return error.sqlstate
    return cursor.fetchall() if cursor.description else cursor.statusmessage


def count_waiting_locks(connection):
    return connection.execute("select count(*) from pg_locks where not granted").fetchone()[0]


@contextlib.contextmanager
def pause_quorum(cluster):
    with contextlib.ExitStack() as stack:
        for name in PAUSED_NODES:
            cluster.signal_node(name, signal.SIGSTOP)
            stack.callback(cluster.signal_node, name, signal.SIGCONT)
        yield


def test_dependent_output_waits_for_the_quorum(start_cluster):
    cluster = start_cluster()
    url = cluster.create_database("stalled", min_units=4, max_units=4)
    dependent_statements = {
        "update t set v = v + 1 where id = 1 returning v": [(12,)],
        "insert into t values (3, 0)": "23505",
        "select id from t where id = 2 for update": [],
        "select pg_advisory_xact_lock(1) is null": [(False,)],
    }

    with contextlib.ExitStack() as stack:
        writer, reader, *dependents = (stack.enter_context(psycopg.connect(url, autocommit=True))
                                       for _ in range(2 + len(dependent_statements)))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(8))
        writer.execute("create table t (id int primary key, v int); insert into t values (1, 10), (2, 20)")
        writer.execute("""begin; select pg_advisory_xact_lock(1); update t set v = 11 where id = 1;
                          delete from t where id = 2; insert into t values (3, 30)""")
        results = [executor.submit(execute, *pair) for pair in zip(dependents, dependent_statements)]
        wait_until(lambda: count_waiting_locks(reader) == len(results))
        with pause_quorum(cluster):
            results.append(executor.submit(execute, writer, "commit"))
            wait_until(lambda: count_waiting_locks(reader) == 0)
            assert reader.execute("select * from t order by id").fetchall() == [(1, 10), (2, 20)]
            assert not concurrent.futures.wait(results, timeout=1).done
        assert [result.result(timeout=30) for result in results] == [*dependent_statements.values(), "COMMIT"]
        assert reader.execute("select * from t order by id").fetchall() == [(1, 12), (3, 30)]


# Each row is (id, 10, 0) in the durable state, and (id, 5, 0) after a commit that is not durable.
EARLY_UPDATES = [
    "update t set v = v + 1 where id = {}",
    "update t set v = v + 1 where id = {} and v < 11",
]
HELD_UPDATES = [
    "update t set v = v + 1 where id = {} returning v",
    "update t set v = v + 3 where id = {}",  # Violates the check in the durable state.
    "update t set v = v + 1 where id = {} and v > 9",
    "update t set v = 10 / (10 - v) where id = {}",
    "update t set indexed = v where id = {}",
    "update t set v = (select min(v) from t) where id = {}",
    "update t set v = v + 8 where id = {}",  # Violates the check in both states.
]


@pytest.mark.parametrize("level", ["repeatable read", "read committed"])
def test_update_replies_early_only_if_the_durable_state_gives_the_same_reply(start_cluster, level):
    cluster = start_cluster()
    url = cluster.create_database("stalled", min_units=4, max_units=4)
    updates = [text.format(row_id) for row_id, text in enumerate(EARLY_UPDATES + HELD_UPDATES)]
    with contextlib.ExitStack() as stack:
        writer, reader, *updaters = (stack.enter_context(psycopg.connect(url, autocommit=True))
                                     for _ in range(2 + len(updates)))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(2 * len(updates)))
        writer.execute(f"""create table t (id int primary key, v int check (v <= 12), indexed int);
                           create index on t (indexed);
                           insert into t select id, 10, 0 from generate_series(0, {len(updates) - 1}) id""")
        writer.execute("begin; update t set v = 5")
        for updater in updaters:
            updater.execute(f"begin isolation level {level}")
        results = [executor.submit(execute, *pair) for pair in zip(updaters, updates)]
        wait_until(lambda: count_waiting_locks(reader) == len(results))
        with pause_quorum(cluster):
            held = [executor.submit(execute, writer, "commit"), *results[len(EARLY_UPDATES):]]
            assert [result.result(timeout=5) for result in results[:len(EARLY_UPDATES)]] == ["UPDATE 1"] * 2
            held.append(executor.submit(execute, updaters[0], "select v from t where id = 0"))
            held.append(executor.submit(execute, updaters[1], "update t set v = v + 1 where id = 1"))
            assert not concurrent.futures.wait(held, timeout=1).done
        assert [result.result(timeout=30) for result in held[-2:]] == [[(6,)], "UPDATE 1"]
