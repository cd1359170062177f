"""pg_dump from PostgreSQL into Tusker, and from Tusker into both."""

import concurrent.futures
import itertools
import pathlib
import re
import threading

import psycopg
import pytest

from support.clients import run_client, run_psql

SCHEMA = (pathlib.Path(__file__).parent / "ticketing_schema.sql").read_text(encoding="utf-8")
RELATIONS = ["event", "seat", "billing.invoice", "audit_log", "availability", "sold_out", "event_size"]
SELL_SEAT = """
    WITH sold AS (UPDATE seat SET state = 'sold'
                  WHERE event_id = %(event)s AND number = %(number)s RETURNING *),
      counted AS (UPDATE event SET sold_count = sold_count + 1 WHERE id = %(event)s)
    INSERT INTO billing.invoice (event_id, seat_number) SELECT event_id, number FROM sold"""


def dump_database(url, *flags):
    text = run_client("pg_dump", "--no-owner", "--no-privileges", *flags, url)
    return re.sub(r"^\\(un)?restrict .*\n", "", text, flags=re.MULTILINE)  # These lines hold a random key.


def read_contents(url):
    contents = {
        name: sorted(run_psql(url, f"COPY (SELECT * FROM {name}) TO STDOUT").splitlines())
        for name in RELATIONS
    }
    contents["sequences"] = run_psql(
        url, "COPY (SELECT sequencename, last_value FROM pg_sequences ORDER BY 1) TO STDOUT"
    )
    return contents


@pytest.fixture
def second_database_url(cluster):
    name = cluster.make_database_name()
    yield cluster.create_database(name)
    cluster.drop_database(name)


def test_round_trip_preserves_schema_and_data(postgresql, reference_url, database_url):
    run_psql(reference_url, SCHEMA)
    run_psql(database_url, dump_database(reference_url))
    assert read_contents(database_url) == read_contents(reference_url)

    restored_url = postgresql.create_database()
    run_psql(restored_url, dump_database(database_url))
    assert read_contents(restored_url) == read_contents(reference_url)
    assert dump_database(restored_url, "--schema-only") == dump_database(reference_url, "--schema-only")


def test_dump_without_flags_restores_without_an_error(database_url, second_database_url):
    run_psql(database_url, SCHEMA)
    run_psql(second_database_url, run_client("pg_dump", database_url))
    assert read_contents(second_database_url) == read_contents(database_url)


def test_a_dumped_trigger_depends_on_its_table(database_url, tmp_path):
    """Otherwise `pg_restore --jobs` can create the trigger before it loads the rows."""
    run_psql(database_url, """
        CREATE TABLE t (id int PRIMARY KEY);
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION f()""")
    path = str(tmp_path / "dump")
    run_client("pg_dump", "--format=custom", "--file", path, database_url)
    listing = run_client("pg_restore", "--list", "--verbose", path)
    table_id = re.search(r"^(\d+); .* TABLE public t ", listing, re.MULTILINE)[1]
    assert table_id in re.search(r" TRIGGER public t g .*\n;\s*depends on:(.*)", listing)[1].split()


def test_counter_declaration_survives_a_dump(database_url, second_database_url):
    run_psql(database_url, "CREATE TABLE t (id int PRIMARY KEY, n int); ALTER TABLE t ALTER n SET (counter)")
    run_psql(second_database_url, dump_database(database_url))
    with psycopg.connect(second_database_url) as connection:
        plan = connection.execute("EXPLAIN UPDATE t SET n = n + 1 WHERE id = 1").fetchall()
    assert "Row Lock: INCREMENT" in str(plan)


def test_archive_restores_in_parallel_and_over_itself(database_url, second_database_url, tmp_path):
    run_psql(database_url, SCHEMA)
    dump_database(database_url, "--format=custom", f"--file={tmp_path}/archive")
    for flags in (["--jobs=4"], ["--clean", "--single-transaction"]):
        run_client(
            "pg_restore",
            "--no-owner",
            "--exit-on-error",
            *flags,
            "-d",
            second_database_url,
            tmp_path / "archive",
        )
        assert read_contents(second_database_url) == read_contents(database_url)


def test_dump_under_load_is_consistent(database_url, second_database_url, reference_url):
    run_psql(database_url, SCHEMA)
    has_sold = threading.Event()
    is_done = threading.Event()

    def sell_seats(event_id):
        with psycopg.connect(database_url, autocommit=True) as connection:
            for number in itertools.takewhile(lambda _: not is_done.is_set(), range(1, 1001)):
                connection.execute(SELL_SEAT, {"event": event_id, "number": number})
                has_sold.set()

    with concurrent.futures.ThreadPoolExecutor() as pool:
        sellers = [pool.submit(sell_seats, event_id) for event_id in range(1, 5)]
        try:
            assert has_sold.wait(timeout=30)
            dump = dump_database(database_url)
        finally:
            is_done.set()
        for seller in sellers:
            seller.result()

    for url in (second_database_url, reference_url):
        run_psql(url, dump)
        with psycopg.connect(url) as connection:
            counts = connection.execute(
                """SELECT sum(sold_count), (SELECT count(*) FROM seat WHERE state = 'sold'),
                                             (SELECT count(*) FROM billing.invoice) FROM event"""
            ).fetchone()
        assert counts[0] == counts[1] == counts[2] > 1000
    assert read_contents(second_database_url) == read_contents(reference_url)
