"""A truncated identifier gets PostgreSQL's notice."""

import psycopg
import pytest

NAME = "N" * 64
STATEMENTS = [
    f"SELECT 1 AS {NAME}",
    f"SELECT 1 AS {NAME[1:]}, '{NAME}' /* {NAME} */",
    f'SELECT 1 AS "{"a b " * 16}", 2 AS {"é" * 32}',
    'SELECT 1 AS "{0}", 2 AS "{0}x"'.format('ab""' * 21),
    f"DO $$BEGIN EXECUTE 'SELECT 1 AS ' || repeat('n', {len(NAME)}); END$$",
]


def list_notices(url, statement, is_prepared):
    notices = []
    with psycopg.connect(url, autocommit=True) as connection:
        connection.add_notice_handler(
            lambda notice: notices.append((notice.severity, notice.sqlstate, notice.message_primary)))
        for _ in range(2):
            connection.execute(statement, prepare=is_prepared)
    return notices


@pytest.fixture(scope="module")
def reference_url(postgresql):
    return postgresql.create_database()


@pytest.mark.parametrize("is_prepared", [False, True])
@pytest.mark.parametrize("statement", STATEMENTS, ids=["word", "none", "quoted", "doubled_quotes", "dynamic"])
def test_truncated_identifier_is_reported(module_database_url, reference_url, statement, is_prepared):
    assert (list_notices(module_database_url, statement, is_prepared)
            == list_notices(reference_url, statement, is_prepared))
