"""A lone function is rerun after an effect that no other session has used."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import wait_until


@pytest.mark.parametrize("effect", [
    "pg_advisory_unlock_all()",
    "count(pg_advisory_lock(n)) FROM generate_series(1, 300) n",
    "setval('ticket', last_value + 100) FROM ticket",
    "setval('ticket', nextval('ticket'), false)",
], ids=["unlock_all", "many_session_locks", "setval_after_read", "setval_backward"])
def test_lone_function_runs_again_after_an_unobserved_effect(connection, database_url, effect):
    connection.execute("CREATE SEQUENCE ticket; CREATE TABLE total AS SELECT 0 AS value")
    with ThreadPoolExecutor(1) as executor, psycopg.connect(database_url, autocommit=True) as caller:
        caller.execute("SELECT pg_advisory_lock(0)")
        with psycopg.connect(database_url) as writer:
            writer.execute("UPDATE total SET value = 1")
            call = executor.submit(caller.execute, f"""DO $$
                DECLARE old_value int := (SELECT value FROM total);
                BEGIN PERFORM {effect}; UPDATE total SET value = old_value + 1; END $$""")
            wait_until(lambda: connection.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount > 0)
        call.result()
    assert connection.execute("SELECT value FROM total").fetchall() == [(2,)]
