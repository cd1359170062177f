"""Portals and pipelines beside transaction control. EXCHANGES also run on PostgreSQL 15."""
import contextlib

import psycopg
import pytest

from support.cluster import wait_until
from wire_client import SYNC, WireClient, make_bind, make_execute, make_extended_query, make_parse, make_query

SETUP = """
    CREATE TABLE t (id int PRIMARY KEY, v int);
    INSERT INTO t VALUES (1, 10), (2, 20);
    CREATE PROCEDURE add_row(id int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (id); COMMIT; END';
    CREATE PROCEDURE get_total(OUT total int) LANGUAGE sql AS 'SELECT 30'
"""

# The messages, and the summary of the replies up to the last ReadyForQuery.
EXCHANGES = {
    "bound_query_shows_no_later_change": (
        make_query("BEGIN") + make_parse("", "SELECT id FROM t ORDER BY id") + make_bind("p", "")
        + make_extended_query("DELETE FROM t") + make_execute("p") + SYNC,
        "C(BEGIN) Z(T) 1 2 1 2 C(DELETE 2) D(1) D(2) C(SELECT 2) Z(T)",
    ),
    "unnamed_query_shows_no_later_change": (
        make_parse("", "DELETE FROM t") + make_bind("p", "") + make_parse("", "SELECT id FROM t ORDER BY id")
        + make_bind("", "") + make_execute("p") + make_execute("") + SYNC,
        "1 2 1 2 C(DELETE 2) D(1) D(2) C(SELECT 2) Z(I)",
    ),
    "move_completes_a_bound_write": (
        make_query("BEGIN") + make_parse("", "UPDATE t SET v = 0 RETURNING id") + make_bind("p", "") + SYNC
        + make_query("MOVE 1 IN p; COMMIT; SELECT max(v) FROM t"),
        "C(BEGIN) Z(T) 1 2 Z(T) C(MOVE 1) C(COMMIT) T(max:23) D(0) C(SELECT 1) Z(I)",
    ),
    "fetch_with_a_row_limit_moves_by_its_whole_count": (
        make_query("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 5)")
        + make_parse("", "FETCH 3 FROM c") + make_bind("p", "") + make_execute("p", 1)
        + make_extended_query("FETCH c") + make_extended_query("CLOSE c") + make_execute("p") + SYNC,
        "C(BEGIN) C(DECLARE CURSOR) Z(T) 1 2 D(1) s 1 2 D(4) C(FETCH 1) 1 2 C(CLOSE CURSOR) "
        "D(2) D(3) C(FETCH 2) Z(T)",
    ),
    "fetch_that_is_suspended_at_the_last_row_moves_past_it": (
        make_query("DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT id FROM t ORDER BY id")
        + make_parse("", "FETCH ALL FROM c") + make_bind("", "") + make_execute("", 2) + SYNC
        + make_extended_query("FETCH PRIOR FROM c") + SYNC,
        "C(DECLARE CURSOR) Z(I) 1 2 D(1) D(2) s Z(I) 1 2 D(2) C(FETCH 1) Z(I)",
    ),
    "fetch_resumes_after_its_cursor_is_closed": (
        make_query("BEGIN; DECLARE c CURSOR FOR SELECT id FROM t ORDER BY id")
        + make_parse("", "FETCH 1 FROM c") + make_bind("p", "") + make_execute("p", 1)
        + make_extended_query("CLOSE c") + make_execute("p") + SYNC,
        "C(BEGIN) C(DECLARE CURSOR) Z(T) 1 2 D(1) s 1 2 C(CLOSE CURSOR) C(FETCH 0) Z(T)",
    ),
    "call_with_a_row_limit": (
        make_parse("", "CALL get_total(NULL)") + make_bind("", "") + make_execute("", 1) + SYNC,
        "1 2 D(30) s Z(I)",
    ),
    "call_after_its_result_type_has_changed": (
        make_parse("", "CALL get_total(NULL)") + SYNC
        + make_query("DROP PROCEDURE get_total;"
                     "CREATE PROCEDURE get_total(OUT total text) LANGUAGE sql AS 'SELECT 31::text'")
        + make_query("CALL get_total(NULL)"),
        "1 Z(I) C(DROP PROCEDURE) C(CREATE PROCEDURE) Z(I) T(total:25) D(31) C(CALL) Z(I)",
    ),
    "pipelined_calls_commit": (
        make_extended_query("CALL add_row(3)") + make_extended_query("CALL add_row(4)") + SYNC,
        "1 2 C(CALL) 1 2 C(CALL) Z(I)",
    ),
    "pipelined_discard_all_is_not_rolled_back": (
        make_query("SET search_path = a") + make_extended_query("DISCARD ALL")
        + make_extended_query("SELECT missing") + SYNC + make_extended_query("SHOW search_path") + SYNC,
        'C(SET) Z(I) 1 2 C(DISCARD ALL) E(42703@8) Z(I) 1 2 D("$user", public) C(SHOW) Z(I)',
    ),
}


@pytest.fixture(params=["database_url", "reference_url"])
def url(request):
    url = request.getfixturevalue(request.param)
    with psycopg.connect(url) as connection:
        connection.execute(SETUP)
    return url


@pytest.mark.parametrize("name", EXCHANGES)
def test_exchange(url, name):
    messages, expected = EXCHANGES[name]
    with contextlib.closing(WireClient(url)) as client:
        assert client.exchange(messages, count=expected.count("Z(")) == expected


def test_bound_query_shows_no_later_commit(url):
    with contextlib.closing(WireClient(url)) as client, psycopg.connect(url, autocommit=True) as writer:
        client.exchange(make_query("BEGIN ISOLATION LEVEL READ COMMITTED"))
        client.exchange(make_parse("", "SELECT count(*) FROM t") + make_bind("p", "") + SYNC)
        writer.execute("DELETE FROM t")
        assert client.exchange(make_execute("p") + SYNC) == "D(2) C(SELECT 1) Z(T)"


def test_earlier_output_does_not_forbid_a_rerun(database_url):
    with contextlib.closing(WireClient(database_url)) as client, psycopg.connect(database_url) as writer:
        writer.execute("CREATE TABLE seat AS SELECT id, repeat('x', 500) AS v FROM generate_series(1, 5) id")
        writer.commit()
        writer.execute("UPDATE seat SET v = 'sold' WHERE id = 5")
        client.send(make_query("SELECT repeat('x', 65000); SELECT v FROM seat FOR UPDATE"))
        wait_until(lambda: writer.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount == 1)
        writer.commit()
        assert client.receive().endswith("D(sold) C(SELECT 5) Z(I)")


def test_pipelined_concurrent_index_build_is_not_rolled_back(database_url):
    with contextlib.closing(WireClient(database_url)) as client:
        client.exchange(make_query(SETUP))
        client.exchange(make_extended_query("CREATE INDEX CONCURRENTLY i ON t (v)")
                        + make_extended_query("SELECT missing") + SYNC)
        query = make_query("SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass")
        assert "D(t)" in client.exchange(query)


@pytest.mark.parametrize("level", ["READ COMMITTED", "REPEATABLE READ"])
def test_second_bound_portal_does_not_forbid_a_rerun(database_url, level):
    with contextlib.closing(WireClient(database_url)) as client, psycopg.connect(database_url) as writer:
        client.exchange(make_query(SETUP))
        writer.execute("UPDATE t SET v = v + 1")
        client.exchange(make_query(f"BEGIN ISOLATION LEVEL {level}"))
        client.exchange(
            make_parse("", "SELECT t.v FROM t LEFT JOIN t u ON u.id = t.v ORDER BY 1 FOR UPDATE OF t")
            + make_bind("p", "") + make_parse("", "SELECT count(*) FROM t") + make_bind("q", "") + SYNC)
        writer.commit()
        assert (client.exchange(make_execute("p") + make_execute("q") + SYNC)
                == "D(11) D(21) C(SELECT 2) D(2) C(SELECT 1) Z(T)")


def test_first_fetch_with_a_row_limit_is_rerun(database_url):
    with contextlib.closing(WireClient(database_url)) as client, psycopg.connect(database_url) as writer:
        client.exchange(make_query(SETUP))
        writer.execute("UPDATE t SET v = 21 WHERE id = 2")
        client.exchange(make_query("BEGIN; DECLARE c CURSOR FOR SELECT v FROM t ORDER BY id FOR UPDATE"))
        writer.commit()
        fetch = make_parse("", "FETCH ALL FROM c") + make_bind("p", "") + make_execute("p", 1)
        assert client.exchange(fetch + make_execute("p") + SYNC) == "1 2 D(10) s D(21) C(FETCH 1) Z(T)"
