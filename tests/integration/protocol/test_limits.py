"""The documented limits: what is below them works, and what is past them gets an error of class 53 or 54."""
import contextlib
import hashlib

import psycopg
import pytest

from wire_client import SYNC, WireClient, make_bind, make_execute, make_parse, make_query

MIB = 1 << 20


def expect_limit_error(connection, text):
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(text)
    assert failure.value.sqlstate[:2] in ("53", "54"), failure.value
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_value_of_16_mib(connection):
    value = hashlib.shake_128(b"seed").hexdigest(8 * MIB)
    connection.execute("CREATE TABLE t (value text)")
    connection.execute("INSERT INTO t VALUES (%s)", [value])
    connection.execute(f"INSERT INTO t VALUES ('{value}')")
    assert connection.execute("SELECT value FROM t").fetchall() == [(value,), (value,)]


def test_large_rows_stream_at_one_unit(cluster, database_name, connection):
    """The result is six times the memory cap."""
    cluster.resize_database(database_name, 1, 1)
    query = f"SELECT repeat('x', {MIB} + n - n) FROM generate_series(1, 320) n"
    assert sum(len(value) for value, in connection.cursor().stream(query)) == 320 * MIB
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        assert sum(map(len, copy)) == 320 * (MIB + 1)


def test_statement_past_the_limit(connection):
    expect_limit_error(connection, "SELECT 1" + " " * (65 * MIB))


def test_65535_parameters(database_url):
    numbers = range(1, 65536)
    text = "SELECT sum(n) FROM (VALUES " + ",".join(f"(${number}::int)" for number in numbers) + ") v (n)"
    with contextlib.closing(WireClient(database_url)) as client:
        request = (
            make_parse("", text)
            + make_bind("", "", [b"%d" % number for number in numbers])
            + make_execute("")
        )
        assert client.exchange(request + SYNC) == f"1 2 D({sum(numbers)}) C(SELECT 1) Z(I)"


def test_1600_columns(connection):
    def define_table(column_count):
        return (
            "CREATE TABLE t ("
            + ",".join(f"c{index} int2 DEFAULT {index}" for index in range(column_count))
            + ")"
        )

    expect_limit_error(connection, define_table(1601))
    connection.execute(define_table(1600))
    connection.execute("INSERT INTO t DEFAULT VALUES")
    assert connection.execute("SELECT * FROM t").fetchone() == tuple(range(1600))


def test_index_key_of_2000_bytes(connection):
    connection.execute("CREATE TABLE t (a text PRIMARY KEY, b text UNIQUE)")
    connection.execute("INSERT INTO t VALUES (repeat('a', 2000), repeat('b', 2000))")
    assert connection.execute("SELECT length(a) FROM t WHERE b = repeat('b', 2000)").fetchone() == (2000,)
    expect_limit_error(connection, f"INSERT INTO t VALUES ('a', '{hashlib.shake_128().hexdigest(5000)}')")


def test_nesting_of_1000(connection):
    assert connection.execute("SELECT " + "abs(" * 1000 + "-1" + ")" * 1000).fetchone() == (1,)
    assert connection.execute("SELECT 0" + "+1" * 1000).fetchone() == (1000,)
    expect_limit_error(connection, "SELECT 0" + "+1" * 100_000)


def test_lists_of_100000(connection):
    connection.execute("CREATE TABLE t (id int PRIMARY KEY)")
    connection.execute("INSERT INTO t VALUES " + ",".join(f"({number})" for number in range(100_000)))
    in_list = ",".join(str(2 * number) for number in range(100_000))
    assert connection.execute(f"SELECT count(*) FROM t WHERE id IN ({in_list})").fetchone() == (50_000,)


def test_stalled_clients_delay_nobody(connection, database_url):
    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(contextlib.closing(WireClient(database_url))) for _ in range(40)]
        for client in clients[:20]:
            client.send(make_query("SELECT repeat('x', 1000) FROM generate_series(1, 50000)"))
        for client in clients[20:]:
            client.send(b"Q" + (200 * MIB).to_bytes(4, "big") + b"SELECT")
        for _ in range(200):
            (used_bytes,) = connection.execute("SELECT memory_used_bytes FROM tusker_status").fetchone()
            assert used_bytes < 56 * MIB
        assert clients[0].skip_to_ready()
