"""Locks are released before the commit is durable, but nothing that is not durable is ever seen."""

import concurrent.futures
import contextlib
import signal

import psycopg

from support.cluster import wait_until

PAUSED_NODES = ["storage-1", "storage-3", "storage-5"]


def test_dependent_output_waits_for_the_quorum(start_cluster):
    cluster = start_cluster()
    url = cluster.create_database("stalled", min_units=4, max_units=4)
    dependent_statements = {
        "update t set v = v + 1 where id = 1 returning v": [(12,)],
        "insert into t values (3, 0)": "23505",
        "select id from t where id = 2 for update": [],
        "select pg_advisory_xact_lock(1) is null": [(False,)],
    }

    def execute(connection, sql):
        try:
            cursor = connection.execute(sql)
        except psycopg.Error as error:
            return error.sqlstate
        return cursor.fetchall() if cursor.description else cursor.statusmessage

    with contextlib.ExitStack() as stack:
        writer, reader, *dependents = (stack.enter_context(psycopg.connect(url, autocommit=True))
                                       for _ in range(2 + len(dependent_statements)))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor(8))
        writer.execute("create table t (id int primary key, v int); insert into t values (1, 10), (2, 20)")
        writer.execute("""begin; select pg_advisory_xact_lock(1); update t set v = 11 where id = 1;
                          delete from t where id = 2; insert into t values (3, 30)""")
        results = [executor.submit(execute, *pair) for pair in zip(dependents, dependent_statements)]

        def count_waiting_locks():
            return reader.execute("select count(*) from pg_locks where not granted").fetchone()[0]

        wait_until(lambda: count_waiting_locks() == len(results))
        with contextlib.ExitStack() as pause:
            for name in PAUSED_NODES:
                cluster.signal_node(name, signal.SIGSTOP)
                pause.callback(cluster.signal_node, name, signal.SIGCONT)
            results.append(executor.submit(execute, writer, "commit"))
            wait_until(lambda: count_waiting_locks() == 0)
            assert reader.execute("select * from t order by id").fetchall() == [(1, 10), (2, 20)]
            assert not concurrent.futures.wait(results, timeout=1).done
        assert [result.result(timeout=30) for result in results] == [*dependent_statements.values(), "COMMIT"]
        assert reader.execute("select * from t order by id").fetchall() == [(1, 12), (3, 30)]
