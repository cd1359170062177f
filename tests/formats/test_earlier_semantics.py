"""A definition of an earlier release keeps its meaning, or is refused if that meaning was not stored."""

import psycopg
import pytest
from psycopg.errors import InvalidObjectDefinition, ObjectNotInPrerequisiteState, UniqueViolation

from formats.make_archive import DATABASE_NAME, reserve_ports
from formats.make_definitions_archive import SEMANTICS_ARCHIVE
from support.clients import run_client, run_psql
from support.cluster import Cluster, wait_until

WRITER_OPTIONS = "-c shop.salt=! -c enable_seqscan=off"


@pytest.fixture(scope="module")
def upgraded_cluster():
    with Cluster(ports=reserve_ports(), archive=SEMANTICS_ARCHIVE) as cluster:
        yield cluster


@pytest.fixture
def url(upgraded_cluster):
    return upgraded_cluster.run("db", "url", DATABASE_NAME).stdout.strip()


@pytest.fixture
def connection(url):
    with psycopg.connect(url, autocommit=True, options=WRITER_OPTIONS) as opened:
        yield opened


def assert_table_is_consistent(connection, table):
    assert connection.execute("SELECT tusker_check(%s)", [table]).fetchall() == []


def test_ambiguous_views_are_refused_until_replaced(connection):
    for view in ("archived_order", "archived_fee", "captured_by_alias", "captured_row", "captured_in_lateral",
                 "captured_before_rename"):
        with pytest.raises(InvalidObjectDefinition, match="is ambiguous"):
            connection.execute(f"TABLE {view}")
    connection.execute("""ALTER TABLE public.orders ADD note text; ALTER TABLE fee RENAME net TO old_net;
                          ALTER TABLE fee RENAME gross TO net; COMMENT ON VIEW archived_order IS 'edited'""")
    with pytest.raises(InvalidObjectDefinition, match="is ambiguous"):
        connection.execute("DELETE FROM archived_order")
    (dumped_query,) = connection.execute("SELECT pg_get_viewdef('archived_order')").fetchone()
    with pytest.raises(psycopg.errors.UndefinedTable):
        connection.execute(dumped_query)
    connection.execute("""CREATE OR REPLACE VIEW archived_order AS SELECT id FROM public.orders
        WHERE EXISTS (SELECT FROM archive.orders WHERE archive.orders.id = public.orders.id)""")
    assert connection.execute("SELECT * FROM archived_order, archived_fee").fetchall() == [(1, 5)]


def test_unambiguous_views_work(connection):
    for view in "same_table separate_operands uncorrelated_item inner_column later_archived_order".split():
        assert connection.execute(f"TABLE {view}").fetchall() == [(1,)], view


def test_interval_default_without_unit_is_refused_until_replaced(connection):
    with pytest.raises(InvalidObjectDefinition, match='"duration" is ambiguous'):
        connection.execute("INSERT INTO hold VALUES (1)")
    connection.execute("ALTER TABLE hold ALTER duration SET DEFAULT '15'")
    row = connection.execute("INSERT INTO hold VALUES (1) RETURNING duration::text, grace::text").fetchone()
    assert row == ("00:15:00", "00:02:00")


def test_index_with_back_reference_is_rebuilt(connection):
    """The stored entry of 'a' says that it matches."""
    wait_until(lambda: connection.execute("SELECT tusker_check('code')").fetchall() == [])


def check_widening_nullif(url):
    with psycopg.connect(url, autocommit=True, options="-c TimeZone=UTC") as connection:
        query = "SELECT day::text, starts::text, get_delay('2027-03-01', '2027-03-02')::text FROM other_day"
        assert connection.execute(query).fetchall() == [
            ("2027-03-01 00:00:00", "2027-03-02 00:00:00+00", "1 day")
        ]
        with pytest.raises(UniqueViolation, match=r"Key \(NULLIF"):
            connection.execute("INSERT INTO event VALUES ('2027-03-01', '2027-03-09')")
        with connection.transaction(force_rollback=True):
            insert = "INSERT INTO event VALUES ('2027-03-05', '2027-03-09') RETURNING note, label"
            assert connection.execute(insert).fetchone() == ("NULLIF(", "0")


def test_nullif_keeps_its_stored_type(upgraded_cluster, url, postgresql):
    check_widening_nullif(url)
    function = run_psql(url, "SELECT pg_get_functiondef('get_delay'::regproc)", "-At")
    dump = function + ";" + run_client("pg_dump", "--no-owner", "-t", "event", "-t", "other_day", url)
    assert "widening" not in dump
    restored_url = postgresql.create_database()
    run_psql(restored_url, dump)
    check_widening_nullif(restored_url)
    run_psql(url, """
        CREATE INDEX ON event (nullif(day, starts + interval '1 day'));
        CREATE VIEW new_day AS SELECT nullif(day, starts) AS day FROM event""")
    for change in ("", "ALTER TABLE event RENAME day TO first_day"):
        run_psql(url, change)
        # A clone loads the stored definitions again.
        clone_name = f"clone_{len(change)}"
        upgraded_cluster.run("db", "clone", DATABASE_NAME, clone_name)
        clone_url = upgraded_cluster.run("db", "url", clone_name).stdout.strip()
        check_widening_nullif(clone_url)
        assert run_psql(clone_url, "TABLE new_day; SELECT tusker_check('event')", "-At") == "2027-03-01\n"


@pytest.mark.parametrize("statement", [
    "INSERT INTO member VALUES (3, 'mile')",
    "INSERT INTO member VALUES (2, '') ON CONFLICT (id) DO UPDATE SET login = 'mile'",
    "INSERT INTO member VALUES (3, 'mile') ON CONFLICT (get_key(login)) DO UPDATE SET note = ''",
    "UPDATE member SET login = 'mile' WHERE id = 2",
    "UPDATE account SET login = 'mile' WHERE login = 'zoe'",
])
def test_a_unique_index_that_could_not_be_rebuilt_takes_no_entry(connection, statement):
    with pytest.raises(ObjectNotInPrerequisiteState, match="Run REINDEX"):
        connection.execute(statement)
    with pytest.raises(UniqueViolation), connection.transaction(force_rollback=True):
        connection.execute("REINDEX TABLE member; REINDEX TABLE profile")
        connection.execute(statement.replace("DO UPDATE SET note = ''", "DO UPDATE SET id = 2"))


def test_such_an_index_refuses_a_copy_but_not_other_changes(connection):
    with pytest.raises(ObjectNotInPrerequisiteState, match="Run REINDEX"):
        with connection.cursor().copy("COPY member (id, login) FROM STDIN") as copy:
            copy.write_row((3, "mile"))
    with connection.transaction(force_rollback=True):
        assert connection.execute("UPDATE member SET note = 'has the same key' WHERE id = 1").rowcount == 1
        assert connection.execute("DELETE FROM member").rowcount == 2


def test_stored_duplicates_can_be_deleted(connection):
    with pytest.raises(UniqueViolation, match="is duplicated"):
        connection.execute("REINDEX TABLE guest")
    connection.execute("DELETE FROM guest WHERE login = 'mile'; REINDEX TABLE guest")
    connection.execute("INSERT INTO guest VALUES ('zoe')")
    with pytest.raises(UniqueViolation):
        connection.execute("INSERT INTO guest VALUES ('Ömile')")
    assert_table_is_consistent(connection, "guest")
