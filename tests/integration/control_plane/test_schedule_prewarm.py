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
