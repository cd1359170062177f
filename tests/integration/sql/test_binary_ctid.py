"""A driver that uses the binary format can pass a ctid back."""

import asyncio

import asyncpg
import pytest


def run_with_two_connections(url, action):
    async def run():
        connections = [await asyncpg.connect(url) for _ in range(2)]
        try:
            await action(*connections)
        finally:
            for connection in connections:
                await connection.close()

    asyncio.run(run())


@pytest.mark.parametrize("key", ["id int PRIMARY KEY", "id text PRIMARY KEY", "id int"])
def test_binary_ctid_names_one_version(connection, database_url, key):
    connection.execute(f"CREATE TABLE seat ({key}, buyer text)")
    connection.execute("INSERT INTO seat SELECT generate_series(1, 20000)")

    async def claim_seats(reader, writer):
        ctids = [row[0] for row in await reader.fetch("SELECT ctid FROM seat")]
        assert [row[0] for row in await writer.fetch("SELECT ctid FROM seat LIMIT 5")] == ctids[:5]
        for expected in ("UPDATE 1", "UPDATE 0"):
            assert await writer.execute("UPDATE seat SET buyer = 'a' WHERE ctid = $1", ctids[0]) == expected
        delete = "DELETE FROM seat USING unnest($1::tid[]) version WHERE ctid = version"
        assert await writer.execute(delete, ctids) == "DELETE 19999"
        for address in [(4294967295, 7), (2147483648, 0), (3000000000, 291), (3000000000, 65535)]:
            assert await writer.fetchval("SELECT $1::tid", address) == address

    run_with_two_connections(database_url, claim_seats)


def test_expired_binary_ctid_is_refused(connection, database_url):
    connection.execute("CREATE TABLE seat AS SELECT generate_series(1, 60000) AS id")

    async def delete_first_seat(reader, writer):
        rows = await reader.fetch("SELECT ctid FROM seat")
        with pytest.raises(asyncpg.ObjectNotInPrerequisiteStateError):
            await writer.execute("DELETE FROM seat WHERE ctid = $1", rows[0][0])

    run_with_two_connections(database_url, delete_first_seat)
