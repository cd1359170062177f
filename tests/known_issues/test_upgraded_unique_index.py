"""Open bugs of the upgrade of indexes on routines."""

import contextlib

import psycopg
import pytest

from formats.make_archive import DATABASE_NAME, reserve_ports
from formats.make_definitions_archive import CALLER_SETTINGS_ARCHIVE
from support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="until its rebuild, the index compares the earlier release's keys")
def test_keys_that_only_the_new_collation_makes_equal_are_refused():
    with Cluster(ports=reserve_ports(), archive=CALLER_SETTINGS_ARCHIVE) as cluster:
        with psycopg.connect(cluster.run("db", "url", DATABASE_NAME).stdout.strip()) as connection:
            # The rebuild needs this search path, and then waits for the transaction.
            connection.execute("SET search_path = util, public; LOCK TABLE member IN ROW EXCLUSIVE MODE")
            with contextlib.suppress(psycopg.errors.UniqueViolation), connection.transaction():
                connection.execute("INSERT INTO member VALUES (501, 'mile')")
            rows = connection.execute("SELECT id FROM member WHERE get_word_key(login) = 'mile'").fetchall()
            assert rows == [(500,)]
