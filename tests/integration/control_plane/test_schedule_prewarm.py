"""A schedule's prewarm statements end with the schedule."""

from support.cluster import wait_until


def test_cancelled_schedule_releases_the_locks_of_its_prewarm(cluster, database_name, connection, tmp_path):
    connection.execute("CREATE TABLE seat AS SELECT 1 AS id")
    lock_query = "SELECT FROM pg_locks WHERE relation = 'seat'::regclass"
    prewarm_path = tmp_path / "prewarm.sql"
    prewarm_path.write_text("SELECT pg_sleep(600) FROM seat")
    flags = ("--at=now", "--units=2", "--for=1h", "--prewarm-file", prewarm_path)
    schedule = cluster.run_json("db", "schedule", database_name, *flags)
    wait_until(lambda: connection.execute(lock_query).rowcount > 0)
    cluster.run("db", "unschedule", database_name, schedule["id"])
    wait_until(lambda: connection.execute(lock_query).rowcount == 0)


def wait_for_prewarm(cluster, database_name, tmp_path, script):
    prewarm_path = tmp_path / "prewarm.sql"
    prewarm_path.write_text(script)
    flags = ("--at=now", "--units=2", "--for=1h", "--prewarm-file", prewarm_path)
    cluster.run("db", "schedule", database_name, *flags)

    def get_schedule():
        return cluster.run_json("db", "schedules", database_name)["schedules"][0]

    wait_until(lambda: get_schedule()["prewarm"] in ("succeeded", "failed"))
    return get_schedule()


def test_prewarm_does_not_inherit_timeouts(cluster, database_name, connection, tmp_path):
    for name in ("statement_timeout", "lock_timeout", "idle_in_transaction_session_timeout"):
        connection.execute(f"ALTER DATABASE {database_name} SET {name} = 50")
    script = """SELECT pg_sleep(0.3);
        SELECT 1 / (count(*) = 0)::int FROM pg_settings WHERE name LIKE '%timeout' AND setting = '50'"""
    assert wait_for_prewarm(cluster, database_name, tmp_path, script)["prewarm"] == "succeeded"


def test_a_failed_statement_is_reported_and_the_rest_still_run(cluster, database_name, connection, tmp_path):
    connection.execute("CREATE EXTENSION pg_stat_statements; CREATE TABLE seat AS SELECT 0 AS id")
    script = "SELECT 1;\nSELECT 1 / id FROM seat;\nSELECT max(id) FROM seat"
    assert wait_for_prewarm(cluster, database_name, tmp_path, script)["prewarm"] == "failed"
    output = cluster.run("db", "schedules", database_name).stdout
    assert "line 2 of the prewarm statements: division by zero" in output
    query = "SELECT calls FROM pg_stat_statements WHERE query = 'SELECT max(id) FROM seat'"
    assert connection.execute(query).fetchall() == [(1,)]
