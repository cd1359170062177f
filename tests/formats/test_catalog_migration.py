"""The first start migrates an earlier release's catalog once, and continues after a crash."""

from formats.recorded_clusters import FORMAT_3_RELEASE, open_upgraded_database, open_upgraded_shop
from support.clients import run_psql
from support.cluster import wait_until


def read_compute_log(cluster):
    return "".join(path.read_text() for path in cluster.data_directory.glob("nodes/*/data/computes/*/log"))


def restart_compute(cluster):
    pid = cluster.signal_compute("shop")
    wait_until(lambda: (status := cluster.get_database_status("shop"))["state"] == "ready"
               and status["pid"] not in (None, pid))


def test_a_view_keeps_its_rows_after_a_change_of_the_view_that_it_reads():
    def prepare(connection):
        connection.execute("""
            CREATE TABLE t AS SELECT '{É}'::name[] AS aliases, 'É' COLLATE "C" AS code;
            CREATE VIEW inner_view AS SELECT lower(aliases::text) || code AS label FROM t;
            CREATE VIEW outer_view AS SELECT lower(label) FROM inner_view""")
        return connection.execute("TABLE outer_view").fetchall()

    with open_upgraded_shop(FORMAT_3_RELEASE, prepare) as (cluster, connection, expected):
        connection.execute("COMMENT ON VIEW inner_view IS 'labels'")
        restart_compute(cluster)
        assert connection.execute("TABLE outer_view").fetchall() == expected == [("{é}É",)]
        assert read_compute_log(cluster).count("migrating an earlier release's catalog") == 1


def test_a_unique_index_on_a_routine_that_reads_a_view_accepts_no_duplicate():
    forms = ["(logins::name[])[1]", "(ARRAY[login]::name[])[1]", "names[1]"]

    def prepare(connection):
        connection.execute("""CREATE TABLE source AS
            SELECT '{É}'::text[] AS logins, 'É'::text AS login, '{É}'::name[] AS names""")
        for index, form in enumerate(forms):
            connection.execute(f"""CREATE VIEW login_{index} AS SELECT {form}::text AS login FROM source;
                CREATE FUNCTION make_key_{index}(code text) RETURNS text IMMUTABLE LANGUAGE plpgsql
                  AS 'BEGIN RETURN code || (SELECT lower(login) FROM public.login_{index}); END';
                CREATE TABLE account_{index} AS SELECT 'a' AS code;
                CREATE UNIQUE INDEX ON account_{index} (make_key_{index}(code))""")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        for index, form in enumerate(forms):
            insert = f"INSERT INTO account_{index} VALUES ('a'), ('b') ON CONFLICT DO NOTHING"
            assert connection.execute(insert).rowcount == 1, form


def test_a_rebuild_locks_only_its_table_and_continues_after_a_crash():
    def prepare(connection):
        # The routine waits for as long as the gate is closed, as if the table were large.
        connection.execute("""
            CREATE TABLE gate AS SELECT true AS is_open;
            CREATE FUNCTION wait_for_gate() RETURNS void LANGUAGE plpgsql AS
              $$BEGIN IF NOT (SELECT is_open FROM public.gate) THEN PERFORM pg_sleep(600); END IF; END$$;
            CREATE FUNCTION fold(login text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN PERFORM public.wait_for_gate(); RETURN lower(login::name); END';
            CREATE TABLE account AS SELECT 'É' AS login; CREATE UNIQUE INDEX ON account (fold(login));
            UPDATE gate SET is_open = false""")

    with open_upgraded_shop(FORMAT_3_RELEASE, prepare) as (cluster, connection, _):
        activity = "SELECT query FROM pg_stat_activity WHERE application_name = 'catalog migration'"
        wait_until(lambda: "account_fold_idx" in str(connection.execute(activity).fetchall()))
        locks = "SELECT mode FROM pg_locks WHERE relation = 'account'::regclass AND granted"
        assert ("AccessExclusiveLock",) in connection.execute(locks).fetchall()
        connection.execute("UPDATE gate SET is_open = true")
        restart_compute(cluster)
        insert = "INSERT INTO account VALUES ('é'), ('ö') ON CONFLICT DO NOTHING RETURNING login"
        assert connection.execute(insert).fetchall() == [("ö",)]
        url = cluster.run("db", "url", "shop").stdout.strip()
        assert run_psql(url, "SELECT tusker_check('account')", "-At") == ""
