import sys,time,threading,contextlib,psycopg
from test_many_sessions import *
del test_20000_sessions
def test_x(cluster, database_name, database_url):
    pid = cluster.get_database_status(database_name)["pid"]
    cluster.resize_database(database_name, 8, 64)
    with psycopg.connect(database_url, autocommit=True) as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE t (id int PRIMARY KEY, sold int, filler text)")
        connection.execute("INSERT INTO t SELECT n, 0, repeat('x', 1000) FROM generate_series(1, 40000) n")
        sessions = stack.enter_context(contextlib.closing(SessionGroup(database_url + "?sslmode=disable")))
        sessions.run_query(";".join(f"PREPARE s{index} AS SELECT sold + {index} FROM t WHERE id = pg_backend_pid() % 40000" for index in range(STATEMENT_COUNT)))
        cluster.resize_database(database_name, 2, 64)
        queue_all_sessions_for_one_row(connection, sessions)
        c=psycopg.connect(database_url, autocommit=True); stop=False; t0=time.time()
        def f():
            while not stop:
                m=c.execute("select consumer, used_bytes>>10 from tusker_memory").fetchall(); s=c.execute("select units, memory_cap_bytes>>10, resize_state from tusker_status").fetchone()
                print(round(time.time()-t0,3), read_memory_bytes(pid)>>10, s, sum(b for a,b in m), " ".join(f"{a[:4]}={b}" for a,b in m)); time.sleep(0.005)
        t=threading.Thread(target=f); t.start()
        try:
          with CapMonitor(cluster, database_name, database_url):
            cluster.resize_database(database_name, 2, 2, wait=False)
            status = wait_until(lambda: get_settled_status(cluster, database_name)); print("RELEASE", time.time()-t0, status["resize_reason"])
            release_row(connection, sessions)
        finally:
          stop=True; t.join()
