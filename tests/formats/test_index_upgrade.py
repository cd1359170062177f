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


def check_kept_index(connection: psycopg.Connection, table: str, condition: str, expected_id: int) -> None:
    wait_until(lambda: is_index_used(connection, table, condition, expected_id))
    assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []


def check_index_with_nested_collation(connection: psycopg.Connection, table: str, function: str) -> None:
    condition = f"{function}(login) = 'Émile'"
    # The transaction's lock delays the rebuild.
    with connection.transaction():
        connection.execute(f"LOCK TABLE {table} IN ROW EXCLUSIVE MODE")
        check_duplicate_is_refused(connection, table)
        connection.execute(f"INSERT INTO {table} VALUES (501, 'Öz')")
        assert not is_index_used(connection, table, condition, 500)
    wait_until(lambda: is_index_used(connection, table, condition, 500))
    check_duplicate_is_refused(connection, table)
    assert is_index_used(connection, table, f"{function}(login) = 'Öz'", 501)
    assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []


def check_unverifiable_index(connection: psycopg.Connection) -> None:
    condition = "add_salt(login) = 'Émile!'"
    assert not is_index_used(connection, "guest", condition, 500)
    check_duplicate_is_refused(connection, "guest")
    connection.execute("REINDEX INDEX guest_key")
    assert is_index_used(connection, "guest", condition, 500)


def test_indexes_keep_their_callers_settings() -> None:
    with Cluster(ports=reserve_ports(), archive=CALLER_SETTINGS_ARCHIVE) as cluster:
        url = cluster.run("db", "url", DATABASE_NAME).stdout.strip()
        with psycopg.connect(url, autocommit=True) as connection:
            connection.execute(CALLER_SETTINGS + "; SET enable_seqscan = off")
            assert not is_index_used(connection, "guest", "add_salt(login) = 'Émile!'", 500)
            check_kept_index(connection, "visit", "get_day(visited_at) = '2020-01-08'", 7)
            condition = "get_day(visited_at) <= '2020-01-08' AND get_day(visited_at) = '2020-01-08'"
            check_kept_index(connection, "early_visit", condition, 7)
            check_kept_index(connection, "account", "get_key(login) = 'émile'", 500)
            check_kept_index(connection, "buyer", "get_name_key(login) = 'émile'", 500)
            check_index_with_nested_collation(connection, "seller", "get_variable_key")
            check_unverifiable_index(connection)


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


def test_keys_that_only_the_new_collation_makes_equal_are_refused():
    with Cluster(ports=reserve_ports(), archive=CALLER_SETTINGS_ARCHIVE) as cluster:
        with psycopg.connect(cluster.run("db", "url", DATABASE_NAME).stdout.strip()) as connection:
            # The compute's own rebuild needs this search path, and then waits for the transaction.
            connection.execute("SET search_path = util, public; LOCK TABLE member IN ROW EXCLUSIVE MODE")
            with pytest.raises(psycopg.errors.UniqueViolation), connection.transaction():
                connection.execute("INSERT INTO member VALUES (501, 'mile')")
            rows = connection.execute("SELECT id FROM member WHERE get_word_key(login) = 'mile'").fetchall()
            assert rows == [(500,)]
