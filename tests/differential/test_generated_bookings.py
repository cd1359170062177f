"""Random policies and exclusion constraints act as on PostgreSQL, with ranges, ctid, savepoints and a dump.

TUSKER_BOOKING_SEEDS sets the range of seeds, such as 0:500.
"""

import contextlib
import os
import random

import pytest

from support.clients import run_client, run_psql

from .outcome import Difference, Request, Server

SEEDS = range(*map(int, os.environ.get("TUSKER_BOOKING_SEEDS", "0:3").split(":")))
ROUND_COUNT = 10
USES_PER_ROUND = 25
SETUP = """
    CREATE EXTENSION btree_gist;
    CREATE TABLE hall (code char(3) PRIMARY KEY, tenant int);
    CREATE TABLE booking (id int {key}, code varchar(5) REFERENCES hall ON DELETE CASCADE,
                          tenant int, seats int4range);
    INSERT INTO hall VALUES ('a', 0), ('b', 1), ('c', 2);
    GRANT ALL ON hall, booking TO PUBLIC;
    ALTER TABLE booking ENABLE ROW LEVEL SECURITY;
    CREATE POLICY base ON booking USING (tenant <> 2)
"""
EXCLUSIONS = [
    "USING gist (code WITH =, seats WITH &&)", "USING gist (seats WITH &&, (tenant % 2) WITH =)",
    "USING gist (seats WITH &&)", "USING gist (seats WITH -|-)", "USING gist (tenant WITH <>, seats WITH &&)",
    "(code WITH =, tenant WITH =)",
]


def draw_range(generator):
    lower = generator.randrange(60)
    flags = generator.choice(["[)", "[]", "()"])
    bounded = f"int4range({lower}, {lower + generator.randrange(7)}, '{flags}')"
    return generator.choice([bounded] * 12 + ["NULL::int4range", f"int4range({lower}, NULL)"])


def draw_condition(generator):
    return generator.choice([
        f"tenant = {generator.randrange(3)}", f"id = {generator.randrange(40)}", "id % 3 > 0", "code = 'a'",
        f"id < {generator.randrange(40)}",
        f"seats {generator.choice(['&&', '<<', '&>'])} {draw_range(generator)}",
        "EXISTS (SELECT FROM hall WHERE hall.tenant = booking.tenant AND hall.code <> 'b')",
        "tenant IN (SELECT tenant FROM hall WHERE code > 'a')",
    ])


def draw_schema_change(generator):
    name = f"d{generator.randrange(3)}"
    if generator.random() < 0.4:
        options = generator.choice(["", " WHERE (id > 9)"]) + generator.choice(["", "", " DEFERRABLE"])
        return (f"ALTER TABLE booking DROP CONSTRAINT IF EXISTS {name}, "
                f"ADD CONSTRAINT {name} EXCLUDE {generator.choice(EXCLUSIONS)}{options}")
    using, check = f"USING ({draw_condition(generator)})", f"WITH CHECK ({draw_condition(generator)})"
    clauses = generator.choice([using, f"{using} {check}", f"FOR SELECT {using}", f"FOR INSERT {check}",
                                f"FOR UPDATE {using} {check}", f"FOR UPDATE {check}", f"FOR DELETE {using}"])
    kind = generator.choice(["PERMISSIVE", "PERMISSIVE", "RESTRICTIVE"])
    return f"DROP POLICY IF EXISTS {name} ON booking; CREATE POLICY {name} ON booking AS {kind} {clauses}"


def draw_use(generator):
    code = generator.choice(["a", "a ", "b", "c"])
    insert = (f"INSERT INTO booking VALUES ({generator.randrange(40)}, '{code}', "
              f"{generator.choice([0, 0, 1, 1, 2, 'NULL'])}, {draw_range(generator)})")
    assignment = generator.choice([f"seats = {draw_range(generator)}", f"tenant = {generator.randrange(3)}"])
    condition = draw_condition(generator)
    returning = generator.choice(["", " RETURNING *"])
    return generator.choice([
        insert, insert + returning, f"{insert} ON CONFLICT DO NOTHING{returning}",
        f"{insert} ON CONFLICT (id) DO UPDATE SET {assignment}{returning}",
        f"UPDATE booking SET {assignment} WHERE id = {generator.randrange(40)}{returning}",
        f"DELETE FROM booking WHERE ctid IN (SELECT ctid FROM booking WHERE {condition} ORDER BY id LIMIT 1)",
        f"SELECT * FROM booking WHERE {condition}{generator.choice(['', ' FOR UPDATE'])}",
        "SELECT hall.code, count(id) FROM hall LEFT JOIN booking USING (tenant) GROUP BY 1",
    ])


@pytest.mark.parametrize("seed", SEEDS)
def test_bookings_agree(reference_url, database_url, seed):
    generator = random.Random(seed)
    history = []
    with (contextlib.closing(Server(reference_url)) as reference,
          contextlib.closing(Server(database_url)) as subject):
        def compare(script):
            """Returns whether the last statement has succeeded."""
            for text in script.split(";"):
                request = Request(text, ignores_typmods=True, ignores_constraint_kind=True)
                expected, actual = reference.execute(request), subject.execute(request)
                if expected != actual:
                    history.append(str(Difference(request, expected, actual)))
                    pytest.fail(";\n".join(history), pytrace=False)
                history.append(text)
            return expected.sqlstate is None

        assert compare(SETUP.format(key=generator.choice(["PRIMARY KEY", "UNIQUE"])))
        assert compare(f"CREATE ROLE booker_{seed}")
        success_count = 0
        for number in range(ROUND_COUNT):
            compare(f"{draw_schema_change(generator)}; BEGIN; SET LOCAL ROLE booker_{seed}")
            for _ in range(USES_PER_ROUND):
                has_succeeded = compare(f"SAVEPOINT s; {draw_use(generator)}")
                success_count += has_succeeded
                if not has_succeeded or generator.random() < 0.1:
                    compare("ROLLBACK TO s")
            compare("COMMIT; TABLE booking")
            if number == ROUND_COUNT // 2:
                compare("ALTER TABLE booking RENAME tenant TO buyer; ALTER TABLE booking RENAME TO sale")
                dump = run_client("pg_dump", "--no-owner", database_url)
                for url in (reference_url, database_url):  # A restore changes the order of the indexes.
                    run_psql(url, f"DROP TABLE sale, hall;\n{dump}")
                compare("ALTER TABLE sale RENAME buyer TO tenant; ALTER TABLE sale RENAME TO booking")
        assert success_count > ROUND_COUNT * USES_PER_ROUND / 3, "too many generated statements fail"
