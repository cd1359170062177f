"""Functions of large values stay within the memory cap: they succeed, or fail with 53200 at a fixed size."""

import psycopg
import pytest

from support.cap_monitor import CapMonitor

# {n} is a number of bytes.
EXPRESSIONS = [
    "('[' || repeat('1,', {n} / 2) || '1]')::jsonb::text",
    "('[' || repeat('1e9999,', {n} / 3000) || '1]')::jsonb::text",
    "jsonb_build_object('a', repeat('x', {n}))::text",
    "to_json(repeat(chr(1), {n} / 2))::text",
    "(select jsonb_object_agg(-n, n)::text from generate_series(1, {n} / 20) n)",
    "(select json_agg(repeat('x', 100))::text from generate_series(1, {n} / 100))",
    "jsonb_pretty(('[[[[[[[[' || repeat('1,', {n} / 16) || '1]]]]]]]]')::jsonb)",
    "upper(repeat('x', {n}))",
    "quote_literal(repeat('''', {n}))",
    "encode(repeat('\\000', {n} / 4)::bytea, 'escape')",
    "encode(convert_to(repeat('x', {n}), 'UTF8'), 'hex')",
    "row(array[row(repeat('\"', {n} / 4))::text])::text",
    "format('%s%1$L', repeat('x', {n}))",
    "regexp_replace(repeat('ab', {n} / 2), 'b+a$', '')",
    "(repeat('9', 60000)::numeric * repeat('9', 60000)::numeric)::text",
]


def run_expressions(connection, expressions, byte_count):
    for expression in expressions:
        try:
            yield connection.execute(f"select length({expression.format(n=byte_count)})").fetchone()[0]
        except psycopg.errors.OutOfMemory:
            yield None


@pytest.mark.parametrize("size_mib, max_units", [(1, 2), (16, 2), (16, 64)])
def test_large_values_stay_within_the_cap(cluster, size_mib, max_units):
    fits = (size_mib, max_units) != (16, 2)  # Otherwise each refusal may follow a wait of 10 s.
    name = cluster.make_database_name()
    url = cluster.create_database(name, min_units=2, max_units=max_units)
    with psycopg.connect(url, autocommit=True) as connection, CapMonitor(cluster, name, url):
        lengths = list(run_expressions(connection, EXPRESSIONS if fits else EXPRESSIONS[:2], size_mib << 20))
    cluster.drop_database(name)
    assert all(lengths) or not fits, lengths
