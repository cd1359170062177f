"""Random policies act as on PostgreSQL, on a table that is large enough for the planner's rewrites.

TUSKER_POLICY_SEEDS sets the range of seeds, such as 0:500.
"""

import contextlib
import os
import random

import pytest

from .outcome import Difference, Request, Server

SEEDS = range(*map(int, os.environ.get("TUSKER_POLICY_SEEDS", "0:2").split(":")))
ROUND_COUNT = 12
USES_PER_ROUND = 10
SETUP = """
    CREATE TABLE ticket (id int PRIMARY KEY, tenant int, seller int, sold_on date);
    CREATE INDEX ON ticket (tenant);
    CREATE INDEX ON ticket (seller, tenant);
    CREATE INDEX ON ticket (sold_on);
    INSERT INTO ticket SELECT n, n % 30, n % 200, date '2027-01-01' + n % 300 FROM generate_series(1, 3000) n;
    CREATE TABLE seller AS SELECT n AS id, n % 30 AS tenant FROM generate_series(1, 50) n;
    CREATE FUNCTION is_support() RETURNS bool STABLE RETURN current_setting('app.is_support') = 'on';
    CREATE FUNCTION has_sellers() RETURNS bool STABLE RETURN (SELECT count(*) > 99 FROM seller);
    GRANT ALL ON ticket, seller TO PUBLIC;
    ALTER TABLE ticket ENABLE ROW LEVEL SECURITY;
    ANALYZE
"""
GUARDS = ["current_setting('app.is_support') = 'on'", "is_support()", "has_sellers()", "current_user = 'x'"]


def draw_condition(generator, depth=0):
    if depth < 2 and generator.random() < 0.6:
        terms = [draw_condition(generator, depth + 1),
                 generator.choice(GUARDS + [draw_condition(generator, 2)])]
        generator.shuffle(terms)
        return "(" + generator.choice([" OR ", " OR ", " AND "]).join(terms) + ")"
    number = generator.randrange(30)
    return generator.choice([
        "ticket.tenant = current_setting('app.tenant')::int", f"ticket.tenant IN ({number}, 7)",
        f"seller = {number}", f"ticket.id < {number * 10}",
        f"sold_on > timestamptz '2027-10-{number + 1} 12:00+00'",
        "seller IN (SELECT id FROM seller WHERE tenant = current_setting('app.tenant')::int)",
    ])


def draw_use(generator):
    condition = generator.choice(["true", draw_condition(generator)])
    return generator.choice([
        f"SELECT count(*), min(id), max(seller) FROM ticket WHERE {condition}",
        f"SELECT id FROM ticket WHERE {condition} ORDER BY seller, id LIMIT 5",
        f"SELECT count(ticket.id) FROM seller s LEFT JOIN ticket ON seller = s.id AND {condition}",
        f"UPDATE ticket SET sold_on = sold_on WHERE {condition} AND id % 10 = 0",
    ])


@pytest.mark.parametrize("seed", SEEDS)
def test_policies_agree(reference_url, database_url, seed):
    generator = random.Random(seed)
    history = []
    with (contextlib.closing(Server(reference_url)) as reference,
          contextlib.closing(Server(database_url)) as subject):
        def compare(script):
            for text in script.split(";"):
                request = Request(text, ignores_typmods=True)
                expected, actual = reference.execute(request), subject.execute(request)
                history.append(text)
                assert expected == actual and expected.sqlstate is None, ";\n".join(
                    [*history, str(Difference(request, expected, actual))])

        compare(f"{SETUP}; CREATE ROLE policy_user_{seed}; CREATE POLICY base ON ticket USING (id < 0)")
        for _ in range(ROUND_COUNT):
            name = f"p{generator.randrange(2)}"
            kind = generator.choice(["PERMISSIVE"] * 3 + ["RESTRICTIVE"])
            compare(f"RESET ROLE; DROP POLICY IF EXISTS {name} ON ticket;"
                    f"CREATE POLICY {name} ON ticket AS {kind} USING ({draw_condition(generator)});"
                    f"SET ROLE policy_user_{seed}")
            for _ in range(USES_PER_ROUND):
                compare(f"SET app.tenant = {generator.randrange(30)};"
                        f"SET app.is_support = '{generator.choice(['on', 'off', 'off'])}';"
                        f"{draw_use(generator)}")
