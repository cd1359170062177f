"""Every function and operator, given large inputs at one unit, stays under the cap and obeys a timeout."""

import itertools
import os
import time
from pathlib import Path

import psycopg
import pytest

from support.cap_monitor import CapMonitor

ELEMENT_COUNT = int(os.environ.get("TUSKER_LARGE_ELEMENT_COUNT", "100000"))
TIMEOUT_MS = 100
# CPU time, so that a busy machine does not matter. Quadratic work on these inputs takes many seconds.
MAX_CPU_SECONDS = 1
PART_COUNT = 4

NUMBERS = f"FROM generate_series(1, {ELEMENT_COUNT}) n"
JSON_VALUES = [f"SELECT json_agg(n::text) {NUMBERS}", f"SELECT json_object_agg(-n, n) {NUMBERS}"]
TEXT_VALUES = [f"repeat('é', {5 * ELEMENT_COUNT})", "repeat('ü', 15000) || 'é'"]
# Two values for each type.
VALUES = {
    "text": TEXT_VALUES,
    "bpchar": TEXT_VALUES,
    "bytea": TEXT_VALUES,
    "json": JSON_VALUES,
    "jsonb": JSON_VALUES,
    "_text": [f"SELECT array_agg(n) {NUMBERS}", f"SELECT array_agg(-n) {NUMBERS}"],
    "numeric": ["repeat('7', 131000)", "'1.' || repeat('3', 16000)"],
    "int2": ["32767", "1"],
    "int4": ["20000000", "1"],
    "int8": ["32000", "9000000000000000000"],
    "float8": ["1e300", "0.5"],
    "interval": ["'100000 years'", "'1 microsecond'"],
    "timestamp": ["'2000-01-01'", "'200000-01-01'"],
    "timestamptz": ["'2000-01-01'", "'200000-01-01'"],
    "name": ["'UTF8'", "'name'"],
    "bool": ["true", "false"],
}
POLYMORPHIC_TYPES = {
    **dict.fromkeys(("any", "anyelement", "anynonarray", "anycompatible"), "text"),
    **dict.fromkeys(("anyarray", "anycompatiblearray"), "_text"),
}
SIGNATURE_QUERY = """
    SELECT format('%I', proname), prokind = 'w', ARRAY(
        SELECT typname::text FROM unnest(proargtypes::oid[]) WITH ORDINALITY u(oid, n)
        JOIN pg_type USING (oid) ORDER BY n), (SELECT min(oprname) FROM pg_operator WHERE oprcode = p.oid)
    FROM pg_proc p WHERE pronargs > 0 ORDER BY 1, 3
"""
# Inputs that are slow only in one particular shape.
SPECIAL_EXPRESSIONS = [
    "repeat('ab', 1000000) ~ '(a|b)*a(a|b){200}c'",
    "(SELECT string_agg(md5(n::text), '') FROM generate_series(1, 20000) n) ~ '[0-7].{255}x'",
    "regexp_match(repeat('a', 100), repeat('(a?)', 5000))",
    r"repeat('a', 1000) || 'b' ~ '^(a*)*(a*)*\1\2c?b\1'",
    "repeat('a', 500000) ~ '(?=a*b)'",
    "'a' ~ '((a{255}){255}){255}'",
    r"'a' ~* repeat('[\x1-\x1ffff]', 2000)",
    "repeat('a', 500000) LIKE '%' || repeat('_', 100000) || 'b'",
    "repeat('a', 500000) ILIKE '%' || repeat('a_', 100000) || 'b'",
    "to_char(now(), repeat('Month', 300000))",
]


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def generate_expressions(reference):
    yield from SPECIAL_EXPRESSIONS
    for source, target, index in itertools.product(VALUES, VALUES, (0, 1)):
        yield f"(TABLE {source}_{index})::{target}"
    for name, is_window, declared_types, operator in reference.execute(SIGNATURE_QUERY).fetchall():
        types = [POLYMORPHIC_TYPES.get(declared, declared) for declared in declared_types]
        if not VALUES.keys() >= set(types):
            continue
        for indexes in itertools.product((0, 1), repeat=min(len(types), 3)):
            arguments = [
                f"(TABLE {type_name}_{index})" for type_name, index in zip(types, indexes + (1,) * 9)
            ]
            if operator:
                yield f"{''.join(arguments[:-1])} {operator} {arguments[-1]}"
            else:
                yield f"{name}({', '.join(arguments)}){' OVER ()' * is_window}"


@pytest.mark.parametrize("part", range(PART_COUNT))
def test_large_inputs(cluster, database_name, database_url, connection, reference_url, part):
    with psycopg.connect(reference_url, autocommit=True) as reference:
        for server, name in itertools.product((reference, connection), ("pg_trgm", "pgcrypto", "uuid-ossp")):
            server.execute(f'CREATE EXTENSION "{name}"')
        expressions = list(generate_expressions(reference))[part::PART_COUNT]
    for type_name, values in VALUES.items():
        for index, value in enumerate(values):
            connection.execute(f"CREATE TABLE {type_name}_{index} AS SELECT ({value})::{type_name} AS value")
    cluster.resize_database(database_name, 1, 1)
    connection.execute(f"SET statement_timeout = {TIMEOUT_MS}")
    pid = cluster.get_database_status(database_name)["pid"]
    failures = []
    success_count = 0
    with CapMonitor(cluster, database_name, database_url) as monitor:
        for expression in expressions:
            start_seconds = read_cpu_seconds(pid)
            violation_count = len(monitor.violations)
            try:
                connection.execute(f"SELECT count(value) FROM (SELECT {expression} AS value) AS result")
                success_count += 1
            except psycopg.Error as error:
                assert error.sqlstate not in (None, "XX000"), f"{expression}: {str(error)[:200]}"
            cpu_seconds = read_cpu_seconds(pid) - start_seconds
            if cpu_seconds > MAX_CPU_SECONDS or len(monitor.violations) > violation_count:
                failures.append(f"{expression}: {cpu_seconds:.1f} s, {monitor.violations[violation_count:]}")
        print(*failures, sep="\n")
    assert not failures
    assert success_count > 300


def test_advisory_locks_are_released_oldest_first_in_linear_time(cluster, database_name, connection):
    keys = "FROM generate_series(1, 60000) key"
    connection.execute(f"SELECT count(pg_advisory_lock(key)) {keys}")
    pid = cluster.get_database_status(database_name)["pid"]
    start_seconds = read_cpu_seconds(pid)
    assert connection.execute(f"SELECT bool_and(pg_advisory_unlock(key)) {keys}").fetchone() == (True,)
    assert read_cpu_seconds(pid) - start_seconds < MAX_CPU_SECONDS
    assert connection.execute("SELECT FROM pg_locks WHERE locktype = 'advisory'").rowcount == 0


def test_timeout_does_not_wait_for_a_password_hash(connection):
    """The bound is relative to a hash's own time, so it follows the machine's load."""
    connection.execute("CREATE EXTENSION pgcrypto")
    query = "SELECT crypt('secret', gen_salt('bf', 13))"
    start_time = time.monotonic()
    password_hash = connection.execute(query).fetchone()[0]
    hash_seconds = time.monotonic() - start_time
    connection.execute("SET statement_timeout = 10")
    start_time = time.monotonic()
    for _ in range(10):
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(query)
    assert time.monotonic() - start_time < 5 * hash_seconds
    connection.execute("RESET statement_timeout")
    assert connection.execute("SELECT crypt('secret', %s)", [password_hash]).fetchone()[0] == password_hash
