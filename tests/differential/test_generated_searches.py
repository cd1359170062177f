"""Random searches through inverted indexes act as on PostgreSQL, between random writes and schema changes.

TUSKER_SEARCH_SEEDS sets the range of seeds, such as 0:500.
"""

import json
import os
import random

import psycopg
import pytest

from support.clients import run_client, run_psql

SEEDS = range(*map(int, os.environ.get("TUSKER_SEARCH_SEEDS", "0:2").split(":")))
SETUP = """
    CREATE EXTENSION pg_trgm;
    CREATE EXTENSION btree_gin;
    CREATE TABLE item (id int {key}, venue int, name text, tags int[], details jsonb);
    CREATE INDEX ON item USING {method} (name {method}_trgm_ops);
    CREATE INDEX ON item USING gin (venue, tags);
    CREATE INDEX ON item USING gin (details);
    CREATE INDEX ON item USING gin ((details -> 'a'::text) jsonb_path_ops) WHERE venue > 5
"""


def draw_text(generator, alphabet="abcdefgAB -"):
    return "".join(generator.choices(alphabet, k=generator.randrange(9)))


def draw_json(generator, depth=0):
    if depth > 1 or generator.random() < 0.3:
        return generator.choice([1, 1.0, 2, "a", "b", "1", None, True])
    children = [draw_json(generator, depth + 1) for _ in range(generator.randrange(3))]
    return generator.choice([children, {generator.choice("abcd"): child for child in children}])


def draw_values(generator):
    values = [generator.randrange(30), draw_text(generator),
              "{" + ",".join(generator.choices([*"123456789", "NULL"], k=generator.randrange(4))) + "}",
              json.dumps(draw_json(generator))]
    return ["NULL" if generator.random() < 0.03 else f"'{value}'" for value in values]


def draw_condition(generator):
    venue, name, tags, details = draw_values(generator)
    like = draw_text(generator, [*"abcdB %%%_", "\\a"])
    regex = draw_text(generator, [*"abcdB .", "(abc|fed)", "a?", "(bcd)+", "[ab]", "^", "$"])
    if generator.random() < 0.3:
        return f"({draw_condition(generator)} {generator.choice(['AND', 'OR'])} {draw_condition(generator)})"
    return generator.choice([
        f"venue {generator.choice(['=', '<', '>='])} {venue}", f"{venue} > venue", f"venue IN (1, {venue})",
        f"name LIKE '{like}'", f"name ILIKE '%{like}%'", f"name LIKE ANY (ARRAY['abc%', '{like}'])",
        f"name ~* '{regex}'", f"name % {name}", f"{name} <% name",
        f"tags {generator.choice(['@>', '<@', '&&', '='])} {tags}", f"{tags} @> tags", f"{tags} <@ tags",
        f"details @> {details}", f"{details} <@ details", f"(details -> 'a' @> {details} AND venue > 5)",
        "details ? 'a'", "details ?| '{1,d,NULL}'", "details ?& '{a,b,NULL}'",
        "tags && ARRAY(SELECT generate_series(9, 400))",
    ])


def draw_insert(generator, ids):
    rows = ", ".join(f"({number}, {', '.join(draw_values(generator))})" for number in ids)
    return (f"INSERT INTO item VALUES {rows} ON CONFLICT (id) DO UPDATE "
            "SET name = item.name || excluded.name, tags = excluded.tags, details = excluded.details")


def draw_change(generator):
    return generator.choice([
        draw_insert(generator, generator.sample(range(1500), 50)),
        f"DELETE FROM item WHERE id % 9 = 0 AND {draw_condition(generator)}",
        f"UPDATE item SET id = id + {generator.randrange(1, 10**4) * 2000} WHERE {draw_condition(generator)}",
        f"UPDATE item SET tags = tags || 3, name = name || 'abc' WHERE {draw_condition(generator)}",
        generator.choice(["REINDEX TABLE item", "ALTER TABLE item ALTER id TYPE bigint USING id + 0"]),
    ])


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_searches(database_url, reference_url, seed):
    generator = random.Random(seed)
    with psycopg.connect(database_url) as subject, psycopg.connect(reference_url) as reference:
        def compare(text):
            cursors = [connection.execute(text) for connection in (subject, reference)]
            actual, expected = [each.fetchall() if each.description else each.rowcount for each in cursors]
            assert actual == expected, text

        compare(SETUP.format(key=["PRIMARY KEY", "UNIQUE"][seed % 2], method=["gin", "gist"][seed % 3 == 1]))
        reference.execute("SET enable_bitmapscan = off; SET enable_indexscan = off")
        compare(draw_insert(generator, range(generator.choice([300, 1300]))))
        indexed_count = 0
        for _ in range(20):
            compare("SAVEPOINT s")
            compare(draw_change(generator))
            compare(generator.choice(["ROLLBACK TO s", "RELEASE s", "COMMIT"]))
            for _ in range(25):
                query = f"SELECT count(*), sum(id::int8) FROM item WHERE {draw_condition(generator)}"
                compare(query)
                indexed_count += "Index Cond" in str(subject.execute("EXPLAIN " + query).fetchall())
            assert subject.execute("SELECT * FROM tusker_check('item')").fetchall() == []
        assert indexed_count > 250
        compare("COMMIT")
        run_psql(database_url, "DROP TABLE item;\n" + run_client("pg_dump", "--no-owner", database_url))
        compare("SELECT indexdef FROM pg_indexes WHERE tablename = 'item' ORDER BY indexname")
        run_psql(database_url, "COPY item FROM STDIN;\n-1\t1\tcopied\t{1,2}\t[1]\n\\.\n"
                               "CREATE INDEX CONCURRENTLY ON item USING gin (tags)")
        compare("COMMIT")
        assert subject.execute("SELECT * FROM tusker_check('item')").fetchall() == []
