"""Logging in as roles other than the owner, and dumping routines, triggers and privileges."""

import itertools
import re
import socket
import struct
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
import psycopg.conninfo
import pytest

from support.clients import run_client, run_psql
from support.cluster import wait_until

SCHEMA = """
CREATE SCHEMA audit;
CREATE TABLE item (id serial PRIMARY KEY, price int, changed_at timestamptz);
CREATE TABLE audit.log (operation text);
CREATE FUNCTION add_tax(price int, rate numeric DEFAULT 0.2) RETURNS numeric
  LANGUAGE sql IMMUTABLE STRICT AS 'SELECT price * (1 + rate)';
CREATE FUNCTION list_items(VARIADIC ids int[]) RETURNS SETOF item
  LANGUAGE sql STABLE AS 'SELECT * FROM public.item WHERE id = ANY (ids)';
CREATE FUNCTION summarize() RETURNS TABLE (item_count bigint, total bigint) LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = public, pg_temp AS $$ BEGIN RETURN QUERY SELECT count(*), sum(price) FROM item; END $$;
CREATE PROCEDURE add_item(price int, INOUT id int) LANGUAGE sql
  AS 'INSERT INTO public.item (price) VALUES (price) RETURNING id';
CREATE FUNCTION audit.log_change() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO audit.log VALUES (TG_OP); RETURN NEW; END $$;
CREATE TRIGGER log_price BEFORE UPDATE OF price ON item FOR EACH ROW WHEN (OLD.price <> NEW.price)
  EXECUTE FUNCTION audit.log_change('a', 1);
CREATE TRIGGER log_statement AFTER INSERT OR DELETE OR TRUNCATE ON item EXECUTE FUNCTION audit.log_change();
ALTER TABLE item DISABLE TRIGGER log_price;
CREATE INDEX ON item (add_tax(price, 0.1));
CREATE VIEW gross AS SELECT add_tax(price) FROM item;
COMMENT ON FUNCTION add_tax IS 'Gross price';
COMMENT ON TRIGGER log_price ON item IS 'Off';
GRANT USAGE ON SCHEMA audit TO dumped;
GRANT SELECT, INSERT ON item TO dumped;
GRANT USAGE ON item_id_seq TO dumped;
REVOKE ALL ON FUNCTION summarize FROM PUBLIC;
GRANT EXECUTE ON FUNCTION summarize TO dumped;
ALTER DEFAULT PRIVILEGES IN SCHEMA audit GRANT SELECT ON TABLES TO dumped;
CALL add_item(10, NULL);
"""


def connect_as(url, user, password):
    return psycopg.connect(url, user=user, password=password, autocommit=True)


def get_owner_name(url):
    return psycopg.conninfo.conninfo_to_dict(url)["user"]


def test_role_logs_in_with_its_settings_and_privileges(database_url, connection):
    connection.execute("""CREATE TABLE t (id int CHECK (id > 0), secret text);
        INSERT INTO t VALUES (1, 'hidden');
        CREATE USER app PASSWORD 'one'; ALTER ROLE app SET statement_timeout = '7s'; GRANT ALL ON t TO app""")
    with connect_as(database_url, "app", "one") as app:
        query = "SELECT session_user, current_setting('statement_timeout'), id FROM t"
        assert app.execute(query, prepare=True).fetchone() == ("app", "7s", 1)
        connection.execute("REVOKE SELECT ON t FROM app")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            app.execute(query, prepare=True)
        for statement in (
            f'SET ROLE "{get_owner_name(database_url)}"',
            f"SELECT pg_terminate_backend({connection.info.backend_pid})",
            "GRANT SELECT ON t TO app",
            "COPY t TO STDOUT",
            "COPY (TABLE t) TO STDOUT",
        ):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                app.execute(statement)
        with pytest.raises(psycopg.errors.CheckViolation) as raised:
            app.execute("UPDATE t SET id = 0")
        assert "hidden" not in str(raised.value)
        queries = app.execute("SELECT query FROM pg_stat_activity WHERE usename <> 'app'").fetchall()
        assert queries == [("<insufficient privilege>",)]
        secret = app.pgconn.encrypt_password(b"two", b"app", b"scram-sha-256").decode()
        app.execute(f"ALTER ROLE app PASSWORD '{secret}'")
    connect_as(database_url, "app", "two").close()


def test_refused_logins(database_name, database_url, connection):
    connection.execute(f"""CREATE USER app PASSWORD 'p'; CREATE ROLE no_login PASSWORD 'p';
        CREATE USER no_password; CREATE USER expired PASSWORD 'p' VALID UNTIL '2001-01-01';
        REVOKE CONNECT ON DATABASE "{database_name}" FROM PUBLIC""")
    owner_password = psycopg.conninfo.conninfo_to_dict(database_url)["password"]
    for user, password, expected_message in [
        ("app", "wrong", "password authentication failed"),
        ("app", owner_password, "password authentication failed"),
        ("unknown", owner_password, "password authentication failed"),
        ("no_password", "p", "password authentication failed"),
        ("expired", "p", "password authentication failed"),
        ("no_login", "p", "not permitted to log in"),
        ("app", "p", "lacks CONNECT"),
    ]:
        with pytest.raises(psycopg.OperationalError, match=expected_message):
            connect_as(database_url, user, password)


def test_member_of_the_owner_changes_the_schema(database_url, connection):
    connection.execute(f"""CREATE USER migrator PASSWORD 'p' IN ROLE "{get_owner_name(database_url)}" """)
    with connect_as(database_url, "migrator", "p") as migrator:
        migrator.execute("CREATE TABLE t AS SELECT 1")
    assert connection.execute("TABLE t").fetchall() == [(1,)]


@pytest.fixture(scope="module")
def urls(module_database_url, postgresql):
    """Of Tusker, restored from PostgreSQL's dump, and of PostgreSQL."""
    reference_url = postgresql.create_database()
    run_psql(reference_url, "CREATE ROLE dumped;" + SCHEMA)
    run_psql(module_database_url, "CREATE ROLE dumped;" + dump_database(reference_url))
    return module_database_url, reference_url


def dump_database(url):
    text = run_client("pg_dump", "--no-owner", url)
    return re.sub(r"^\\(un)?restrict .*\n| FOR ROLE \S+", "", text, flags=re.MULTILINE)


def test_dump_round_trip(urls, postgresql):
    restored_url = postgresql.create_database()
    with psycopg.connect(urls[0], autocommit=True) as connection:
        connection.execute("CREATE TEMP TABLE not_dumped (id serial)")
        run_psql(restored_url, dump_database(urls[0]))
    assert dump_database(restored_url) == dump_database(urls[1])


@pytest.mark.parametrize(
    "command",
    [r"\df", r"\dft audit.*", r"\df+ add_tax", r"\sf add_tax", r"\sf summarize", r"\sf add_item", r"\d item",
     r"\dp", r"\ddp", r"\dn+ audit", r"\du dumped"],
)
def test_description_matches_postgresql(urls, command):
    actual, expected = (
        run_psql(url, command, "--no-align").replace(get_owner_name(url), "OWNER") for url in urls
    )
    assert actual == expected


def test_unauthenticated_logins_cause_a_bounded_number_of_lookups(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "gateway:--max-connections=44")
    url, other_url = map(cluster.create_database, ("flooded", "other"))
    for each_url in (url, other_url):
        with psycopg.connect(each_url) as connection:
            connection.execute("CREATE USER app PASSWORD 'one'")
    owner = psycopg.connect(url, autocommit=True)
    secret = owner.pgconn.encrypt_password(b"filler", b"app", b"scram-sha-256").decode()
    owner.execute("".join(f"CREATE USER r{index:060} PASSWORD '{secret}';" for index in range(990)))

    def send_startup_packets():
        for batch in itertools.takewhile(lambda _: not is_stopping.is_set(), range(2000)):
            clients = [socket.create_connection(("127.0.0.1", cluster.port), timeout=30) for _ in range(100)]
            for index, client in enumerate(clients):
                parameters = f"user\0unknown_{batch}_{index}\0database\0flooded\0\0".encode()
                client.sendall(struct.pack("!ii", 8 + len(parameters), 3 << 16) + parameters)
            for client in clients:
                with client:
                    replies.append(client.recv(1000))

    replies, is_stopping, start_time = [], threading.Event(), time.monotonic()
    with owner, ThreadPoolExecutor() as executor:
        flood = executor.submit(send_startup_packets)
        try:
            wait_until(lambda: len(replies) >= 2000 or flood.done(), 120)
            for index in range(5):
                owner.execute(f"ALTER ROLE app PASSWORD 'new {index}'")
                connect_as(url, "app", f"new {index}").close()
                with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                    connect_as(url, "app", f"new {index - 1}")
            connect_as(url, f"r{989:060}", "filler").close()
            connect_as(other_url, "app", "one").close()
        finally:
            is_stopping.set()
        flood.result()
    assert all(b"SCRAM-SHA-256" in reply for reply in replies)
    address = cluster.get_nodes("gateway")[0]["metrics_address"]
    metrics = urllib.request.urlopen(f"http://{address}/metrics").read().decode()
    lookup_count = float(re.search(r"^tusker_gateway_role_lookups_total\S* (\S+)", metrics, re.MULTILINE)[1])
    successful_count = 7
    assert 300 <= lookup_count <= 301 + successful_count + 200 * (time.monotonic() - start_time)
