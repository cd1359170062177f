"""The real drivers, over TLS: parameters of every type, transactions, batches, cursors, COPY and cancel."""
import asyncio
import datetime
import decimal
import io
import os
import pathlib
import shutil
import subprocess
import threading
import uuid

import asyncpg
import psycopg
import psycopg2
import psycopg2.extras
import pytest

PROGRAM_DIRECTORY = pathlib.Path(__file__).parent / "drivers"
JDBC_ARCHIVE = pathlib.Path("/usr/share/java/postgresql.jar")

VALUES = {
    "bool": True,
    "int2": -32768,
    "int4": 2147483647,
    "int8": -(2**63),
    "float4": 1.5,
    "float8": -1e-300,
    "numeric": decimal.Decimal("-12345678901234567890.0120"),
    "text": "it's Zürich \\ 🎫",
    "varchar(10)": "short",
    "char(3)": "abc",
    "bytea": b"\0\xff'\\",
    "uuid": uuid.UUID(int=2**127 + 1),
    "date": datetime.date(1999, 12, 31),
    "time": datetime.time(23, 59, 59, 999999),
    "timestamp": datetime.datetime(2031, 2, 3, 4, 5, 6, 7),
    "timestamptz": datetime.datetime(1969, 7, 20, 20, 17, tzinfo=datetime.timezone.utc),
    "interval": datetime.timedelta(days=3, microseconds=1),
    "int4[]": [1, None, 3],
    "text[]": ["a,b", "", None, '"'],
}
CREATE_TABLES = (
    "CREATE TABLE items (id int PRIMARY KEY, name text); CREATE TABLE typed ("
    + ", ".join(f"c{index} {type_name}" for index, type_name in enumerate(VALUES))
    + ")"
)
INSERT_TYPED = f"INSERT INTO typed VALUES ({', '.join(['%s'] * len(VALUES))})"
ITEMS = [(item_id, f"item {item_id}") for item_id in range(1000)]


@pytest.fixture
def url(database_url):
    with psycopg.connect(database_url, autocommit=True) as connection:
        connection.execute(CREATE_TABLES)
    return database_url


def expect_cancel(connection, run_statement, error_class):
    """Repeats the cancel request, since one that arrives before the statement starts has no effect."""
    has_ended = threading.Event()

    def send_cancel_requests():
        while not has_ended.wait(0.05):
            connection.cancel()

    thread = threading.Thread(target=send_cancel_requests)
    thread.start()
    try:
        with pytest.raises(error_class):
            run_statement("SELECT pg_sleep(600)")
    finally:
        has_ended.set()
        thread.join()


@pytest.mark.parametrize("is_binary", [False, True])
def test_psycopg3_types(url, is_binary):
    with psycopg.connect(url, sslmode="require") as connection:
        statement = INSERT_TYPED.replace("%s", "%b" if is_binary else "%t")
        for values in (list(VALUES.values()), [None] * len(VALUES)):
            assert connection.execute(
                statement + " RETURNING *", values, binary=is_binary
            ).fetchone() == tuple(values)


def test_psycopg3_session(url):
    with psycopg.connect(url, sslmode="require", autocommit=True) as connection:
        with connection.pipeline(), connection.transaction():
            connection.cursor().executemany("INSERT INTO items VALUES (%s, %s)", ITEMS[:500])
        with connection.transaction():
            with pytest.raises(psycopg.errors.UniqueViolation) as failure, connection.transaction():
                connection.execute("INSERT INTO items VALUES (%s)", [1])
            assert failure.value.diag.constraint_name == "items_pkey"
            with connection.cursor().copy("COPY items FROM STDIN (FORMAT binary)") as copy:
                copy.set_types(["int4", "text"])
                for item in ITEMS[500:]:
                    copy.write_row(item)
        with connection.transaction(), connection.cursor("named", scrollable=True) as cursor:
            cursor.execute("SELECT * FROM items WHERE id >= %s ORDER BY id", [0])
            assert list(cursor) == ITEMS
            cursor.scroll(10, mode="absolute")
            assert cursor.fetchone() == ITEMS[10]
        with connection.cursor().copy("COPY items TO STDOUT") as copy:
            assert len(list(copy.rows())) == len(ITEMS)
        expect_cancel(connection, connection.execute, psycopg.errors.QueryCanceled)


def test_psycopg2(url):
    psycopg2.extras.register_uuid()
    connection = psycopg2.connect(url, sslmode="require")
    with connection, connection.cursor() as cursor:
        cursor.execute(INSERT_TYPED + " RETURNING *", list(VALUES.values()))
        row = [bytes(value) if isinstance(value, memoryview) else value for value in cursor.fetchone()]
        assert row == list(VALUES.values())
        psycopg2.extras.execute_values(cursor, "INSERT INTO items VALUES %s", ITEMS[:400])
        psycopg2.extras.execute_batch(cursor, "INSERT INTO items VALUES (%s, %s)", ITEMS[400:500])
        cursor.copy_from(
            io.StringIO("".join(f"{item_id}\t{name}\n" for item_id, name in ITEMS[500:])), "items"
        )
    with connection, connection.cursor("named", withhold=True) as cursor:
        cursor.execute("SELECT * FROM items ORDER BY id")
        connection.commit()
        assert list(cursor) == ITEMS
    connection.set_session(isolation_level="READ COMMITTED", readonly=True)
    with pytest.raises(psycopg2.errors.ReadOnlySqlTransaction), connection:
        connection.cursor().execute("DELETE FROM items")
    expect_cancel(connection, connection.cursor().execute, psycopg2.errors.QueryCanceled)
    connection.close()


async def exercise_asyncpg(url):
    async with asyncpg.create_pool(url, ssl="require", min_size=1, max_size=1) as pool:
        placeholders = ", ".join(f"${number + 1}" for number in range(len(VALUES)))
        row = await pool.fetchrow(f"INSERT INTO typed VALUES ({placeholders}) RETURNING *", *VALUES.values())
        assert list(row) == list(VALUES.values())
        await pool.executemany("INSERT INTO items VALUES ($1, $2)", ITEMS[:500])
        async with pool.acquire() as connection, connection.transaction(isolation="read_committed"):
            assert await connection.copy_records_to_table("items", records=ITEMS[500:]) == "COPY 500"
            with pytest.raises(asyncpg.UniqueViolationError):
                async with connection.transaction():
                    await connection.execute("INSERT INTO items VALUES ($1)", 1)
            assert [
                tuple(item) async for item in connection.cursor("SELECT * FROM items ORDER BY id")
            ] == ITEMS
            cursor = await connection.cursor("SELECT id FROM items ORDER BY id")
            await cursor.forward(10)
            assert (await cursor.fetchrow())["id"] == 10
        with pytest.raises(asyncio.TimeoutError):
            await pool.execute("SELECT pg_sleep(600)", timeout=0.5)
        assert await pool.fetchval("SELECT count(*) FROM items WHERE id = ANY($1)", [1, 2, 5000]) == 2
        async with pool.acquire() as connection:
            assert len(await connection.fetchrow("SELECT * FROM items")) == 2
            await connection.execute("ALTER TABLE items ADD COLUMN note text")
            assert len(await connection.fetchrow("SELECT * FROM items")) == 3  # It prepares again.


def test_asyncpg(url):
    asyncio.run(exercise_asyncpg(url))


def test_jdbc(url):
    if not (shutil.which("javac") and JDBC_ARCHIVE.exists()):
        pytest.skip("needs default-jdk-headless and libpostgresql-jdbc-java")
    subprocess.run(
        [
            "java",
            "-enableassertions",
            "-Dfile.encoding=UTF-8",
            "-classpath",
            JDBC_ARCHIVE,
            PROGRAM_DIRECTORY / "JdbcCheck.java",
            url,
        ],
        check=True,
        timeout=120,
    )


def test_node_postgres(url):
    environment = {**os.environ, "NODE_PATH": os.environ.get("NODE_PATH", "") + ":/usr/share/nodejs"}
    if (
        not shutil.which("node")
        or subprocess.run(["node", "-e", "require('pg')"], env=environment).returncode != 0
    ):
        pytest.skip("needs node-pg, or the pg module in NODE_PATH")
    subprocess.run(
        ["node", PROGRAM_DIRECTORY / "node_check.js", url], env=environment, check=True, timeout=120
    )
