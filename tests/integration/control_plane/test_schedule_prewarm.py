"""A schedule's prewarm statements run in a sandbox, within the memory cap, and end with the schedule."""

import json
import subprocess

import psycopg
import pytest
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


SECRET = "ZQ7KX"
ESCAPES = ["SET transaction_read_only = off; SET default_transaction_read_only = off",
           "RESET ALL", "COMMIT; BEGIN READ WRITE"]
ACTIONS = ["DELETE FROM card", "DROP TABLE card", "PERFORM nextval('counter')", "PERFORM add_card()",
           "LOCK card", "ANALYZE card", "NOTIFY sale", "PERFORM pg_notify('sale', '')",
           "PERFORM pg_advisory_lock(1)", "PERFORM pg_try_advisory_xact_lock(1)",
           "PERFORM pg_stat_statements_reset()", "CREATE TEMPORARY TABLE scratch (id int)",
           "PERFORM pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()",
           "PERFORM pg_cancel_backend(pid) FROM pg_stat_activity WHERE pid <> pg_backend_pid()"]


@pytest.fixture
def run_as_scheduler(cluster, database_name, connection):
    """Return a function that runs `tusker db COMMAND DATABASE ...` with a token of the scope resize."""
    connection.execute(f"""
        CREATE EXTENSION pg_stat_statements; CREATE SEQUENCE counter;
        CREATE TABLE card AS SELECT '{SECRET}'::text AS code;
        CREATE FUNCTION add_card() RETURNS void SECURITY DEFINER LANGUAGE sql AS 'INSERT INTO card SELECT';
        CREATE FUNCTION get_code() RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT code FROM card'""")
    token_name = database_name.replace("_", "-")
    token = cluster.run("token", "create", token_name, "--scope", "resize").stdout.strip()
    url = f"http://{cluster.get_node('controller-1')['address']}"

    def run_command(command, *flags):
        words = [cluster.bin_directory / "tusker", "--controller", url, "--token", token, "db", command]
        return subprocess.run([*words, database_name, *flags], capture_output=True, text=True, timeout=60)

    yield run_command
    cluster.run("token", "revoke", token_name)


@pytest.fixture
def run_as_admin(cluster, database_name, run_as_scheduler):
    return lambda command, *flags: cluster.run("db", command, database_name, *flags, check=False)


def schedule_script(run_as_scheduler, tmp_path, script, start_time="now"):
    (tmp_path / "prewarm.sql").write_text(script)
    flags = (f"--at={start_time}", "--units=1", "--for=1h", "--prewarm-file", tmp_path / "prewarm.sql")
    return run_as_scheduler("schedule", *flags)


def wait_for_outcomes(run_as_scheduler):
    def list_schedules():
        return json.loads(run_as_scheduler("schedules", "--json").stdout)["schedules"]

    wait_until(lambda: all(schedule["prewarm"] in ("succeeded", "failed") for schedule in list_schedules()))
    return list_schedules()


def test_no_setting_lets_a_prewarm_change_anything(run_as_admin, connection, tmp_path):
    # The check runs no routine, so each action reaches the run. The block fails unless its action is refused.
    for escape in ESCAPES:
        script = "".join(
            f"""DO $$ BEGIN {action}; RAISE 'allowed';
                EXCEPTION WHEN read_only_sql_transaction OR insufficient_privilege THEN END $$;"""
            for action in ACTIONS)
        assert schedule_script(run_as_admin, tmp_path, f"{escape}; {script}").returncode == 0
    assert [schedule["prewarm"] for schedule in wait_for_outcomes(run_as_admin)] == ["succeeded"] * 3
    script = "SELECT set_config('tusker.read_only', 'off', false); SELECT add_card()"
    assert schedule_script(run_as_admin, tmp_path, script).returncode == 0
    assert wait_for_outcomes(run_as_admin)[-1]["prewarm"] == "failed"
    assert connection.execute("SELECT code, nextval('counter') FROM card").fetchall() == [(SECRET, 1)]


@pytest.mark.parametrize("script", ["LISTEN sale", "LOCK card", "VACUUM card", "COPY card FROM STDIN",
                                    "SET transaction_read_only = off; DELETE FROM card"])
def test_statement_with_side_effects_is_refused(run_as_admin, run_as_scheduler, tmp_path, script):
    for run_command in run_as_admin, run_as_scheduler:
        assert "read-only" in schedule_script(run_command, tmp_path, script).stderr


def test_prewarm_of_a_resize_token_does_not_depend_on_a_row(run_as_scheduler, connection, tmp_path):
    connection.execute("CREATE TABLE voucher (code int PRIMARY KEY); INSERT INTO voucher VALUES (7)")
    connection.execute("CREATE FUNCTION tusker_prewarm() RETURNS int LANGUAGE plpgsql"
                       " AS 'BEGIN RETURN 1; END'")
    templates = ["SELECT 1 / (code - {0}) FROM voucher",
                 "SELECT tusker_prewarm()",
                 "SELECT pg_sleep(600) FROM voucher WHERE code = {0}",
                 "PREPARE p AS SELECT 1 / (code - {0}) FROM voucher; EXECUTE p; DEALLOCATE p",
                 "EXPLAIN ANALYZE SELECT 1 / (code - {0}) FROM voucher",
                 "COPY (SELECT 1 / (code - {0}) FROM voucher) TO STDOUT",
                 "BEGIN; DECLARE c CURSOR FOR SELECT 1 / (code - {0}) FROM voucher; FETCH c; CLOSE c; COMMIT",
                 "DO $$ BEGIN PERFORM 1 / (code - {0}) FROM voucher; END $$"]
    connection.execute(templates[0].format(6))  # Its plan is now cached.
    for guess in 6, 7:
        script = ";".join(templates).format(guess)
        assert schedule_script(run_as_scheduler, tmp_path, script).returncode == 0
    assert [schedule["prewarm"] for schedule in wait_for_outcomes(run_as_scheduler)] == ["succeeded"] * 2


@pytest.mark.parametrize("script", ["SELECT count(*) FROM sold_seat WHERE id BETWEEN 1 AND 2",
                                    "SELECT tusker_prewarm('seat')"])
def test_prewarm_of_a_resize_token_loads_whole_tables(cluster, database_name, run_as_scheduler, connection,
                                                      tmp_path, script):
    connection.execute("""CREATE TABLE seat (id int PRIMARY KEY, label text);
        CREATE VIEW sold_seat AS TABLE seat;
        INSERT INTO seat SELECT id, repeat('x', 900) FROM generate_series(1, 5000) id""")
    cluster.run("db", "restart", database_name)
    assert cluster.get_database_status(database_name)["buffer_pool_bytes"] < 4 << 20
    assert schedule_script(run_as_scheduler, tmp_path, script).returncode == 0
    assert wait_for_outcomes(run_as_scheduler)[0]["prewarm"] == "succeeded"
    assert cluster.get_database_status(database_name)["buffer_pool_bytes"] > 4 << 20


def test_prewarm_reveals_no_value_to_a_lower_token(cluster, database_name, run_as_admin, run_as_scheduler,
                                                   tmp_path):
    scripts = ["SELECT code::int FROM card", "SELECT get_code()::regclass",
               "SELECT (SELECT code::int FROM card) FOR UPDATE",
               "PREPARE p(int) AS SELECT $1; EXPLAIN EXECUTE p(get_code()::int)",
               "EXPLAIN ANALYZE SELECT code::int FROM card",
               "COPY (SELECT code::int FROM card) TO STDOUT",
               "DO $$ BEGIN RAISE '%', get_code() USING ERRCODE = get_code(); END $$"]
    for script in scripts:
        result = schedule_script(run_as_admin, tmp_path, f"SELECT 1;\n{script}")
        assert result.returncode == 0, result.stderr
    schedules = wait_for_outcomes(run_as_scheduler)
    assert [schedule["prewarm_error"] for schedule in schedules] == len(scripts) * [
        "only a token with the scope admin sees the error"]
    assert SECRET in cluster.run("db", "schedules", database_name).stdout

    script = "SELECT set_config('application_name', get_code(), false); SELECT pg_sleep(600)"
    assert schedule_script(run_as_admin, tmp_path, script).returncode == 0
    wait_until(lambda: "pg_sleep" in run_as_scheduler("sessions", "--json").stdout)
    assert SECRET not in run_as_scheduler("sessions", "--json").stdout


def test_check_leaves_no_session(run_as_scheduler, database_url, connection, tmp_path):
    script = "SET statement_timeout = 0; DO $$ BEGIN PERFORM pg_sleep(600) FROM card; END $$; TABLE card"
    with psycopg.connect(database_url) as migration:
        migration.execute("LOCK card")
        assert schedule_script(run_as_scheduler, tmp_path, script, start_time="+1h").returncode == 0
        query = "SELECT FROM pg_stat_activity WHERE application_name = 'prewarm'"
        assert connection.execute(query).rowcount == 0


def test_terminated_prewarm_runs_no_further_statement(run_as_admin, connection, tmp_path):
    assert schedule_script(run_as_admin, tmp_path, "SELECT pg_sleep(600);" * 2).returncode == 0
    query = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'SELECT pg_sleep%'"
    wait_until(lambda: connection.execute(query).rowcount > 0)
    assert wait_for_outcomes(run_as_admin)[0]["prewarm"] == "failed"


def test_prewarm_has_the_memory_guard(cluster, database_name, run_as_admin, tmp_path):
    cluster.run("db", "resize", database_name, "--min-units=1", "--max-units=1", "--wait")
    pid = cluster.run_json("db", "status", database_name)["pid"]

    def get_peak_mib():
        with open(f"/proc/{pid}/status") as lines:
            return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024

    initial_mib = get_peak_mib()
    script = "EXPLAIN (FORMAT JSON) " + " EXCEPT ".join(["TABLE card"] * 1300)
    schedule_script(run_as_admin, tmp_path, script)
    wait_for_outcomes(run_as_admin)
    assert get_peak_mib() - initial_mib <= 52
