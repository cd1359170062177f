"""What a client is told, and the state of its session, after a lost quorum has discarded its replies."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from control_plane_support import query_value
from test_notifications import pause_quorum
from test_server_waits import pause_storage_nodes
from wire_client import (FLUSH, SYNC, WireClient, make_bind, make_execute, make_extended_query, make_parse,
                         make_query)

from support.cluster import Cluster, wait_until

INSERT = "INSERT INTO item VALUES (1)"
COMMIT = make_query("COMMIT")
SELECT = make_query("SELECT count(*) FROM item")


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--gateways", "1", "--node-flag", "controller:--commit-timeout-ms=2000") as cluster:
        yield cluster


@pytest.fixture
def connect(database_url, connection):
    """connect(*query_strings) returns a WireClient that has run them."""
    connection.execute("CREATE TABLE item (id int)")
    with contextlib.ExitStack() as stack:
        def open_client(*texts):
            client = stack.enter_context(contextlib.closing(WireClient(database_url)))
            for text in texts:
                assert "E(" not in client.exchange(make_query(text))
            return client

        yield open_client
    wait_for_quorum(database_url)


def wait_for_quorum(url):
    with contextlib.closing(WireClient(url)) as client:
        wait_until(lambda: "C(SELECT 1)" in client.exchange(make_query("SELECT pg_current_xact_id()")))


@contextlib.contextmanager
def lose_read_lease(cluster, client):
    with pause_storage_nodes(cluster, 6):
        wait_until(lambda: client.exchange(SELECT).startswith("E(58000)"))
        yield


def test_sync_of_an_answered_request_does_not_fail(cluster, connect):
    saved, unknown, reader = connect("BEGIN", INSERT), connect("BEGIN", INSERT), connect()
    commit = make_extended_query("COMMIT") + FLUSH
    assert saved.exchange(commit, "C") == "1 2 C(COMMIT)"
    with pause_quorum(cluster):
        assert unknown.exchange(commit, "E") == "E(08007)"
        with lose_read_lease(cluster, reader):
            for client in saved, unknown:
                client.send(SYNC + SELECT)
            assert [client.receive(count=2) for client in (saved, unknown)] == ["Z(I) E(58000) Z(I)"] * 2


def test_commit_of_a_block_whose_cleanup_was_discarded_is_an_error(cluster, database_url, connect):
    client = connect("BEGIN", INSERT, "SAVEPOINT nested")
    with lose_read_lease(cluster, connect()):
        assert client.exchange(SELECT) == "E(58000) Z(E)"
    wait_for_quorum(database_url)
    assert client.exchange(make_query("ROLLBACK TO nested")).startswith("E(")
    assert client.exchange(COMMIT) == "E(58000) Z(I)"
    assert query_value(database_url, "SELECT count(*) FROM item") == 0


def test_commit_after_a_refused_rollback_to_is_an_error(cluster, connect):
    rollbacks = [make_query("ROLLBACK TO nested"), make_extended_query("ROLLBACK TO nested") + SYNC]
    clients = [connect("BEGIN", INSERT, "SAVEPOINT nested", INSERT) for _ in rollbacks]
    writer = connect("BEGIN", INSERT)
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        for client, rollback in zip(clients, rollbacks):
            assert client.exchange(rollback).endswith("E(58000) Z(E)")
            assert client.exchange(COMMIT) == "E(58000) Z(I)"


def test_work_whose_chained_commit_got_58000_cannot_be_saved(cluster, database_url, connect):
    client = connect("BEGIN", "INSERT INTO item VALUES (7)", "SAVEPOINT nested", INSERT)
    writer = connect("BEGIN", INSERT)
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        assert client.exchange(make_query("ROLLBACK TO nested")) == "E(58000) Z(E)"
    wait_for_quorum(database_url)
    assert client.exchange(make_query("COMMIT AND CHAIN")) == "E(58000) Z(E)"
    client.exchange(make_query("ROLLBACK TO nested") + COMMIT, count=2)
    assert query_value(database_url, "SELECT count(*) FROM item WHERE id = 7") == 0


def test_commit_that_changes_the_session_waits_for_its_outcome(cluster, database_url, connect):
    checks = {"SET app.tenant = 2": ("SHOW app.tenant", "D(2)"),
              "SELECT pg_advisory_lock(1)": ("SELECT pg_advisory_unlock(1)", "D(t)"),
              "LISTEN jobs": ("SELECT pg_listening_channels()", "D(jobs)")}
    changers, victim = [connect("BEGIN", INSERT) for _ in checks], connect("BEGIN", INSERT)
    local = connect("BEGIN", INSERT, "SET LOCAL TimeZone = 'Asia/Tokyo'")
    with pause_quorum(cluster):
        for client, text in zip([*changers, victim], [*checks, "SET app.tenant = 2"]):
            client.send(make_query(f"{text}; COMMIT"))
        assert local.exchange(COMMIT) == "S(TimeZone=UTC) E(08007) Z(I)"
        assert "D(t)" in local.exchange(make_query(f"SELECT pg_terminate_backend({victim.process_id})"))
        assert victim.receive() == "E(57P01) EOF"
    for client, (query, expected) in zip(changers, checks.values()):
        assert client.receive().endswith("C(COMMIT) Z(I)")
        assert expected in client.exchange(make_query(query))


def test_long_outage_ends_only_sessions_whose_state_is_unknown(cluster, database_url, connect):
    texts = ["SET app.tenant = 2", "SELECT pg_advisory_lock(1)", "LISTEN jobs"]
    changers, reader = [connect("BEGIN", INSERT) for _ in texts], connect("CREATE USER app PASSWORD 'secret'")
    setters = {request: connect("SET app.tenant = 1") for request in (
        make_query("SET app.tenant = 2") + SELECT, make_extended_query("SET app.tenant = 2") + SYNC + SELECT,
        make_query("RESET ALL") + SELECT)}
    caller, temporary = connect(), connect("SET app.tenant = 1", "CREATE TEMP TABLE scratch ()")
    with ThreadPoolExecutor() as executor, pause_quorum(cluster):
        for client, text in zip(changers, texts):
            client.send(make_query(f"{text}; COMMIT"))
        temporary.send(make_query("DISCARD ALL"))
        with lose_read_lease(cluster, reader):
            caller.send(make_query("SELECT set_config('app.tenant', '2', false)"))
            for request, client in setters.items():
                client.send(request)
            for login in [executor.submit(psycopg.connect, database_url, **parameters)
                          for parameters in ({}, {"user": "app", "password": "secret"})]:
                assert "the login cannot be confirmed" in str(login.exception())
            assert [client.receive() for client in (*changers, caller, temporary)] == ["E(57P02) EOF"] * 5
            # The first reply may leave before the query runs.
            for client in setters.values():
                assert client.receive().endswith(("E(57P02) EOF", "C(SET) Z(I)", "C(RESET) Z(I)"))
            assert reader.exchange(SELECT) == "E(58000) Z(I)"


def test_session_stays_while_rollback_to_is_refused_repeatedly(cluster, database_url, connect):
    client = connect("BEGIN", "INSERT INTO item VALUES (7)", "SAVEPOINT nested",
                     "INSERT INTO item VALUES (8)")
    writer, rollback = connect("BEGIN", INSERT), make_query("ROLLBACK TO nested")
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        assert [client.exchange(rollback) for _ in range(4)] == ["E(58000) Z(E)"] * 4
    wait_for_quorum(database_url)
    client.exchange(rollback)
    is_saved = client.exchange(COMMIT) == "C(COMMIT) Z(I)"
    assert query_value(database_url, "SELECT count(*) FROM item WHERE id = 7") == is_saved
    assert query_value(database_url, "SELECT count(*) FROM item WHERE id = 8") == 0
    assert query_value(database_url, "SELECT count(*) FROM item WHERE id = 1") == 1


def test_session_stays_if_its_unconfirmed_commit_has_released_its_lock_again(cluster, connect):
    client = connect("BEGIN", INSERT)
    with pause_quorum(cluster):
        request = make_query("SELECT pg_advisory_lock(1); COMMIT; SELECT pg_advisory_unlock(1)")
        assert client.exchange(request) == "E(08007) Z(I)"


def test_currval_names_the_row_of_an_unconfirmed_commit_or_is_undefined(cluster, database_url, connect):
    connect("CREATE TABLE ticket (id serial); CREATE SEQUENCE numbers")
    reserved = connect("BEGIN; INSERT INTO ticket DEFAULT VALUES")
    unreserved = connect("BEGIN; SELECT nextval('numbers')", INSERT)
    with pause_quorum(cluster):
        reserved.send(make_query("INSERT INTO ticket DEFAULT VALUES; COMMIT"))
        unreserved.send(make_query("INSERT INTO item VALUES (setval('numbers', 9)); COMMIT"))
        assert [reserved.receive(), unreserved.receive()] == ["E(08007) Z(I)"] * 2
    wait_for_quorum(database_url)
    assert "D(2|2)" in reserved.exchange(make_query("SELECT max(id), lastval() FROM ticket"))
    for text in "SELECT lastval()", "SELECT currval('numbers')":
        assert unreserved.exchange(make_query(text)).endswith("E(55000) Z(I)")


def test_refused_write_leaves_the_session_like_a_discarded_reply(cluster, database_url, connect):
    writer = connect("BEGIN; SELECT pg_advisory_xact_lock(1)", INSERT)
    lock = "SELECT pg_advisory_lock(2)"
    requests = [make_query("SELECT pg_advisory_lock(1)"),
                make_query("INSERT INTO item SELECT 0 FROM pg_advisory_lock(2)"),
                make_query(f"{lock}; {INSERT}"),
                make_extended_query(lock) + make_extended_query(INSERT) + SYNC]
    clients, pipeliner = [connect() for _ in requests], connect()
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        replies = [client.exchange(request) for client, request in zip(clients, requests)]
        assert replies[:-1] == ["E(58000) Z(I)"] * 3
        # Only the extended query can have a ParseComplete and a BindComplete.
        assert replies[-1].removeprefix("1 2 ") == "E(58000) Z(I)"
        # The lock of an earlier request stays.
        pipeline = make_query("SELECT pg_advisory_lock(3)") + make_query(INSERT)
        assert pipeliner.exchange(pipeline, count=2).endswith("C(SELECT 1) Z(I) E(58000) Z(I)")
        query = "SELECT array_agg(pid) FROM pg_locks WHERE locktype = 'advisory'"
        assert query_value(database_url, query) == [pipeliner.process_id]


def test_refused_write_keeps_the_replies_of_what_stays(cluster, database_url, connect):
    writer = connect("CREATE TABLE ticket (id serial); INSERT INTO ticket DEFAULT VALUES", "BEGIN", INSERT)
    insert = "INSERT INTO ticket DEFAULT VALUES"
    run_named = make_bind("", "add") + make_execute("") + SYNC
    preparer, setter, nester = connect(), connect(), connect("BEGIN; SAVEPOINT a")
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        assert preparer.exchange(make_parse("add", insert) + run_named) == "1 2 E(58000) Z(I)"
        assert setter.exchange(make_query(f"BEGIN; SET app.tenant = 2; COMMIT; {insert}")) == (
            "C(BEGIN) C(SET) C(COMMIT) E(58000) Z(I)")
        assert nester.exchange(make_query(f"RELEASE a; SAVEPOINT b; {insert}")) == (
            "C(RELEASE) C(SAVEPOINT) E(58000) Z(E)")
    wait_for_quorum(database_url)
    assert preparer.exchange(make_query("SELECT lastval()")).endswith("E(55000) Z(I)")
    assert preparer.exchange(run_named) == "2 C(INSERT 0 1) Z(I)"


def test_executemany_works_again_after_its_reply_was_discarded(cluster, database_url, connection, connect):
    """psycopg's pipeline keeps the name of a statement whose Parse has failed."""
    def insert_rows():
        connection.cursor().executemany("INSERT INTO item VALUES (%s)", [[1], [2]])

    with pause_quorum(cluster), pytest.raises(psycopg.OperationalError):
        insert_rows()
    wait_for_quorum(database_url)
    insert_rows()


def test_query_amid_extended_messages_is_answered_as_its_client_expects(cluster, database_url, connect):
    """With autosave, JDBC sends its SAVEPOINT as a Query between BEGIN and a statement, and one Sync."""
    read, savepoint = make_extended_query("TABLE item"), make_query("SAVEPOINT autosave")
    saver, skipper = connect(), connect("BEGIN")
    with lose_read_lease(cluster, connect()):
        saver.send(make_extended_query("BEGIN") + savepoint + read + SYNC)
        assert skipper.exchange(read + savepoint + read + SYNC) == "E(58000) Z(E)"
        assert saver.receive(count=2) in ("1 2 C(BEGIN) E(58000) Z(E) E(58000) Z(E)",
                                          "1 2 C(BEGIN) C(SAVEPOINT) Z(T) E(58000) Z(E)")
    wait_for_quorum(database_url)
    for client in saver, skipper:
        assert client.exchange(make_query("ROLLBACK")) == "C(ROLLBACK) Z(I)"


def test_terminating_a_session_needs_no_quorum(cluster, connect):
    owner, victim = connect(), connect()
    with pause_quorum(cluster):
        assert "D(t)" in owner.exchange(make_query(f"SELECT pg_terminate_backend({victim.process_id})"))
        assert victim.receive() == "E(57P01) EOF"


def test_terminated_session_is_told_why_although_its_reply_is_discarded(cluster, connect):
    writer, victim = connect("BEGIN; SELECT pg_advisory_xact_lock(1)", INSERT), connect()
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        query = make_query("SELECT pg_advisory_xact_lock(1), pg_terminate_backend(pg_backend_pid())")
        assert victim.exchange(query) == "E(57P01) EOF"


def test_reset_takes_effect_although_other_replies_are_discarded(cluster, database_url, connect):
    settings = {make_query("SET app.tenant = 2") + SELECT: "2",
                make_extended_query("SET app.tenant = 2") + SYNC + SELECT: "2",
                make_query("SELECT set_config('app.tenant', '2', false)") + SELECT: "2",
                make_query("RESET ALL") + SELECT: ""}
    clients = [connect("SET app.tenant = 1") for _ in settings]
    plain, reader = connect("SET app.tenant = 1"), connect()
    temporary = connect("SET app.tenant = 1", "CREATE TEMP TABLE scratch ()")
    with lose_read_lease(cluster, reader):
        temporary.send(make_query("DISCARD ALL"))
        for client, request in zip(clients, settings):
            client.send(request)
        assert plain.exchange(make_query("DISCARD ALL")) == "C(DISCARD ALL) Z(I)"
        assert [reader.exchange(SELECT) for _ in range(2)] == ["E(58000) Z(I)"] * 2
    wait_for_quorum(database_url)
    for client, expected in zip(clients, settings.values()):
        assert "E(" not in client.receive(count=2).split("Z(I)")[0]
        assert f"D({expected})" in client.exchange(make_query("SHOW app.tenant"))
    # It is a write, which storage may have refused.
    if not (replies := temporary.receive()).endswith("E(57P02) EOF"):
        assert replies == "C(DISCARD ALL) Z(I)"
        assert "D(|t)" in temporary.exchange(
            make_query("SELECT current_setting('app.tenant'), to_regclass('scratch') IS NULL"))


def test_login_waits_for_the_read_lease(cluster, database_url, connect):
    reader = connect("CREATE USER app PASSWORD 'secret'")
    with ThreadPoolExecutor() as executor, lose_read_lease(cluster, reader):
        logins = [executor.submit(psycopg.connect, database_url, **parameters)
                  for parameters in ({}, {"user": "app", "password": "secret"})]
        assert [reader.exchange(SELECT) for _ in range(2)] == ["E(58000) Z(I)"] * 2
        assert not any(login.done() for login in logins)
    for login in logins:
        login.result().close()


def test_refused_reset_string_ends_its_session(cluster, connect):
    client, writer = connect("CREATE TEMP TABLE scratch ()"), connect("BEGIN", INSERT)
    with pause_quorum(cluster):
        assert writer.exchange(COMMIT) == "E(08007) Z(I)"
        wait_until(lambda: writer.exchange(make_query(INSERT)) == "E(58000) Z(I)")
        replies = client.exchange(make_query("RESET ALL; SELECT pg_advisory_unlock_all(); DISCARD TEMP"))
        assert replies.endswith("E(57P02) EOF")


def test_begin_behind_a_discarded_reply_succeeds(cluster, connect):
    """postgres.js sends no ROLLBACK after a failed BEGIN, and never frees that connection."""
    begins = [make_query("BEGIN"), make_extended_query("BEGIN") + SYNC]
    clients = [connect("BEGIN", INSERT) for _ in begins]
    with pause_quorum(cluster):
        for client, begin in zip(clients, begins):
            client.send(COMMIT + begin)
        assert [client.receive(count=2) for client in clients] == [
            "E(08007) Z(I) C(BEGIN) Z(T)", "E(08007) Z(I) 1 2 C(BEGIN) Z(T)"]


def test_begin_in_the_middle_of_a_pipeline_does_not_fail(cluster, database_url, connect):
    run_named_begin = make_bind("", "begin") + make_execute("") + SYNC
    begins = {make_query("BEGIN"): "C(BEGIN)", make_extended_query("BEGIN") + SYNC: "1 2 C(BEGIN)",
              make_parse("begin", "BEGIN") + run_named_begin: "1 2 C(BEGIN)"}
    clients = [connect("BEGIN", INSERT) for _ in begins]
    with pause_quorum(cluster):
        for client, begin in zip(clients, begins):
            client.send(COMMIT + begin + make_query(INSERT) + COMMIT)
        for client, expected in zip(clients, begins.values()):
            replies = client.receive(count=4)
            assert replies.startswith(f"E(08007) Z(I) {expected} Z(T) E(") and replies.endswith("Z(I)")
    wait_for_quorum(database_url)
    assert clients[-1].exchange(run_named_begin) == "2 C(BEGIN) Z(T)"
