"""An upgrade keeps the indexes right that depend on settings or on changed collations."""

import psycopg
import pytest

from formats.make_archive import DATABASE_NAME, reserve_ports
from formats.make_definitions_archive import CALLER_SETTINGS_ARCHIVE, EXPRESSION_COLLATIONS_ARCHIVE
from support.cluster import Cluster, wait_until

CALLER_SETTINGS = "SET search_path = util, public; SET TimeZone = 'Asia/Tokyo'; SET shop.salt = '!'"


def is_index_used(connection: psycopg.Connection, table: str, condition: str, expected_id: int) -> bool:
    query = f"SELECT id FROM {table} WHERE {condition}"
    is_used = "Index Cond" in str(connection.execute("EXPLAIN " + query).fetchall())
    assert connection.execute(query).fetchall() == [(expected_id,)]
    return is_used


def check_duplicate_is_refused(connection: psycopg.Connection, table: str) -> None:
    with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
        connection.execute(f"INSERT INTO {table} SELECT * FROM {table} WHERE id = 500")


def test_indexes_that_depend_on_their_callers_settings_wait_for_reindex() -> None:
    conditions = {
        "visit": ("get_day(visited_at) = '2020-01-08'", 7),
        "early_visit": ("get_day(visited_at) <= '2020-01-08' AND get_day(visited_at) = '2020-01-08'", 7),
        "account": ("get_key(login) = 'émile'", 500),
        "buyer": ("get_name_key(login) = 'émile'", 500),
        "seller": ("get_variable_key(login) = 'Émile'", 500),
        "guest": ("add_salt(login) = 'Émile!'", 500),
        "member": ("get_word_key(login) = 'mile'", 500),
    }
    with Cluster(ports=reserve_ports(), archive=CALLER_SETTINGS_ARCHIVE) as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(CALLER_SETTINGS + "; SET enable_seqscan = off")
            for table, (condition, expected_id) in conditions.items():
                assert not is_index_used(connection, table, condition, expected_id)
                if table != "early_visit":  # Its index is not unique.
                    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="Run REINDEX"):
                        connection.execute(f"INSERT INTO {table} SELECT * FROM {table} WHERE id = 500")
                connection.execute(f"REINDEX TABLE {table}")
                assert is_index_used(connection, table, condition, expected_id)
                if table != "early_visit":
                    check_duplicate_is_refused(connection, table)
                assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []
            with pytest.raises(psycopg.errors.UniqueViolation):
                connection.execute("INSERT INTO member VALUES (501, 'mile')")


def check_rebuilt_index(connection: psycopg.Connection, table: str, condition: str) -> None:
    wait_until(lambda: is_index_used(connection, table, condition, 500))
    check_duplicate_is_refused(connection, table)
    assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []


def test_indexes_with_name_constants_or_record_fields_are_rebuilt() -> None:
    conditions = {
        "account": "lower(coalesce(login, 'guest'::name)) = 'Émile'",
        "buyer": "lower(coalesce(login, name('guest'))) = 'Émile'",
        "seller": "get_key(login) = 'Émile'",
        "guest": "id = 500 AND lower(coalesce(login, name 'guest')) <> 'émile'",
        "member": """lower((CASE WHEN id > 0 THEN ROW(login COLLATE "C") END).f1) = 'Émile'""",
    }
    with Cluster(ports=reserve_ports(), archive=EXPRESSION_COLLATIONS_ARCHIVE) as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute("SET enable_seqscan = off")
            for table in conditions:
                check_duplicate_is_refused(connection, table)
            for table, condition in conditions.items():
                check_rebuilt_index(connection, table, condition)
