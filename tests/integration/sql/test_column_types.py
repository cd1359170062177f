"""Domains, composite types and the types of extensions in COPY, dumps, drivers and concurrent DDL."""

import asyncio
import concurrent.futures

import asyncpg
import psycopg
import pytest

from support.clients import run_client, run_psql
from support.cluster import wait_until

SCHEMA = r"""
    CREATE SCHEMA tools;
    CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE EXTENSION ltree SCHEMA tools;
    CREATE FUNCTION is_address(text) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT $1 LIKE '%@%'$$;
    CREATE DOMAIN email AS citext CHECK (is_address(VALUE)) CHECK (VALUE <> 'ROOT@host');
    CREATE DOMAIN quantity AS int DEFAULT 1 NOT NULL CHECK (VALUE > 0);
    CREATE TYPE tier AS ENUM ('low', 'high');
    CREATE TYPE price AS (amount numeric(6, 2), currency char(3), tier tier, seats quantity);
    CREATE DOMAIN charge AS price CHECK ((VALUE).amount >= 0);
    COMMENT ON DOMAIN email IS 'address'; COMMENT ON TYPE price IS 'money';
    CREATE TABLE hall (id int, name text);
    CREATE TABLE ticket (
        holder email PRIMARY KEY, count quantity, cost charge DEFAULT ROW(1, 'EUR', 'low', 1), offers price[],
        hall hall, tags hstore DEFAULT 'a=>1' CHECK (NOT tags ? 'bad'), genre tools.ltree,
        states bit(9) DEFAULT B'000000001', mask varbit, network cidr, body xml);
    CREATE INDEX ON ticket USING gist (genre);
    CREATE INDEX ON ticket USING gin (tags);
    CREATE INDEX ON ticket USING gist (network inet_ops);
    CREATE INDEX ON ticket (((cost).amount)) WHERE holder <> 'A@b';
    CREATE VIEW ann AS SELECT holder, o.amount, 2::quantity AS two FROM ticket, unnest(offers) o
        WHERE holder = 'ANN@host' AND genre OPERATOR(tools.<@) 'music';
    CREATE FUNCTION get_total(prices price[], factor quantity) RETURNS charge LANGUAGE sql
        RETURN (SELECT ROW(sum(amount) * factor, 'EUR', 'high', 1)::price FROM unnest(prices));
"""
ROWS = r"""
    INSERT INTO ticket VALUES ('Ann@host', 2, '(5,USD,high,2)', '{"(1,\"a,\",low,3)",NULL}', (1, 'A "b"'),
        'k=>"v\\", n=>NULL', 'music.jazz', X'ff' || B'1', B'', '10/8', '<a b="1">é</a>');
    INSERT INTO ticket (holder) VALUES ('bob@host');
    ALTER DOMAIN quantity ADD CONSTRAINT is_not_three CHECK (VALUE <> 3) NOT VALID;
"""
CONTENTS = """
    SELECT * FROM ticket ORDER BY 1; SELECT * FROM ann; SELECT get_total(offers, 4) FROM ticket ORDER BY 1;
    SELECT obj_description('email'::regtype, 'pg_type'), obj_description('price'::regtype, 'pg_type');
    SELECT conname, convalidated FROM pg_constraint WHERE contypid = 'quantity'::regtype ORDER BY 1;
    SELECT indexname FROM pg_indexes WHERE tablename = 'ticket' ORDER BY 1;
"""


@pytest.fixture
def source_url(reference_url):
    run_psql(reference_url, SCHEMA + ROWS)
    return reference_url


def test_import_and_dump_preserve_the_types(cluster, database_url, postgresql, source_url):
    name = cluster.make_database_name()
    imported_url = cluster.run("db", "import", name, "--from", source_url).stdout.strip()
    dump = run_client("pg_dump", "--no-owner", "--no-privileges", imported_url)
    restored_url = postgresql.create_database()
    run_psql(restored_url, dump)
    run_psql(database_url, dump)
    for url in (imported_url, restored_url, database_url):
        assert run_psql(url, CONTENTS) == run_psql(source_url, CONTENTS)
        with psycopg.connect(url) as opened, pytest.raises(psycopg.errors.CheckViolation):
            opened.execute("INSERT INTO ticket (holder) VALUES ('root@HOST')")
    cluster.drop_database(name)


def test_binary_copy_is_exchanged_with_postgresql(connection, database_url, source_url):
    def copy_rows(source, target):
        with source.cursor().copy("COPY ticket TO STDOUT (FORMAT binary)") as output:
            data = b"".join(map(bytes, output))
        target.execute("TRUNCATE ticket")
        with target.cursor().copy("COPY ticket FROM STDIN (FORMAT binary)") as writer:
            writer.write(data)

    connection.execute(SCHEMA)
    with psycopg.connect(source_url, autocommit=True) as reference:
        reference.execute("ALTER DOMAIN quantity DROP CONSTRAINT is_not_three")
        expected = run_psql(source_url, "SELECT * FROM ticket ORDER BY 1")
        copy_rows(reference, connection)
        copy_rows(connection, reference)
    for url in (database_url, source_url):
        assert run_psql(url, "SELECT * FROM ticket ORDER BY 1") == expected


@pytest.mark.parametrize("columns, line, sqlstate", [
    ("holder, count", "a@b\t0", "23514"),
    ("holder, count", "a@b\t\\N", "23502"),
    ("holder, offers", 'a@b\t{"(1,EUR,low,)"}', "23502"),
    ("holder, cost", "a@b\t(-1,EUR,low,1)", "23514"),
    ("holder, tags", "a@b\ta=>", "42601"),
    ("holder, tags", "a@b\ta=>b c", "42601"),
])
def test_copy_checks_its_values(connection, columns, line, sqlstate):
    connection.execute(SCHEMA)
    with pytest.raises(psycopg.Error) as raised:
        with connection.cursor().copy(f"COPY ticket ({columns}) FROM STDIN") as writer:
            writer.write(line)
    assert raised.value.sqlstate == sqlstate
    with connection.cursor().copy("COPY ticket (holder) FROM STDIN") as writer:
        writer.write("a@b")
    assert connection.execute("SELECT count FROM ticket").fetchall() == [(1,)]


def test_asyncpg_encodes_composite_types(connection, database_url):
    async def fetch_row():
        opened = await asyncpg.connect(database_url)
        try:
            return await opened.fetchrow(
                "INSERT INTO ticket (holder, offers, states) VALUES ($1, $2, $3) "
                "RETURNING holder, offers, states",
                "A@b", [(2, "EUR", "low", 3)], asyncpg.BitString("101010101"))
        finally:
            await opened.close()

    connection.execute(SCHEMA)
    holder, offers, states = asyncio.run(fetch_row())
    assert (holder, tuple(offers[0]), states.to_int()) == ("A@b", (2, "EUR", "low", 3), 0b101010101)


@pytest.mark.parametrize("first, second, sqlstate", [
    ("INSERT INTO item VALUES (7)", "ALTER DOMAIN quantity ADD CHECK (VALUE < 5)", "23514"),
    ("ALTER DOMAIN quantity ADD CHECK (VALUE < 5)", "INSERT INTO item VALUES (7)", "23514"),
    ("CREATE TABLE other AS SELECT 7::small AS count", "ALTER DOMAIN quantity ADD CHECK (VALUE < 5)",
     "23514"),
    ("CREATE TABLE other (cost price)", "DROP TYPE price", "2BP01"),
    ("CREATE TABLE other AS SELECT ROW(ROW(1))::offer AS offer",
     "ALTER TYPE price ALTER ATTRIBUTE amount TYPE text", "0A000"),
])
def test_a_type_change_and_its_users_wait_for_each_other(connection, database_url, first, second, sqlstate):
    connection.execute("""CREATE DOMAIN quantity AS int; CREATE DOMAIN small AS quantity;
                          CREATE TABLE item (count small);
                          CREATE TYPE price AS (amount int); CREATE TYPE offer AS (cost price)""")
    with (psycopg.connect(database_url) as earlier, psycopg.connect(database_url, autocommit=True) as later,
          concurrent.futures.ThreadPoolExecutor(1) as pool):
        earlier.execute(first)
        result = pool.submit(later.execute, second)
        query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: result.done() or connection.execute(query).fetchone()[0], 60, "a statement waits")
        earlier.commit()
        assert result.exception(60).sqlstate == sqlstate


def test_a_prepared_statement_follows_its_types(connection):
    connection.execute("""CREATE DOMAIN quantity AS int; CREATE TYPE price AS (tax int, amount quantity);
                          CREATE TABLE item (cost price); INSERT INTO item VALUES ((1, 2))""")
    query = "SELECT (cost).amount, ((cost).amount + 5)::quantity FROM item"
    assert connection.execute(query, prepare=True).fetchall() == [(2, 7)]
    connection.execute("ALTER TYPE price DROP ATTRIBUTE tax")
    assert connection.execute(query, prepare=True).fetchall() == [(2, 7)]
    connection.execute("ALTER DOMAIN quantity ADD CHECK (VALUE < 5) NOT VALID")
    with pytest.raises(psycopg.errors.CheckViolation):
        connection.execute(query, prepare=True)


@pytest.mark.parametrize("statement", [
    "INSERT INTO item VALUES (earlier)", "UPDATE item SET costs = costs || earlier",
    "INSERT INTO sale VALUES (ROW(earlier))", "PERFORM (earlier[1]).amount",
])
def test_a_value_from_before_a_type_change_is_neither_stored_nor_misread(connection, statement):
    connection.execute("""CREATE TYPE price AS (tax int, amount int); CREATE TYPE offer AS (costs price[]);
                          CREATE TABLE item AS SELECT '{"(1,2)"}'::price[] AS costs;
                          CREATE TABLE sale (offer offer)""")
    with pytest.raises(psycopg.errors.DatatypeMismatch, match="attributes have changed"):
        connection.execute(f"""DO $$DECLARE earlier price[] := (TABLE item);
            BEGIN ALTER TYPE price DROP ATTRIBUTE tax, ADD ATTRIBUTE fee int; {statement}; END$$""")


@pytest.mark.parametrize("statement", [
    "ALTER DOMAIN quantity DROP NOT NULL", "ALTER TYPE price ADD ATTRIBUTE tax int",
    "DROP DOMAIN email CASCADE",
    "ALTER TYPE price RENAME ATTRIBUTE amount TO total", "ALTER DOMAIN quantity RENAME TO amount",
    "COMMENT ON COLUMN price.amount IS 'gross'", "CREATE DOMAIN other AS int", "CREATE TYPE other AS ()",
])
def test_only_the_owner_changes_types(connection, statement):
    connection.execute(SCHEMA)
    connection.execute("CREATE ROLE clerk; GRANT ALL ON ALL TABLES IN SCHEMA public TO clerk; SET ROLE clerk")
    connection.execute("INSERT INTO ticket (holder) VALUES ('a@b')")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(statement)


@pytest.mark.parametrize("statement", [
    "ALTER TABLE hall ADD city text", "ALTER TYPE price ADD ATTRIBUTE tax int", "CREATE TABLE other OF price",
    "INSERT INTO ticket (cost.amount) VALUES (1)", 'CREATE DOMAIN other AS text COLLATE "C"',
    "SELECT xpath('/a', body) FROM ticket", "SELECT citext('a')", "SELECT amount(cost) FROM ticket",
    "DO $$DECLARE t ticket; BEGIN t.cost.amount := 1; END$$",
    "CREATE TYPE seat AS (id int); CREATE TABLE sale (s seat DEFAULT ROW(1));"
    "ALTER TYPE seat ADD ATTRIBUTE n int",
])
def test_missing_forms_are_refused(connection, statement):
    connection.execute(SCHEMA)
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement)
