"""The definitions and indexes that earlier releases stored keep their meaning."""

import psycopg
import pytest

from formats.make_archive import DATABASE_NAME, DIRECTORY, reserve_ports
from formats.make_definitions_archive import ARCHIVE, ROUTINE_INDEXES_ARCHIVE
from support.clients import run_client, run_psql
from support.cluster import Cluster, wait_until

READS = """
    TABLE first_report; TABLE report; TABLE row_report; TABLE net_sale; TABLE similar_customer;
    SELECT get_total(100), double_value(2);
    BEGIN;
    INSERT INTO invoice VALUES (1, DEFAULT, 'hello'), (10, DEFAULT, 'hello') RETURNING amount;
    ROLLBACK;
"""
SCHEMA_CHANGES = """
    CREATE FUNCTION fee(int) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT 0';
    ALTER FUNCTION fee(numeric) RENAME TO compute_fee;
    ALTER TYPE state RENAME TO seat_state;
    ALTER TABLE sale RENAME net TO old_net;
    ALTER TABLE sale RENAME gross TO net;
    ALTER TABLE customer RENAME full_name TO net;
    ALTER TABLE customer ADD name text;
    ALTER TABLE invoice RENAME id TO number;
    ALTER TABLE owner RENAME city TO name;
"""
INDEXED_CONDITIONS = {
    "account_prefix": "substring(name FROM 'a|ab') = 'ab'",
    "account_local_time": "opened_at AT TIME ZONE 'MSK' = '2012-01-02 04:00'",
}

# Patterns that only the library of 0.1.0 accepted, each with a text that matches and one that does not.
RE2_PATTERNS = [
    (r"^[\x{41}-\x{5A}]\x{e9}$", "Aé", "aé"),
    ("^(?P<digits>[0-9]+)$", "12", "a"),
    ("^a(?i:b)c(?i)d", "aBcD", "aBCD"),
    ("^(a(?i)b)c", "aBc", "aBC"),
    ("^[[:^alpha:]]+$", "1-", "1a"),
    ("^.{1,1000}$", "a" * 1000, "a" * 1001),
    ("^a{1$", "a{1", "a"),
    ("^*a$?", "bab", "b"),
]


def check_re2_patterns(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for pattern, matching_text, other_text in RE2_PATTERNS:
            query = "SELECT %s ~ pattern, %s ~ pattern FROM (SELECT %s::text AS pattern) given"
            row = connection.execute(query, [matching_text, other_text, pattern]).fetchone()
            assert row == (True, False), pattern


def check_indexes(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SET enable_seqscan = off")
        for (index_name, condition), row_count in zip(INDEXED_CONDITIONS.items(), (300, 1)):
            query = f"SELECT count(*) FROM account WHERE {condition}"

            def is_index_used() -> bool:
                assert connection.execute(query).fetchone() == (row_count,)
                return index_name in str(connection.execute("EXPLAIN " + query).fetchall())

            wait_until(is_index_used)
            assert connection.execute(query).fetchone() == (row_count,)
        connection.execute("SELECT tusker_check('account')")
        connection.execute("INSERT INTO account VALUES (0, 'a-b.c')")
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("INSERT INTO account VALUES (-1, 'a/b')")


def test_earlier_definitions_keep_their_meaning(postgresql) -> None:
    def create_reference() -> str:
        # PostgreSQL refuses the pattern that 0.1.0 accepted.
        scripts = "".join((DIRECTORY / f"definitions_{number}.sql").read_text() for number in (1, 2))
        reference_url = postgresql.create_database()
        run_psql(reference_url, scripts.replace(r"[\w-.]", r"[\w.-]"))
        return reference_url

    def restore_dump() -> str:
        restored_url = postgresql.create_database()
        run_psql(restored_url, run_client("pg_dump", "--no-owner", url).replace(r"[\w-.]", r"[\w.-]"))
        return restored_url

    expected = run_psql(create_reference(), READS)
    with Cluster(ports=reserve_ports(), archive=ARCHIVE) as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        check_indexes(url)
        check_re2_patterns(url)
        assert run_psql(url, READS) == expected
        assert run_psql(restore_dump(), READS) == expected
        with psycopg.connect(url, autocommit=True) as connection:
            for statement in ("ALTER TABLE sale DROP net", "DROP FUNCTION fee", "DROP TYPE state"):
                with pytest.raises(psycopg.errors.DependentObjectsStillExist):
                    connection.execute(statement)
        run_psql(url, SCHEMA_CHANGES)
        assert run_psql(url, READS) == expected
        assert run_psql(restore_dump(), READS) == expected


def test_earlier_indexes_on_routines_are_rebuilt() -> None:
    expected_rows = {
        "SELECT id FROM account WHERE normalize_login(login) = 'Émile'": [(1,)],
        "SELECT count(*) FROM seat WHERE get_rank(id) > 0 AND get_rank(id) < 3": [(1,)],
        "SELECT id FROM buyer WHERE fold_name(login) = 'émile'": [(1,)],
    }
    with Cluster(ports=reserve_ports(), archive=ROUTINE_INDEXES_ARCHIVE) as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("SET enable_seqscan = off; SET search_path = shop, public")
            index_names = ("account_login", "seat_rank", "buyer_login")
            for index_name, (query, rows) in zip(index_names, expected_rows.items()):

                def is_index_used() -> bool:
                    with pytest.raises(psycopg.errors.UniqueViolation):
                        connection.execute("INSERT INTO account VALUES (0, 'Émile')")
                    is_used = index_name in str(connection.execute("EXPLAIN " + query).fetchall())
                    assert connection.execute(query).fetchall() == rows
                    return is_used

                wait_until(is_index_used)
            connection.execute("INSERT INTO seat VALUES (1)")
            for table in ("account", "seat", "buyer"):
                assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []
