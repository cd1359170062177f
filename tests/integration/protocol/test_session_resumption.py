"""Sessions continue on the next compute after a crash."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import (is_stopped, move_database, query_value, read_metric, signal_all,
                                   start_nodes, stop_nodes)
from fault_support import FaultShim, proxy_compute_links
from test_server_waits import pause_storage_nodes
from wire_client import (FLUSH, SYNC, WireClient, make_bind, make_describe, make_execute, make_extended_query,
                         make_message, make_parse, make_query)

from integration.protocol.test_application_gateway import ApplicationGateway, get_connection_error
from support.cluster import Cluster, wait_until

STATE_QUERY = make_query(
    "SELECT pg_backend_pid(), current_user, current_setting('app.tenant'), current_setting('timezone'), "
    "currval('ids'), (TABLE scratch), "
    "(SELECT string_agg(name, ',' ORDER BY name) FROM pg_prepared_statements), "
    "(SELECT backend_start FROM pg_stat_activity WHERE pid = pg_backend_pid())")
INSERT = make_query("INSERT INTO items VALUES (0)")
COMMIT = make_query("COMMIT")


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--compute-hosts", "2", "--gateways", "1") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shim(tmp_path_factory):
    return FaultShim(tmp_path_factory.mktemp("shim"))


@pytest.fixture(params=["cluster", "application"])
def serve_url(request, cluster, tmp_path):
    """serve_url(url) is a context manager with that login's URL on a gateway of each kind."""
    if request.param == "cluster":
        return contextlib.nullcontext
    return ApplicationGateway(cluster, tmp_path / "urls").serve


@pytest.fixture
def url(serve_url, database_url, connection):
    connection.execute("CREATE TABLE items (id int); CREATE SEQUENCE ids")
    with serve_url(database_url) as gateway_url:
        yield gateway_url


@pytest.fixture
def role_url(serve_url, database_url, connection):
    connection.execute("CREATE ROLE clerk; CREATE USER app PASSWORD 'secret'; GRANT clerk TO app")
    with serve_url("postgresql://app:secret@" + database_url.split("@")[1]) as gateway_url:
        yield gateway_url


@pytest.fixture
def connect():
    """connect(url, *query_strings) returns a WireClient that has run them."""
    with contextlib.ExitStack() as stack:
        def open_client(url, *texts):
            client = stack.enter_context(contextlib.closing(WireClient(url)))
            for text in texts:
                assert "E(" not in client.exchange(make_query(text))
            return client

        yield open_client


def crash_compute(cluster, name):
    pid = cluster.signal_compute(name)
    wait_until(lambda: (status := cluster.get_database_status(name))["state"] == "ready"
               and status["pid"] not in (None, pid))


def wait_for_sessions(url, *clients):
    process_ids = ",".join(str(client.process_id) for client in clients)
    wait_until(lambda: query_value(url, f"SELECT count(*) FROM pg_stat_activity WHERE pid IN ({process_ids})")
               == len(clients))


def test_idle_session_keeps_its_state_through_crashes_and_moves(cluster, database, url, connect):
    name, database_url = database
    client = connect(url, "CREATE ROLE clerk; GRANT ALL ON ids TO clerk; SET ROLE clerk",
                     "SET app.tenant = 7; SET timezone = 'Asia/Tokyo'; SELECT nextval('ids')",
                     "CREATE TEMP TABLE scratch AS SELECT 5; PREPARE kept AS SELECT 1",
                     "PREPARE dropped AS SELECT 1", "DEALLOCATE dropped")
    client.exchange(make_parse("add", "SELECT $1::int + 1") + SYNC)
    expected = client.exchange(STATE_QUERY)
    assert f"D({client.process_id}|clerk|7|Asia/Tokyo|1|5|add,kept|" in expected
    for interrupt in crash_compute, move_database, crash_compute, crash_compute:
        client.exchange(make_parse("", "SELECT 3") + make_describe(b"S", "") + FLUSH, "T")
        interrupt(cluster, name)
        wait_for_sessions(database_url, client)
        assert client.exchange(make_bind("", "") + make_execute("") + make_bind("", "add", [b"1"])
                               + make_execute("") + SYNC) == "2 D(3) C(SELECT 1) 2 D(2) C(SELECT 1) Z(I)"
        assert client.exchange(STATE_QUERY) == expected
    with ThreadPoolExecutor(1) as executor:
        sleep = executor.submit(client.exchange, make_query("SELECT pg_sleep(60)"))
        wait_until(lambda: client.connection.cancel() or sleep.done())
        assert "E(57014) Z(I)" in sleep.result()


def test_outdated_nullif_stays_outdated_in_a_move(cluster, database, connect):
    name, url = database
    client = connect(url, "CREATE TABLE show (starts_at timestamptz)",
                     "PREPARE get_start AS SELECT nullif(starts_at, timestamptz 'epoch') FROM show",
                     "ALTER TABLE show ALTER starts_at TYPE timestamp")
    move_database(cluster, name)
    assert "E(0A000)" in client.exchange(make_query("EXECUTE get_start"))


def test_held_cursors_follow_a_move(cluster, database, url, connect):
    name, _ = database
    query = "SELECT n, repeat(md5(n::text), n % 50) AS body, NULL::date FROM generate_series(1, 5000) n"
    declarations = [f"DECLARE forward CURSOR WITH HOLD FOR {query}", "MOVE 4000 forward",
                    f"BEGIN; DECLARE both_ways BINARY SCROLL CURSOR WITH HOLD FOR {query}; COMMIT",
                    "MOVE 3 both_ways", "DECLARE nothing CURSOR WITH HOLD FOR SELECT FROM items",
                    "PREPARE kept AS SELECT 1"]
    request = b"".join(map(make_query, [
        "FETCH 2 forward", "FETCH ABSOLUTE 4999 forward", "FETCH PRIOR forward", "FETCH ALL nothing",
        "SELECT name, statement, is_holdable, is_binary, is_scrollable FROM pg_cursors ORDER BY 1",
        "BEGIN; EXECUTE kept; ROLLBACK"])) + make_execute("forward") + SYNC

    def read_cursors(client):
        client.send(make_query("FETCH BACKWARD ALL both_ways; FETCH ALL both_ways") + request)
        return list(client.read_messages("Z", 8))

    expected = read_cursors(connect(url, *declarations))
    moved, preparer = connect(url, *declarations), connect(url, declarations[0])
    # As asyncpg prepares a statement. Its table lock must not stay.
    preparer.exchange(make_parse("list", "TABLE items") + FLUSH, "1")
    connect(url, "SET lock_timeout = '20s'; TRUNCATE items")
    for _ in range(2):
        move_database(cluster, name)
    assert read_cursors(moved) == expected
    crash_compute(cluster, name)
    assert preparer.receive() == "E(57P02) EOF"


def test_held_cursors_that_fill_the_memory_follow_a_move(cluster, connect):
    url = cluster.create_database("paging", 1, 1)
    declaration = "DECLARE page CURSOR WITH HOLD FOR SELECT lpad(n::text, 32) FROM generate_series(1, 3000) n"
    owner = connect(url, "CREATE TABLE items (id int)")
    holders = [connect(url, declaration) for _ in range(280)]
    move_database(cluster, "paging")
    assert [holder.exchange(make_query("MOVE 1 page")) for holder in holders] == ["C(MOVE 1) Z(I)"] * 280
    assert owner.exchange(INSERT) == "C(INSERT 0 1) Z(I)"


def test_open_transactions_get_40001(cluster, database, url, connect):
    name, database_url = database
    work = "SET app.tenant = 2; INSERT INTO items VALUES (1); SAVEPOINT inner_work"
    committer, continuer, aborter = (connect(url, "SET app.tenant = 1", "BEGIN", work) for _ in range(3))
    beginners = [connect(url, text) for text in ("BEGIN READ ONLY", "/* In the compute. */ BEGIN READ ONLY")]
    implicit, copier = connect(url), connect(url)
    implicit.exchange(make_extended_query("INSERT INTO items VALUES (1)") + FLUSH, "C")
    copier.exchange(make_extended_query("COPY items FROM STDIN") + SYNC, "G")
    for _ in range(2):
        crash_compute(cluster, name)
        wait_for_sessions(database_url, committer, continuer, aborter, implicit, copier, *beginners)
    assert committer.exchange(COMMIT) == "E(40001) Z(I)"
    assert continuer.exchange(INSERT + INSERT + make_query("ROLLBACK TO inner_work") + COMMIT, count=4) == (
        "E(40001) Z(E) E(25P02) Z(E) E(40001) Z(E) E(40001) Z(I)")
    assert aborter.exchange(make_query("ROLLBACK")) == "C(ROLLBACK) Z(I)"
    assert "D(1)" in aborter.exchange(make_query("SHOW app.tenant"))
    assert [client.exchange(INSERT) for client in beginners] == ["E(25006) Z(E)"] * 2
    assert implicit.exchange(SYNC) == "E(40001) Z(I)"
    assert copier.exchange(make_message(b"d", b"1\n") + make_message(b"c") + SYNC) == "E(08007) Z(I)"
    assert query_value(url, "SELECT count(*) FROM items") == 0


def test_unanswered_requests_do_not_run_again(cluster, database, url, connect, connection):
    name, database_url = database
    connection.execute("SELECT pg_advisory_lock(1)")
    wait = make_extended_query("SELECT pg_advisory_xact_lock(1)") + SYNC
    cases = [
        ([], wait + INSERT, "E(08007) Z(I) E(08007) Z(I)"),
        (["BEGIN"], wait + INSERT + make_query("ROLLBACK"), "E(40001) Z(E) E(40001) Z(E) C(ROLLBACK) Z(I)"),
        (["BEGIN", "TABLE items"], wait + COMMIT, "E(08007) Z(E) E(08007) Z(I)"),
        ([], make_extended_query("BEGIN") + wait, "E(40001) Z(E)"),
    ]
    clients = [connect(url, *texts) for texts, _, _ in cases]
    for client, (_, request, _) in zip(clients, cases):
        client.send(request)
    wait_until(lambda: query_value(database_url, "SELECT count(*) FROM pg_locks WHERE NOT granted")
               == len(cases))
    crash_compute(cluster, name)
    for client, (_, _, expected) in zip(clients, cases):
        assert client.receive(count=expected.count("Z")) == expected
    assert query_value(url, "SELECT count(*) FROM items") == 0


ROUTINES = """
    CREATE FUNCTION "Log In"() RETURNS int LANGUAGE plpgsql
      AS $$ BEGIN IF true THEN SET app.tenant = 1; END IF; RETURN 1; END $$;
    CREATE FUNCTION enter() RETURNS int RETURN "Log In"();
    CREATE FUNCTION enter_once() RETURNS int RETURN "Log In"();
    CREATE FUNCTION configure() RETURNS text LANGUAGE sql AS $$ SELECT set_config('a.b', '1', false) $$;
    CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$;
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET a.b = 2; RETURN NULL; END $$;
    CREATE TABLE plain (id int);
    CREATE FUNCTION harmless() RETURNS void LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.tenant = 1;
      PERFORM set_config('a.b', '1', true); INSERT INTO plain VALUES (1); END $$;
    CREATE VIEW configured AS SELECT configure();
    CREATE TABLE stamped (id int DEFAULT enter());
    CREATE TABLE parent AS SELECT 1 AS id; ALTER TABLE parent ADD PRIMARY KEY (id);
    CREATE TABLE child (id int REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1);
    CREATE TRIGGER audit AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION audit();
    CREATE TABLE items (id int); CREATE ROLE clerk"""


@contextlib.contextmanager
def lose_replies_in_crash(cluster, name, proxy, reply_count):
    """The compute answers that many requests of the context, and crashes. No reply reaches the gateway."""
    proxy.dropped_replies = bytearray()
    yield
    wait_until(lambda: proxy.dropped_replies.count(b"Z\0\0\0\5") >= reply_count)
    crash_compute(cluster, name)


def test_session_ends_if_saved_work_without_a_reply_has_changed_it(cluster, database, connect, shim):
    name, url = database
    changing_texts = [
        "SELECT ENTER()", "TABLE configured", "SELECT run('SET a.b = 1')", "DO $$ BEGIN SET a.b = 1; END $$",
        "INSERT INTO stamped DEFAULT VALUES", "DELETE FROM parent", "SELECT set_config('a.b', '1', NOT true)",
        """SELECT "set_config"('a.b', '1', false)""", r'SELECT U&"\0065nter"()', "SET local.tenant = 1",
        "SET transaction.tenant = 1", "SET ROLE clerk", "SELECT enter_once(); DROP FUNCTION enter_once",
        "CREATE TABLE pg_temp.scratch ()", "CREATE TABLE IF NOT EXISTS pg_temp.scratch ()",
        "SELECT 1 INTO pg_temp.scratch", "CREATE VIEW pg_temp.scratch AS SELECT 1",
        "SET LOCAL search_path = pg_temp; CREATE TABLE scratch ()", "SELECT pg_try_advisory_lock_shared(1)",
        "LISTEN jobs", "DECLARE held CURSOR WITH HOLD FOR SELECT 1",
        "DEALLOCATE kept; PREPARE kept AS SELECT 2", "RESET app.earlier", "COMMIT; SET a.b = 1"]
    other_texts = ["SELECT harmless()", "SELECT 'enter()'", "SELECT run('SELECT 1')", "DO $$ BEGIN END $$",
                   "EXECUTE kept", "SET app.earlier = 1", "SELECT enter() WHERE false",
                   "BEGIN; SAVEPOINT s; SET a.b = 1; ROLLBACK TO s; COMMIT"]
    requests = {text: make_query(f"INSERT INTO items VALUES (1); {text}")
                for text in changing_texts + other_texts}
    with proxy_compute_links(cluster, name, shim) as proxy:
        connect(url, ROUTINES)
        clients = {text: connect(url, "SET app.earlier = 1; PREPARE kept AS SELECT 1") for text in requests}
        binder, pipeliner = connect(url), connect(url)
        binder.exchange(make_parse("", "INSERT INTO items VALUES (enter())") + make_bind("", "") + FLUSH, "2")
        with lose_replies_in_crash(cluster, name, proxy, len(requests) + 3):
            for text, client in clients.items():
                client.send(requests[text])
            binder.send(make_execute("") + SYNC)
            pipeliner.send(make_query("SET a.b = 1"))
            wait_until(lambda: b"C\0\0\0\x08SET\0Z" in proxy.dropped_replies)
            pipeliner.send(INSERT)
    assert {text: client.receive() for text, client in clients.items()} == (
        dict.fromkeys(changing_texts, "E(57P02) EOF") | dict.fromkeys(other_texts, "E(08007) Z(I)"))
    assert [binder.receive(), pipeliner.receive()] == ["E(57P02) EOF"] * 2
    assert query_value(url, "SELECT count(*) FROM items") == len(requests) + 2


def test_currval_names_the_row_of_a_saved_request_without_a_reply(cluster, database, connect, shim):
    name, url = database
    texts = ["INSERT INTO {0} DEFAULT VALUES", "SELECT save('{0}', nextval('{0}_id_seq'))",
             "SELECT nextval('{0}_id_seq'); INSERT INTO {0} VALUES (lastval())",
             "SELECT set_config('a.id', nextval('{0}_id_seq')::text, true);"
             "INSERT INTO {0} VALUES (current_setting('a.id')::int)",
             "BEGIN; INSERT INTO {0} VALUES (setval('{0}_id_seq', 2)); COMMIT"]
    tables = [f"item_{index}" for index in range(len(texts))]
    with proxy_compute_links(cluster, name, shim) as proxy:
        connect(url, """CREATE SEQUENCE other START 7; CREATE FUNCTION save(name text, id bigint) RETURNS void
            LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO %I VALUES (%s)', name, id); END $$""")
        clients = [connect(url, f"CREATE TABLE {table} (id serial); SELECT nextval('other')",
                           f"INSERT INTO {table} DEFAULT VALUES") for table in tables]
        with lose_replies_in_crash(cluster, name, proxy, len(texts)):
            for client, text, table in zip(clients, texts, tables):
                client.send(make_query(text.format(table)))
    for client in clients:
        assert "E(08007)" in client.receive()
        client.exchange(make_query("ROLLBACK"))
    crash_compute(cluster, name)
    wait_for_sessions(url, *clients)
    for index, (client, table) in enumerate(zip(clients, tables)):
        query = f"SELECT max(id), currval('{table}_id_seq'), lastval(), currval('other') FROM {table}"
        assert f"D(2|2|2|{7 + index})" in client.exchange(make_query(query))


@pytest.mark.parametrize("uses_command", [False, True])
def test_terminated_session_does_not_resume(cluster, database, connect, shim, uses_command):
    name, url = database
    with proxy_compute_links(cluster, name, shim) as proxy:
        victim, owner = connect(url), connect(url)
        with lose_replies_in_crash(cluster, name, proxy, 0 if uses_command else 1):
            if uses_command:
                cluster.run("db", "terminate", name, victim.process_id)
            else:
                owner.send(make_query(f"SELECT pg_terminate_backend({victim.process_id})"))
            wait_until(lambda: b"57P01" in proxy.dropped_replies)
    assert victim.exchange(make_query("ROLLBACK")) == "E(57P01) EOF"


def test_termination_without_a_quorum_survives_a_crash(cluster, database, connect):
    name, url = database
    owner = connect(url, "CREATE TABLE items (id int)")
    victim = connect(url, "BEGIN; INSERT INTO items VALUES (1)")
    node_names = cluster.get_database_status(name)["storage_nodes"][:3]
    stop_nodes(cluster, *node_names)
    try:
        victim.send(COMMIT)
        # The victim's FATAL error stays behind that reply. After a second, storage is known to be stalled.
        query = f"SELECT pg_sleep(1.5) FROM pg_stat_activity WHERE pid = {victim.process_id} AND wait_event"
        wait_until(lambda: "C(SELECT 1)" in owner.exchange(make_query(f"{query} = 'SyncRep'")))
        assert "D(t)" in owner.exchange(make_query(f"SELECT pg_terminate_backend({victim.process_id})"))
        cluster.signal_compute(name)
    finally:
        start_nodes(cluster, *node_names)
    assert victim.receive() == "E(57P01) EOF"


def test_temporary_tables_end_with_their_sessions_in_a_crash(cluster, database, url, connect):
    name, database_url = database
    resumed = connect(url, "CREATE TEMP TABLE cart AS SELECT 7")
    listener = connect(url, "CREATE TEMP TABLE cart (); LISTEN orders")
    leaving = connect(url, "CREATE TEMP TABLE cart ()")
    # No compute can start without storage, so that client leaves before its session has resumed.
    with pause_storage_nodes(cluster, 6):
        cluster.signal_compute(name)
        assert listener.receive() == "E(57P02) EOF"
        leaving.close()
    assert "D(7)" in resumed.exchange(make_query("TABLE cart"))
    # Unclaimed tables are dropped after 30 s.
    count_query = "SELECT count(*) FROM pg_class WHERE relname = 'cart'"
    wait_until(lambda: query_value(database_url, count_query) == 1, 20)
    assert "D(7)" in resumed.exchange(make_query("TABLE cart"))


def test_answered_change_does_not_end_its_session(cluster, database, connect, shim):
    name, url = database
    with proxy_compute_links(cluster, name, shim) as proxy:
        client = connect(url, "CREATE TABLE items (id int)",
                         "SET app.tenant = 1; INSERT INTO items VALUES (1)")
        committer = connect(url, "BEGIN", "SET LOCAL app.tenant = 7", "INSERT INTO items VALUES (1)")
        with lose_replies_in_crash(cluster, name, proxy, 2):
            client.send(INSERT)
            committer.send(COMMIT)
    assert [client.receive(), committer.receive()] == ["E(08007) Z(I)", "C(COMMIT) Z(I)"]
    assert "D(1)" in client.exchange(make_query("SHOW app.tenant"))
    assert "D()" in committer.exchange(make_query("SELECT current_setting('app.tenant')"))


def test_write_behind_an_answered_commit_does_not_get_40001(cluster, database, connect, shim):
    name, url = database
    with proxy_compute_links(cluster, name, shim) as proxy:
        connect(url, "CREATE TABLE items (id int)")
        client = connect(url)

        def drop_later_replies(data):
            if b"COMMIT" in received:
                proxy.dropped_replies = dropped
            received.extend(data)

        received, dropped = bytearray(), bytearray()
        proxy.on_reply = drop_later_replies
        slow_insert = make_query("INSERT INTO items SELECT 2 FROM pg_sleep(2)")
        pipeline = make_query("BEGIN") + INSERT + COMMIT + slow_insert
        assert client.exchange(pipeline, count=3).endswith("C(COMMIT) Z(I)")
        wait_until(lambda: b"INSERT 0 1" in dropped)
        crash_compute(cluster, name)
    assert client.receive() == "E(08007) Z(I)"
    assert query_value(url, "SELECT count(*) FROM items") == 2


def test_request_that_has_committed_does_not_get_40001_at_its_sync(cluster, database, connect):
    name, url = database
    client = connect(url, "CREATE TABLE items (id int)", """CREATE PROCEDURE save() LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO items VALUES (1); COMMIT; INSERT INTO items VALUES (2); END $$""")
    client.exchange(make_extended_query("CALL save()") + FLUSH, "C")
    crash_compute(cluster, name)
    wait_for_sessions(url, client)
    assert client.exchange(SYNC) == "E(08007) Z(I)"


def test_skipped_begin_leaves_a_failed_block_through_crashes(cluster, database, url, connect):
    name, database_url = database
    begin, insert = (make_extended_query(text) for text in ("BEGIN", "INSERT INTO items VALUES (1)"))
    sleep = make_extended_query("SELECT pg_sleep(60)")
    committer = connect(url, "BEGIN; INSERT INTO items VALUES (1)")
    timed_out, late, mistaken = (connect(url, "SET statement_timeout = 500") for _ in range(3))
    assert timed_out.exchange(sleep + begin + FLUSH, "E").endswith("E(57014)")
    assert late.exchange(sleep + FLUSH, "E").endswith("E(57014)")
    late.send(begin)
    assert mistaken.exchange(make_extended_query("SELEC") + begin + FLUSH, "E").startswith("E(42601")
    for _ in range(2):
        crash_compute(cluster, name)
        wait_for_sessions(database_url, committer, timed_out, late, mistaken)
    assert committer.exchange(make_extended_query("COMMIT") + begin + insert + SYNC).endswith("E(40001) Z(E)")
    assert [client.exchange(SYNC) for client in (timed_out, late, mistaken)] == ["Z(E)", "Z(E)", "Z(I)"]
    for client in committer, timed_out, late:
        assert client.exchange(INSERT) == "E(25P02) Z(E)"
    assert query_value(url, "SELECT count(*) FROM items") == 0


def test_only_the_name_of_a_lost_begin_opens_a_failed_block(cluster, database, connect):
    name, url = database
    client = connect(url)
    pid = cluster.signal_compute(name, signal.SIGSTOP)
    wait_until(lambda: is_stopped(pid))
    client.send(make_parse("begin", "BEGIN") + SYNC + make_query("SELECT 1"))
    time.sleep(0.3)
    signal_all([pid])
    assert client.receive(count=2) == "E(08007) Z(I) E(08007) Z(I)"

    def execute(statement_name):
        return client.exchange(make_bind("", statement_name) + make_execute("") + SYNC)

    for interrupt in move_database, crash_compute:
        interrupt(cluster, name)
        wait_for_sessions(url, client)
        assert {execute(f"missing_{index}") for index in range(500)} == {"E(26000) Z(I)"}
        assert execute("begin") == "E(26000) Z(E)"
        client.exchange(make_query("ROLLBACK"))


def test_failed_parse_can_be_bound_after_a_crash_and_a_move(cluster, database, url, connect):
    name, database_url = database
    client = connect(url)
    pid = cluster.signal_compute(name, signal.SIGSTOP)
    wait_until(lambda: is_stopped(pid))
    statement_names = "first", "second", "third"
    client.send(b"".join(make_parse(each, "SELECT $1 + 1") for each in (*statement_names, "reused"))
                + make_extended_query("SELECT 1") + SYNC)
    time.sleep(0.3)
    signal_all([pid])
    # On a busy machine, the gateway may see the crash before the request.
    is_lost = client.receive() == "E(08007) Z(I)"
    for statement_name, interrupt in zip(statement_names, (move_database, crash_compute, move_database)):
        request = make_bind("", statement_name, [b"1"]) + make_execute("") + SYNC
        assert client.exchange(request) == "2 D(2) C(SELECT 1) Z(I)"
        interrupt(cluster, name)
        wait_for_sessions(database_url, client)
    expected = "1 Z(I)" if is_lost else "E(42P05) Z(I)"
    assert client.exchange(make_parse("reused", "SELECT 5") + SYNC) == expected


def test_lock_waiter_whose_bind_was_answered_gets_40001(cluster, database, connect, connection):
    name, url = database
    connection.execute("SELECT pg_advisory_lock(1)")
    client = connect(url, "BEGIN")
    pipeline = b"".join(make_extended_query(f"SELECT pg_advisory_xact_lock({key})") + SYNC for key in (2, 1))
    client.send(pipeline[:-len(make_execute("") + SYNC)] + FLUSH)
    client.receive("2", count=2)
    client.send(make_execute("") + SYNC)
    wait_until(lambda: query_value(url, "SELECT count(*) FROM pg_locks WHERE NOT granted") == 1)
    crash_compute(cluster, name)
    assert client.receive() == "E(40001) Z(E)"


def test_unanswered_reset_takes_effect(cluster, database, connect):
    name, url = database
    texts = ["DISCARD ALL", "RESET ALL", "SET app.tenant TO DEFAULT", "ROLLBACK; RESET app.tenant",
             "SET app.tenant = ''", "SELECT pg_catalog.set_config('app.tenant', '', false) AS tenant",
             "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"]
    clients = [connect(url, "SET app.tenant = 1; CREATE TEMP TABLE scratch ()") for _ in texts]
    preparer, truncated = connect(url), connect(url)
    pid = cluster.signal_compute(name, signal.SIGSTOP)
    wait_until(lambda: is_stopped(pid))
    preparer.send(make_parse("later", "SET app.tenant = 2") + SYNC)
    truncated.send(make_parse("", "SELECT set_config('app.tenant', $1, false)")
                   + make_bind("", "", [b"x" * 200]) + make_execute("") + SYNC)
    for client, text in zip(clients, texts):
        client.send(make_query(text))
    time.sleep(0.3)
    signal_all([pid])
    for client in clients:
        assert "E(" not in client.receive()
        assert "D(1)" not in client.exchange(make_query("SHOW app.tenant"))
    assert preparer.receive().endswith("Z(I)")
    assert truncated.receive().endswith(("E(57P02) EOF", "C(SELECT 1) Z(I)"))


def test_commit_after_a_saved_query_string_does_not_get_40001(cluster, database, connect, shim):
    name, url = database
    with proxy_compute_links(cluster, name, shim) as proxy:
        client = connect(url, "CREATE TABLE items (id int)")
        with lose_replies_in_crash(cluster, name, proxy, 1):
            client.send(make_query("BEGIN; INSERT INTO items VALUES (1); COMMIT"))
    assert client.receive() == "C(BEGIN) E(08007) Z(E)"
    assert client.exchange(COMMIT) == "E(08007) Z(I)"


def test_only_a_session_that_abandons_its_lost_block_ends(cluster, database, connect):
    """TypeORM keeps its savepoint depth after a failed ROLLBACK TO, and its pool gets the open block."""
    name, url = database
    next_requests = [make_extended_query("SELECT set_config('app.tenant', '7', false)") + SYNC, *map(
        make_query, ("SELECT 1", "SET ROLE NONE", "SET LOCAL app.tenant = 7", "DISCARD ALL", "BEGIN"))]
    clients = careful, pipelining, *pooled = [connect(url, "BEGIN; SAVEPOINT nested")
                                              for _ in range(2 + len(next_requests))]
    crash_compute(cluster, name)
    wait_for_sessions(url, *clients)
    rollback_to, select = make_query("ROLLBACK TO nested"), make_query("SELECT 1")
    for client in clients:
        assert client.exchange(rollback_to + select, count=2) == "E(40001) Z(E) E(25P02) Z(E)"
    for client, request in zip(pooled, next_requests):
        assert client.exchange(rollback_to + request, count=2) == "E(40001) Z(E) E(57P02) EOF"
    assert careful.exchange(rollback_to * 4 + make_query("RELEASE nested"), count=5).count("Z(E)") == 5
    assert careful.exchange(make_query("ROLLBACK") + select, count=2).endswith("C(SELECT 1) Z(I)")
    # For this client, the second ROLLBACK TO belongs to another transaction.
    second_block = make_query("SELECT 1; COMMIT; BEGIN; SAVEPOINT nested") + rollback_to + select
    assert pipelining.exchange(second_block, count=3) == "E(25P02) Z(E) E(40001) Z(E) E(25P02) Z(E)"


def test_reverted_settings_are_reported(cluster, database, connect):
    name, url = database
    local = connect(url, "BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'")
    flushed = connect(url)
    change = make_extended_query("SET TimeZone = 'Asia/Tokyo'") + make_extended_query("COMMIT")
    flushed.exchange(change + FLUSH, "C", count=2)
    crash_compute(cluster, name)
    wait_for_sessions(url, local, flushed)
    assert local.exchange(make_query("ROLLBACK")) == "S(TimeZone=UTC) C(ROLLBACK) Z(I)"
    assert flushed.exchange(SYNC) == "S(TimeZone=Asia/Tokyo) Z(I)"


@pytest.mark.parametrize("statement, expected", [("SET LOCAL app.tenant = 1", "C(COMMIT) Z(I)"),
                                                 ("NOTIFY jobs", "C(COMMIT) Z(I)"),
                                                 ("SET app.tenant = 1", "E(57P02) EOF"),
                                                 ("LISTEN jobs", "E(57P02) EOF")])
def test_unanswered_commit_gets_its_outcome(cluster, database, connect, shim, statement, expected):
    name, url = database
    with proxy_compute_links(cluster, name, shim) as proxy:
        saved = connect(url, "CREATE TABLE items (id int)", "BEGIN; INSERT INTO items VALUES (1)", statement)
        lost = connect(url, "BEGIN; INSERT INTO items VALUES (2)")

        def lose_commit_reply(data):
            if b"COMMIT" not in data:
                return
            pid = cluster.signal_compute(name, signal.SIGSTOP)
            wait_until(lambda: is_stopped(pid))
            lost.send(COMMIT)
            signal_all([pid])
            raise ConnectionResetError

        proxy.on_reply = lose_commit_reply
        assert saved.exchange(COMMIT) == expected
        assert lost.receive() == "E(40001) Z(I)"
    assert query_value(url, "SELECT sum(id) FROM items") == 1


def test_sessions_that_would_lose_state_end(cluster, database, url, connect):
    name, database_url = database
    large_statement = f"PREPARE large AS SELECT '{'x' * (1 << 20)}'"
    steps = [("SELECT pg_advisory_lock_shared(1)", "SELECT pg_advisory_unlock_all()"),
             ("LISTEN jobs", "UNLISTEN jobs"), ("DECLARE held CURSOR WITH HOLD FOR SELECT 1", "CLOSE held"),
             (large_statement, "DEALLOCATE ALL")]
    ending = [connect(url, acquire, "SELECT 1") for acquire, _ in steps]
    continuing = [connect(url, *texts) for texts in steps]
    crash_compute(cluster, name)
    assert [client.receive() for client in ending] == ["E(57P02) EOF"] * len(steps)
    wait_for_sessions(database_url, *continuing)
    assert [client.exchange(INSERT) for client in continuing] == ["C(INSERT 0 1) Z(I)"] * len(steps)


@pytest.mark.parametrize("change", [
    "ALTER ROLE app NOLOGIN", "REVOKE clerk FROM app", "DROP ROLE app", "DROP ROLE clerk",
    "DROP ROLE app; CREATE USER app PASSWORD 'secret' IN ROLE clerk",
    "REVOKE CONNECT ON DATABASE {name} FROM PUBLIC"])
def test_roles_are_checked_again(cluster, database, connection, role_url, connect, change):
    name, database_url = database
    client = connect(role_url, "SET ROLE clerk")
    crash_compute(cluster, name)
    wait_for_sessions(database_url, client)
    connection.execute(change.format(name=name))
    crash_compute(cluster, name)
    client.socket.settimeout(45)  # Any session ends after 60 s without a compute.
    assert client.receive() == "E(57P02) EOF"


def test_row_security_uses_the_resumed_role_and_settings(cluster, database, connection, role_url, connect):
    name, database_url = database
    connection.execute("""
        CREATE TABLE orders AS SELECT n::text AS tenant FROM generate_series(1, 3) n;
        GRANT ALL ON orders TO clerk; ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_tenant ON orders
          USING (current_user = 'clerk' AND tenant = current_setting('app.tenant', true))""")
    cases = [
        (["SET ROLE clerk; SET app.tenant = 1"], "D(1) C(SELECT 1)"),
        (["SET ROLE clerk; SELECT set_config('app.tenant', '2', false)"], "D(2) C(SELECT 1)"),
        (["SET ROLE clerk; SET app.tenant = 1", "BEGIN; SET app.tenant = 3"], "D(1) C(SELECT 1)"),
        (["SET ROLE clerk", "BEGIN; SET LOCAL app.tenant = 3", "COMMIT"], "C(SELECT 0)"),
        (["SET app.tenant = 3", "BEGIN; SET ROLE clerk"], "C(SELECT 0)"),
        (["SET ROLE clerk; SET app.tenant = 3", "RESET app.tenant"], "C(SELECT 0)"),
    ]
    clients = [connect(role_url, "PREPARE list_orders AS TABLE orders", *texts, "EXECUTE list_orders")
               for texts, _ in cases]
    crash_compute(cluster, name)
    wait_for_sessions(database_url, *clients)
    for client, (_, expected) in zip(clients, cases):
        client.exchange(make_query("ROLLBACK"))
        for text in "EXECUTE list_orders", "TABLE orders":
            assert client.exchange(make_query(text)).split(" ", 1)[1] == f"{expected} Z(I)"
        assert client.exchange(make_query("INSERT INTO orders VALUES ('3')")) == "E(42501) Z(I)"


def test_application_gateway_needs_a_valid_password(cluster, database, connection, connect, tmp_path):
    name, database_url = database
    connection.execute("CREATE USER app PASSWORD 'leaked'")
    role_url = "postgresql://app:leaked@" + database_url.split("@")[1]
    with ApplicationGateway(cluster, tmp_path / "urls").serve(role_url) as url:
        client = connect(url)
        connection.execute("ALTER ROLE app PASSWORD 'fresh'")
        crash_compute(cluster, name)
        assert client.receive() == "E(57P02) EOF"


@pytest.mark.parametrize("is_renamed_before_crash", [True, False])
def test_session_is_not_resumed_under_a_former_database_name(cluster, connect, is_renamed_before_crash):
    old_name, new_name = (f"{prefix}_{is_renamed_before_crash:d}" for prefix in ("old", "new"))
    client = connect(cluster.create_database(old_name), "CREATE TABLE items (id int)")
    if is_renamed_before_crash:
        cluster.run("db", "rename", old_name, new_name)
    assert client.exchange(INSERT) == "C(INSERT 0 1) Z(I)"
    cluster.signal_node("gateway-1", signal.SIGSTOP)  # The next compute does not know of the session.
    try:
        crash_compute(cluster, new_name if is_renamed_before_crash else old_name)
        if not is_renamed_before_crash:
            cluster.run("db", "rename", old_name, new_name)
        cluster.run("db", "create", old_name)
    finally:
        cluster.signal_node("gateway-1", signal.SIGCONT)
    assert client.exchange(make_query("ROLLBACK")) == "E(57P02) EOF"


def test_session_is_resumed_under_the_current_database_name(cluster, connect):
    url = cluster.create_database("before")
    cluster.run("db", "rename", "before", "after")
    client = connect(url.replace("/before", "/after"), "CREATE TABLE items (id int)")
    crash_compute(cluster, "after")
    wait_for_sessions(url.replace("/before", "/after"), client)
    assert client.exchange(INSERT) == "C(INSERT 0 1) Z(I)"


def test_sessions_share_their_copies_and_survive_repeated_crashes(cluster, database):
    name, url = database
    gateway = cluster.get_node("gateway-1")
    text = f"SELECT %s::int /* {'x' * 20_000} */"
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(psycopg.connect(url, autocommit=True, sslmode="disable"))
                       for _ in range(100)]
        for connection in connections:
            connection.execute(text, [1], prepare=True)
        assert 20_000 < read_metric(gateway, "tusker_gateway_session_state_bytes") < 60_000
        resumed_count = read_metric(gateway, "tusker_gateway_resumed_sessions_total")
        for _ in range(3):
            crash_compute(cluster, name)
        assert all(connection.execute(text, [2], prepare=True).fetchone() == (2,)
                   for connection in connections)
        assert read_metric(gateway, "tusker_gateway_resumed_sessions_total") >= resumed_count + 100
    wait_until(lambda: read_metric(gateway, "tusker_gateway_session_state_bytes") == 0)


def test_application_gateway_resumes_after_its_login_has_timed_out(tmp_path):
    with Cluster("--gateways", "1") as cluster:
        database_url = cluster.create_database("shop")
        with (ApplicationGateway(cluster, tmp_path / "urls").serve(database_url) as url,
              psycopg.connect(url, autocommit=True) as session):
            session.execute("SET app.tenant = '7'")
            signal_all([cluster.get_node("agent-1")["pid"], cluster.get_database_status("shop")["pid"]])
            time.sleep(4)  # The gateway abandons a login that still waits in the cluster.
            cluster.run("node", "start", "agent-1")
            wait_until(lambda: query_value(database_url, "SELECT count(*) FROM pg_stat_activity "
                                           f"WHERE pid = {session.info.backend_pid}"))
            assert session.execute("SHOW app.tenant").fetchone() == ("7",)


def test_moved_session_resumes_from_its_copy_if_the_compute_has_dropped_it(start_cluster, connect, tmp_path):
    """The crash stands for the 60 s after which a compute ends the sessions of a late gateway."""
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    database_url = cluster.create_database("shop")
    gateway = ApplicationGateway(cluster, tmp_path / "urls")
    with gateway.serve(database_url) as url:
        plain, holder = connect(url, "SET app.tenant = 7"), connect(url, "SELECT pg_advisory_lock(1)")
        victim = connect(url)
        cluster.run("node", "stop", "gateway-1")
        move_database(cluster, "shop")
        gateway.process.send_signal(signal.SIGSTOP)
        cluster.run("node", "start", "gateway-1")
        wait_until(lambda: not get_connection_error(database_url))
        assert query_value(database_url, f"SELECT pg_terminate_backend({victim.process_id})")
        query_value(database_url, "SELECT pg_current_xact_id()")
        crash_compute(cluster, "shop")
        gateway.process.send_signal(signal.SIGCONT)
        assert "D(7)" in plain.exchange(make_query("SHOW app.tenant"))
        assert holder.receive() == "E(57P02) EOF"
        assert victim.exchange(make_query("ROLLBACK")) == "E(57P01) EOF"
