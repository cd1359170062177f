"""A privilege is checked on the object that a statement uses, and for the role that has logged in, whatever
happens to their names."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import move_database

from support.cluster import wait_until


def connect_as(url, user, password="p"):
    return psycopg.connect(url, user=user, password=password, autocommit=True)


def wait_for_lock_waiter(connection):
    wait_until(lambda: connection.execute("SELECT count(*) FROM pg_locks WHERE NOT granted").fetchone()[0])


@pytest.mark.parametrize("statement", ["TRUNCATE staging, payment", "LOCK TABLE staging, payment"])
def test_table_created_during_a_lock_wait_is_authorized(database_url, connection, statement):
    connection.execute("""CREATE TABLE staging (id int);
        CREATE USER app PASSWORD 'p'; GRANT ALL ON staging TO app""")
    with connect_as(database_url, "app") as app, ThreadPoolExecutor() as executor:
        with psycopg.connect(database_url) as holder:
            holder.execute("TABLE staging")
            result = executor.submit(app.execute, f"BEGIN; {statement}; COMMIT")
            wait_for_lock_waiter(connection)
            connection.execute("CREATE TABLE payment AS SELECT 1 AS id")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            result.result()
    assert connection.execute("TABLE payment").fetchall() == [(1,)]


@pytest.mark.parametrize(
    "change",
    ["ALTER TABLE sale RENAME TO old; ALTER TABLE payment RENAME TO sale", "REVOKE ALL ON sale FROM app"],
)
@pytest.mark.parametrize(
    "statement",
    ["TRUNCATE sale", "LOCK TABLE sale", "DELETE FROM sale", "CREATE TEMP TABLE copied (LIKE sale)"],
)
def test_statement_is_authorized_after_its_lock_wait(database_url, connection, change, statement):
    connection.execute("""CREATE TABLE sale AS SELECT 1 AS id; CREATE TABLE payment AS SELECT 2 AS id;
        CREATE USER app PASSWORD 'p'; GRANT ALL ON sale TO app""")
    with connect_as(database_url, "app") as app, ThreadPoolExecutor() as executor:
        with psycopg.connect(database_url) as migration:
            migration.execute("LOCK TABLE sale")
            result = executor.submit(app.execute, f"BEGIN; {statement}; COMMIT")
            wait_for_lock_waiter(connection)
            migration.execute(change)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            result.result()
    assert connection.execute("SELECT count(*) FROM sale").fetchone() == (1,)


def test_prewarm_needs_the_select_privilege(database_url, connection):
    connection.execute("""CREATE TABLE card (id int PRIMARY KEY); CREATE TABLE seat (id int);
        CREATE USER app PASSWORD 'p'; GRANT SELECT ON seat TO app""")
    with connect_as(database_url, "app") as app, connect_as(database_url, "app") as other:
        app.execute("SELECT tusker_prewarm('seat')")
        for name in ("card", "card_pkey"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                app.execute(f"SELECT tusker_prewarm('{name}')")
        other.execute("CREATE TEMP TABLE scratch (id int)")
        (oid,) = other.execute("SELECT 'scratch'::regclass::oid").fetchone()
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            app.execute(f"SELECT tusker_prewarm({oid})")


@pytest.mark.parametrize("is_moved", [False, True])
def test_session_keeps_its_role_when_the_name_passes_on(start_cluster, is_moved):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    database_url = cluster.create_database("shop")
    connection = psycopg.connect(database_url, autocommit=True)
    connection.execute("""CREATE TABLE card AS SELECT 1 AS id; CREATE TABLE seat AS SELECT 2 AS id;
        CREATE USER support PASSWORD 'p'; CREATE USER app PASSWORD 'p'; GRANT SELECT ON seat TO app;
        CREATE USER delegate PASSWORD 'p' NOINHERIT IN ROLE app;
        CREATE FUNCTION get_one() RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS 'BEGIN RETURN 1; END'""")
    with (
        connection,
        connect_as(database_url, "support") as dropped,
        connect_as(database_url, "app") as renamed,
        connect_as(database_url, "delegate") as switched,
    ):
        switched.execute("SET ROLE app")
        connection.execute("""DROP ROLE support; ALTER ROLE app RENAME TO retired;
            CREATE USER support PASSWORD 'p'; CREATE USER app PASSWORD 'p';
            GRANT SELECT ON card TO support, app""")
        if is_moved:
            move_database(cluster, "shop")
        for session, name in ((dropped, "support"), (renamed, "app"), (switched, "app")):
            with connect_as(database_url, name) as successor:
                assert successor.execute("TABLE card").fetchall() == [(1,)]
                for statement in (
                    "TABLE card",
                    "SELECT get_one(); TABLE card",
                    f"ALTER ROLE {name} PASSWORD 'chosen'",
                    f"SET ROLE {name}",
                    f"SELECT pg_terminate_backend({successor.info.backend_pid})",
                ):
                    with pytest.raises(psycopg.errors.InsufficientPrivilege):
                        session.execute(statement)
        query = "SELECT current_user, session_user, id FROM seat"
        assert renamed.execute(query).fetchall() == [("retired", "retired", 2)]
        assert switched.execute("SELECT current_user, id FROM seat").fetchall() == [("retired", 2)]
        for statement in ("SELECT current_user", "ALTER ROLE CURRENT_USER PASSWORD 'chosen'"):
            with pytest.raises(psycopg.errors.UndefinedObject):
                dropped.execute(statement)


def test_slow_statement_log_has_no_password(cluster, database_name, connection):
    connection.execute("SET log_min_duration_statement = 0")
    connection.execute("CREATE USER app PASSWORD 'hunter1'")
    connection.execute("alter role app password $$hunter2$$")
    connection.execute("""DO $$ DECLARE secret text := 'hunter3';
        BEGIN EXECUTE format('ALTER ROLE app PASSWORD %L', secret); END $$""")
    connection.execute("SELECT 'last statement'")
    wait_until(lambda: "last statement" in cluster.run("db", "logs", database_name).stdout)
    log = cluster.run("db", "logs", database_name).stdout
    assert "hunter" not in log
    assert log.count("may contain a password") == 3


def test_slow_statement_log_has_no_password_that_a_routine_sets(cluster, database_name, connection):
    connection.execute("""
        CREATE FUNCTION add_login(login text, secret text) RETURNS void LANGUAGE plpgsql AS $$BEGIN
          ASSERT login <> ''; EXECUTE format('CREATE USER %I PASSWORD %L', login, secret); END$$;
        CREATE TABLE request (command text, secret text);
        CREATE FUNCTION run_request() RETURNS trigger LANGUAGE plpgsql AS
          $$BEGIN EXECUTE format('%s app PASSWORD %L', new.command, new.secret); RETURN NULL; END$$;
        CREATE TRIGGER t BEFORE INSERT ON request FOR EACH ROW EXECUTE FUNCTION run_request()""")
    connection.execute("SET log_min_duration_statement = 0")
    connection.execute("SELECT add_login('app', 'hunter1')")
    for login in ["app", ""]:
        with pytest.raises(psycopg.Error):
            connection.execute(f"SELECT add_login('{login}', 'hunter2')")
    connection.execute("INSERT INTO request VALUES ('ALTER ROLE', 'hunter3')")
    connection.execute("SELECT 'last statement'")
    wait_until(lambda: "last statement" in cluster.run("db", "logs", database_name).stdout)
    assert "hunter" not in cluster.run("db", "logs", database_name).stdout


@pytest.mark.parametrize("statement", [
    "SELECT uuid_nil()",
    "TABLE nil_view",
    "INSERT INTO ticket DEFAULT VALUES",
    "SELECT get_nil()",
    "CREATE TEMP TABLE t (id uuid GENERATED ALWAYS AS (uuid_nil()) STORED) ON COMMIT DROP",
])
def test_extension_function_needs_execute(database_url, connection, statement):
    connection.execute("""CREATE EXTENSION "uuid-ossp";
        CREATE VIEW nil_view AS SELECT uuid_nil(); CREATE TABLE ticket (id uuid DEFAULT uuid_nil());
        CREATE FUNCTION get_nil() RETURNS uuid LANGUAGE plpgsql AS 'BEGIN RETURN uuid_nil(); END';
        CREATE FUNCTION get_nil_as_owner() RETURNS uuid LANGUAGE sql SECURITY DEFINER AS 'SELECT get_nil()';
        CREATE USER app PASSWORD 'p'; GRANT ALL ON nil_view, ticket TO app""")
    with connect_as(database_url, "app") as app:
        app.execute(statement, prepare=True)
        connection.execute("REVOKE ALL ON FUNCTION uuid_nil FROM PUBLIC")
        connection.execute(statement, prepare=True)
        app.execute("SELECT get_nil_as_owner(), pg_get_viewdef('nil_view')")
        app.execute("SELECT column_default FROM information_schema.columns WHERE table_name = 'ticket'")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="function uuid_nil"):
            app.execute(statement, prepare=True)
        connection.execute("GRANT EXECUTE ON FUNCTION uuid_nil TO app")
        app.execute(statement, prepare=True)


@pytest.mark.parametrize("definition", [
    "ALTER TABLE ticket ADD CHECK (id <> uuid_nil())",
    "ALTER TABLE ticket ADD is_nil bool GENERATED ALWAYS AS (id = uuid_nil()) STORED",
    "CREATE UNIQUE INDEX ON ticket (id, (id = uuid_nil()))",
    "CREATE INDEX ON ticket (id) WHERE id <> uuid_nil()",
    "CREATE TRIGGER t BEFORE INSERT OR UPDATE ON ticket FOR EACH ROW WHEN (new.id = uuid_nil()) "
    "EXECUTE FUNCTION skip()",
], ids=["check", "generated", "index_key", "index_predicate", "trigger"])
def test_write_needs_execute_on_extension_functions_of_its_table(database_url, connection, definition):
    connection.execute(f"""CREATE EXTENSION "uuid-ossp"; CREATE TABLE ticket (id uuid);
        CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'; {definition};
        CREATE USER app PASSWORD 'p'; GRANT ALL ON ticket TO app""")
    writes = ["INSERT INTO ticket VALUES (gen_random_uuid()) ON CONFLICT DO NOTHING",
              "INSERT INTO ticket SELECT gen_random_uuid() FROM generate_series(1, 1000)",
              "UPDATE ticket SET id = gen_random_uuid()"]
    with connect_as(database_url, "app") as app:
        for write in writes:
            app.execute(write, prepare=True)
        connection.execute("REVOKE ALL ON FUNCTION uuid_nil FROM PUBLIC")
        for write in writes:
            connection.execute(write)
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="function uuid_nil"):
                app.execute(write, prepare=True)
        app.execute("DELETE FROM ticket")
        connection.execute("GRANT EXECUTE ON FUNCTION uuid_nil TO app")
        app.execute(writes[0], prepare=True)


def test_stored_calls_of_extension_functions_need_no_schema_usage(database_url, connection):
    connection.execute("""CREATE SCHEMA extensions; CREATE EXTENSION "uuid-ossp" SCHEMA extensions;
        CREATE TABLE ticket (id uuid DEFAULT extensions.uuid_generate_v4());
        CREATE INDEX ON ticket (id) WHERE id <> extensions.uuid_nil();
        CREATE VIEW new_id AS SELECT extensions.uuid_generate_v4();
        CREATE USER app PASSWORD 'p'; GRANT ALL ON ticket, new_id TO app""")
    with connect_as(database_url, "app") as app:
        app.execute("INSERT INTO ticket DEFAULT VALUES; INSERT INTO ticket TABLE new_id")
        assert app.execute("SELECT count(*) FROM ticket WHERE id IS NOT NULL").fetchone() == (2,)
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="schema extensions"):
            app.execute("SELECT extensions.uuid_generate_v4()")


def test_revoking_on_built_in_objects_is_refused(database_url):
    with psycopg.connect(database_url, autocommit=True) as owner:
        for objects in ("ALL TABLES IN SCHEMA pg_catalog", "ALL FUNCTIONS IN SCHEMA public, pg_catalog",
                        "ALL TABLES IN SCHEMA information_schema"):
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot be revoked"):
                owner.execute(f"REVOKE ALL ON {objects} FROM PUBLIC")
            owner.execute(f"GRANT ALL ON {objects} TO CURRENT_USER")


def test_owner_rights_leave_the_role_setting(database_url, connection):
    connection.execute("""CREATE ROLE anon; CREATE USER app PASSWORD 'p' IN ROLE anon;
        CREATE FUNCTION get_roles() RETURNS text[] LANGUAGE sql SECURITY DEFINER
          AS $$SELECT ARRAY[current_setting('role'), current_user::text]$$;
        CREATE TABLE hall (id int PRIMARY KEY); INSERT INTO hall VALUES (1); GRANT ALL ON hall TO anon;
        CREATE TABLE seat (id int REFERENCES hall ON DELETE SET NULL, last_role text);
        CREATE FUNCTION note_role() RETURNS trigger LANGUAGE plpgsql
          AS $$BEGIN new.last_role := current_setting('role'); RETURN new; END$$;
        CREATE TRIGGER t BEFORE UPDATE ON seat FOR EACH ROW EXECUTE FUNCTION note_role();
        INSERT INTO seat VALUES (1)""")
    owner = connection.info.user
    with connect_as(database_url, "app") as app:
        assert app.execute("SELECT get_roles(), current_user").fetchone() == (["none", owner], "app")
        app.execute("SET ROLE anon; DELETE FROM hall")
        assert app.execute("SELECT get_roles(), current_user").fetchone() == (["anon", owner], "anon")
    assert connection.execute("SELECT last_role FROM seat").fetchone() == ("anon",)


def test_statement_needs_privileges_only_when_it_runs(database_url, connection):
    connection.execute("""CREATE ROLE tenant; CREATE USER app PASSWORD 'p' NOINHERIT IN ROLE tenant;
        CREATE TABLE seat AS SELECT 1 AS id; GRANT SELECT ON seat TO tenant""")
    with connect_as(database_url, "app") as app:
        assert app.pgconn.prepare(b"by_parse", b"TABLE seat").status == psycopg.pq.ExecStatus.COMMAND_OK
        app.execute("PREPARE by_sql AS TABLE seat")
        for name in ["by_parse", "by_sql"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                app.execute(f"EXECUTE {name}")
            app.execute("SET ROLE tenant")
            assert app.execute(f"EXECUTE {name}").fetchall() == [(1,)]
            app.execute("RESET ROLE")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                app.execute(f"EXECUTE {name}")


@pytest.mark.parametrize("mode", ["READ ONLY", "READ WRITE"])
def test_revocation_applies_to_a_block_that_has_listed_the_catalogs(database_url, connection, mode):
    connection.execute("""CREATE ROLE staff; CREATE USER app PASSWORD 'p' IN ROLE staff;
        CREATE TABLE seat AS SELECT 1 AS id; CREATE SEQUENCE number; SELECT nextval('number');
        GRANT SELECT ON seat, number TO staff""")
    query = """SELECT pg_has_role('staff', 'member'), has_table_privilege('seat', 'select'),
        (SELECT last_value IS NOT NULL FROM pg_sequences) FROM pg_database LIMIT 1"""
    with connect_as(database_url, "app") as app:
        app.execute(f"BEGIN {mode}")
        assert app.execute(query).fetchone() == (True, True, True)
        connection.execute("REVOKE staff FROM app")
        assert app.execute(query).fetchone() == (False, False, False)
