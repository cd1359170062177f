"""Wait events, their history, and the commands that list and end sessions."""
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from control_plane_support import is_stopped, query_value, signal_all
from support.cluster import wait_until


def list_sessions(cluster, name):
    return {session["pid"]: session for session in cluster.run_json("db", "sessions", name)["sessions"]}


def wait_for_event(cluster, name, pid, wait):
    wait_until(lambda: list_sessions(cluster, name)[pid]["wait"] == wait)


def test_lock_holder_is_listed_first_and_can_be_terminated_at_connection_limit(cluster, database):
    name, url = database
    with ThreadPoolExecutor() as executor, psycopg.connect(url, autocommit=True) as waiter:
        holder = psycopg.connect(url, application_name="batch")
        holder_pid, waiter_pid = holder.info.backend_pid, waiter.info.backend_pid
        try:
            waiter.execute("CREATE TABLE seat AS SELECT 1 AS id, '' AS buyer")
            waiter.execute(f'ALTER DATABASE "{name}" CONNECTION LIMIT 2')
            holder.execute("UPDATE seat SET buyer = 'first'")
            update = executor.submit(waiter.execute, "UPDATE seat SET buyer = 'secret' WHERE id = 1")
            wait_for_event(cluster, name, waiter_pid, "Lock:object")
            first, second = list_sessions(cluster, name).values()
            assert (first["pid"], first["state"]) == (holder_pid, "idle in transaction")
            assert (first["user"], first["application"]) == (holder.info.user, "batch")
            assert second["blocked_by"] == [holder_pid]
            assert second["query"] == "UPDATE seat SET buyer = $1 WHERE id = $2"
            limited = cluster.run_json("db", "sessions", name, "--limit", 1)
            assert ([row["pid"] for row in limited["sessions"]], limited["total_count"]) == ([holder_pid], 2)
            wait_until(lambda: "Lock:object" in cluster.get_database_status(name)["activity"]["wait_seconds"])
            [top_row] = [row for row in cluster.run_json("top")["databases"] if row["name"] == name]
            assert (top_row["main_wait"], top_row["transactions_per_second"]) == ("Lock:object", 0)
            cluster.run("db", "terminate", name, holder_pid)
            assert update.result(timeout=30).rowcount == 1
        finally:
            holder.close()
        history = waiter.execute("SELECT DISTINCT query FROM tusker_wait_history WHERE wait_event = 'object'")
        assert history.fetchall() == [(second["query"],)]
    assert "no session has pid" in cluster.run("db", "terminate", name, holder_pid, check=False).stderr


def test_cancel_ends_only_the_statement(cluster, database, connection):
    name, url = database
    pid = connection.info.backend_pid
    with ThreadPoolExecutor() as executor:
        sleep = executor.submit(connection.execute, "SELECT pg_sleep(60)")
        wait_for_event(cluster, name, pid, "Timeout:PgSleep")
        wait_until(lambda: query_value(url, f"SELECT wait_event FROM pg_stat_activity WHERE pid = {pid}")
                   == "PgSleep")
        cluster.run("db", "cancel", name, pid)
        with pytest.raises(psycopg.errors.QueryCanceled):
            sleep.result()
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_statement_at_max_units_waits_for_cpu_limit(cluster, database_name, connection):
    cluster.resize_database(database_name, 1, 1)
    pid = connection.info.backend_pid
    connection.execute("SET statement_timeout = '60s'")
    with ThreadPoolExecutor() as executor:
        loop = executor.submit(connection.execute, "DO $$ BEGIN LOOP END LOOP; END $$")
        wait_for_event(cluster, database_name, pid, "CPU:CpuLimit")
        cluster.run("db", "cancel", database_name, pid)
        assert isinstance(loop.exception(), psycopg.errors.QueryCanceled)


def test_restart_keeps_commits_and_storage_waits_are_reported(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    with psycopg.connect(url) as connection:
        connection.execute("CREATE TABLE sale (id int)")
    old_pid = cluster.get_database_status("shop")["pid"]
    cluster.run("db", "restart", "shop")
    assert cluster.get_database_status("shop")["pid"] not in (old_pid, None)
    storage_pids = [node["pid"] for node in cluster.get_nodes("storage")[:3]]
    with ThreadPoolExecutor() as executor, psycopg.connect(url, autocommit=True) as connection:
        pid = connection.info.backend_pid
        connection.execute("INSERT INTO sale VALUES (1)")
        signal_all(storage_pids, signal.SIGSTOP)
        try:
            wait_until(lambda: all(map(is_stopped, storage_pids)))
            insert = executor.submit(connection.execute, "INSERT INTO sale VALUES (2)")
            wait_for_event(cluster, "shop", pid, "IPC:SyncRep")
            assert list_sessions(cluster, "shop")[pid]["state"] == "active"
        finally:
            signal_all(storage_pids, signal.SIGCONT)
        assert insert.result().rowcount == 1
