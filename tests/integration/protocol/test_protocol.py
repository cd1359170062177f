"""Message-level behavior. Every expected sequence in EXCHANGES is also what PostgreSQL 15 sends."""
import contextlib
import random
import struct
import threading

import psycopg
import pytest

from wire_client import (
    FLUSH,
    SYNC,
    WireClient,
    make_bind,
    make_close,
    make_describe,
    make_execute,
    make_extended_query,
    make_message,
    make_parse,
    make_query,
)

SETUP = "CREATE TABLE t (id int PRIMARY KEY, name text);" "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (3, NULL)"

EXCHANGES = {
    "empty_query": (make_query("") + make_extended_query(" ") + SYNC, "I Z(I) 1 2 I Z(I)"),
    "error_position_counts_characters": (
        make_query("SELECT 'é'; SELECT 1 + missing") + make_parse("", "SELECT )") + SYNC,
        "T(?column?:25) D(é) C(SELECT 1) E(42703@24) Z(I) E(42601@8) Z(I)",
    ),
    "syntax_error_runs_nothing": (make_query("DELETE FROM t; SELEC"), "E(42601@16) Z(I)"),
    "describe_infers_parameter_types": (
        make_parse("s", "SELECT name FROM t WHERE id = $1 AND name <> $2 LIMIT $3")
        + make_describe(b"S", "s")
        + make_parse("", "DELETE FROM t WHERE id = $1", [20])
        + make_describe(b"S", "")
        + SYNC,
        "1 t(23,25,20) T(name:25) 1 t(20) n Z(I)",
    ),
    "binary_formats": (
        make_parse("", "SELECT id, name FROM t WHERE id = $1", [21])
        + make_bind("", "", [b"\0\2"], [1], [1, 0])
        + make_describe(b"P", "")
        + make_execute("")
        + SYNC,
        "1 2 T(id:23:binary,name:25) D(00000002|b) C(SELECT 1) Z(I)",
    ),
    "bad_parameters": (
        make_parse("s", "SELECT $1::int")
        + make_bind("", "s", [b"x"])
        + SYNC
        + make_bind("", "s")
        + SYNC
        + make_bind("", "s", [b"\0\0\0\0\1"], [1])
        + SYNC
        + make_bind("", "s", [b"1"], [], [0, 0])
        + SYNC,
        "1 E(22P02) Z(I) E(08P01) Z(I) E(22P03) Z(I) E(08P01) Z(I)",
    ),
    "duplicate_and_missing_names": (
        make_parse("s", "SELECT 1") * 2
        + SYNC
        + make_bind("p", "s") * 2
        + SYNC
        + make_close(b"S", "s") * 2
        + make_bind("", "s")
        + SYNC
        + make_describe(b"P", "p")
        + SYNC,
        "1 E(42P05) Z(I) 2 E(42P03) Z(I) 3 3 E(26000) Z(I) E(34000) Z(I)",
    ),
    "one_statement_per_parse": (make_parse("", "SELECT 1; SELECT 2") + SYNC, "E(42601) Z(I)"),
    "named_portal_survives_sync_in_a_block": (
        make_query("BEGIN")
        + make_parse("", "SELECT id FROM t ORDER BY id")
        + make_bind("p", "")
        + make_execute("p", 1)
        + SYNC
        + make_query("MOVE 1 p")
        + make_execute("p", 5)
        + SYNC
        + make_query("COMMIT"),
        "C(BEGIN) Z(T) 1 2 D(1) s Z(T) C(MOVE 1) Z(T) D(3) C(SELECT 1) Z(T) C(COMMIT) Z(I)",
    ),
    "begin_in_a_pipeline": (
        make_extended_query("BEGIN")
        + make_extended_query("SELECT 1 / (id - 1) FROM t")
        + SYNC
        + make_extended_query("SELECT 1")
        + SYNC
        + make_extended_query("COMMIT")
        + SYNC,
        "1 2 C(BEGIN) 1 2 E(22012) Z(E) E(25P02) Z(E) 1 2 C(ROLLBACK) Z(I)",
    ),
    "statements_that_must_begin_a_pipeline": (
        b"".join(b"".join(map(make_extended_query, texts)) + SYNC for texts in (
            ["SET lock_timeout = 1000", "DISCARD ALL"], ["RESET ALL", "VACUUM t"],
            ["SET lock_timeout = 1000", "CREATE INDEX CONCURRENTLY ON t (id)"],
            ["SET lock_timeout = 1000", "COMMIT", "DISCARD ALL", "DISCARD ALL", "VACUUM t"]))
        + make_extended_query("SET lock_timeout = 1000") + make_query("DISCARD ALL") + make_query("VACUUM t"),
        "1 2 C(SET) 1 2 E(25001) Z(I) 1 2 C(RESET) 1 2 E(25001) Z(I) 1 2 C(SET) 1 2 E(25001) Z(I) "
        "1 2 C(SET) 1 2 N(25P01) C(COMMIT) 1 2 C(DISCARD ALL) 1 2 C(DISCARD ALL) 1 2 C(VACUUM) Z(I) "
        "1 2 C(SET) E(25001) Z(I) C(VACUUM) Z(I)",
    ),
    "warnings": (
        make_query("COMMIT")
        + make_query("BEGIN; BEGIN; ROLLBACK")
        + make_query("SET LOCAL lock_timeout = 1"),
        "N(25P01) C(COMMIT) Z(I) C(BEGIN) N(25001) C(BEGIN) C(ROLLBACK) Z(I) N(25P01) C(SET) Z(I)",
    ),
    "chained_transaction": (
        make_query("BEGIN READ ONLY; COMMIT AND CHAIN; DELETE FROM t") + make_query("ROLLBACK"),
        "C(BEGIN) C(COMMIT) E(25006) Z(E) C(ROLLBACK) Z(I)",
    ),
    "parameter_status": (
        make_query("BEGIN; SET application_name = 'x'") + make_query("ROLLBACK"),
        "C(BEGIN) C(SET) S(application_name=x) Z(T) C(ROLLBACK) S(application_name) Z(I)",
    ),
    "deferred_error_replaces_the_last_tag": (
        make_query("ALTER TABLE t ADD parent int REFERENCES t DEFERRABLE INITIALLY DEFERRED")
        + make_query("UPDATE t SET parent = 9")
        + make_extended_query("UPDATE t SET parent = 9")
        + SYNC,
        "C(ALTER TABLE) Z(I) E(23503) Z(I) 1 2 C(UPDATE 3) E(23503) Z(I)",
    ),
    "cursor_with_parameters": (
        make_query("BEGIN")
        + make_parse("", "DECLARE c CURSOR FOR SELECT name FROM t WHERE id = $1")
        + make_bind("", "", [b"2"])
        + make_execute("")
        + make_describe(b"P", "c")
        + make_parse("", "FETCH ALL c")
        + make_bind("", "")
        + make_describe(b"P", "")
        + make_execute("")
        + SYNC,
        "C(BEGIN) Z(T) 1 2 C(DECLARE CURSOR) T(name:25) 1 2 T(name:25) D(b) C(FETCH 1) Z(T)",
    ),
    "copy": (
        make_query("COPY t FROM STDIN")
        + make_message(b"d", b"4\td\n5")
        + make_message(b"d", b"\te\n")
        + make_message(b"c")
        + make_query("COPY (SELECT * FROM t WHERE id > 3 ORDER BY 1) TO STDOUT CSV"),
        "G C(COPY 2) Z(I) H d(4,d) d(5,e) c C(COPY 2) Z(I)",
    ),
    "bad_copy_data": (
        make_query("COPY t FROM STDIN")
        + make_message(b"d", b"4\td\nfive\te\n")
        + make_message(b"d", b"6\tf\n")
        + make_message(b"c")
        + make_query("SELECT count(*) FROM t"),
        "G E(22P02) Z(I) T(count:20) D(3) C(SELECT 1) Z(I)",
    ),
    "malformed_bodies": (
        make_message(b"Q", b"SELECT 1")
        + make_message(b"P", b"\0SELECT 1\0\0\5")
        + SYNC
        + make_message(b"D", b"X\0")
        + SYNC
        + make_message(b"E", b"\0")
        + SYNC
        + make_query(b"SELECT '\xff'"),
        "E(08P01) Z(I) E(08P01) Z(I) E(08P01) Z(I) E(08P01) Z(I) E(22021) Z(I)",
    ),
}


@pytest.fixture
def client(database_url):
    with contextlib.closing(WireClient(database_url)) as wire_client:
        assert "E(" not in wire_client.exchange(make_query(SETUP))
        yield wire_client


@pytest.mark.parametrize("name", EXCHANGES)
def test_exchange(client, name):
    request, expected = EXCHANGES[name]
    assert client.exchange(request, count=expected.count("Z(")) == expected


@pytest.mark.parametrize("name", EXCHANGES)
def test_exchange_on_postgresql(reference_url, name):
    request, expected = EXCHANGES[name]
    with contextlib.closing(WireClient(reference_url)) as reference:
        reference.exchange(make_query(SETUP))
        assert reference.exchange(request, count=expected.count("Z(")) == expected


def test_flush_sends_output_without_ending_the_transaction(client):
    assert client.exchange(make_extended_query("DELETE FROM t") + FLUSH, last_type="C") == "1 2 C(DELETE 3)"
    assert client.exchange(make_extended_query("SELEC") + SYNC) == "E(42601@1) Z(I)"
    assert "D(3)" in client.exchange(make_query("SELECT count(*) FROM t"))


def test_messages_may_arrive_byte_by_byte(client):
    for byte in make_extended_query("SELECT 42") + SYNC:
        client.send(bytes([byte]))
    assert client.receive() == "1 2 D(42) C(SELECT 1) Z(I)"


def test_long_pipeline(client):
    row_count = 20_000
    request = make_parse("s", "INSERT INTO t VALUES ($1) RETURNING repeat('x', 100)") + b"".join(
        make_bind("", "s", [b"%d" % row_id]) + make_execute("") + SYNC for row_id in range(4, 4 + row_count)
    )
    sender = threading.Thread(target=client.send, args=(request,))
    sender.start()
    assert client.receive(count=row_count).count("C(INSERT 0 1)") == row_count
    sender.join()


@pytest.mark.parametrize(
    "data, expected",
    [
        (b"?\0\0\0\4", "E(08P01) EOF"),
        (b"Q\0\0\0\3", "E(08P01) EOF"),
        (b"Q\xff\xff\xff\xff", "E(08P01) EOF"),
        (b"Q" + struct.pack("!i", 1 << 30), "E(54000) EOF"),
    ],
)
def test_malformed_frame_ends_only_its_session(client, database_url, data, expected):
    with contextlib.closing(WireClient(database_url)) as offender:
        offender.exchange(make_query("BEGIN; DELETE FROM t"))
        assert offender.exchange(data) == expected
    assert "C(UPDATE 3)" in client.exchange(make_query("UPDATE t SET name = 'z'"))


def test_corrupted_messages_harm_nothing_else(client, database_url):
    generator = random.Random(1)
    bodies = [
        (message[:1], message[5:])
        for message in (
            make_query("SELECT name FROM t WHERE id = 1"),
            make_parse("", "SELECT $1, $2", [23, 1700]),
            make_bind("", "", [b"\0\0\0\1", b"\0\1\0\0\0\0\0\0\0\7"], [1], [1]),
            make_describe(b"P", ""),
            make_execute("", 1),
            make_close(b"S", ""),
        )
    ]
    with contextlib.closing(WireClient(database_url)) as offender:
        for _ in range(500):
            request = b""
            for message_type, body in bodies[1:] + bodies[:1]:
                corrupted = bytearray(body)
                if generator.random() < 0.3:
                    corrupted[generator.randrange(len(body))] = generator.randrange(256)
                request += (SYNC if message_type == b"Q" else b"") + make_message(
                    message_type, bytes(corrupted)
                )
            offender.send(request)
            assert offender.skip_to_ready(count=2)
    assert "D(3)" in client.exchange(make_query("SELECT count(*) FROM t"))


def test_slow_statement_log(cluster, connection):
    connection.execute("SET log_min_duration_statement = 20")
    connection.execute("SELECT pg_sleep(0.05) AS slow_marker")
    logs = cluster.data_directory.glob("nodes/*/data/computes/*/log")
    assert any("slow_marker" in path.read_text() for path in logs)


def test_startup_parameters(database_url):
    with psycopg.connect(
        database_url, options="-c statement_timeout=1500 -c TimeZone=Europe/Berlin"
    ) as connection:
        assert connection.execute("SHOW statement_timeout").fetchone() == ("1500ms",)
        assert connection.info.parameter_status("TimeZone") == "Europe/Berlin"
        assert connection.info.server_version // 10000 == 15
    with pytest.raises(psycopg.OperationalError, match="unrecognized configuration parameter"):
        psycopg.connect(database_url, options="-c no_such_setting=1")
