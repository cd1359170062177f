"""Prepared statements, routines and cursors beside moves and other sessions."""

import psycopg
import pytest
from control_plane_support import move_database


def test_prepared_statement_keeps_its_literals_in_a_move(start_cluster):
    two_hosts = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with psycopg.connect(two_hosts.create_database("a"), autocommit=True) as connection:
        connection.execute("CREATE TABLE show (id int UNIQUE); INSERT INTO show VALUES (1); ANALYZE show")
        connection.execute("SET timezone = 'UTC'")
        connection.execute("""PREPARE times AS
            SELECT '2027-03-01'::timestamptz, 'now'::timestamp, '10:00'::timetz FROM show""")
        expected_row = connection.execute("EXECUTE times").fetchone()
        connection.execute("CREATE TYPE state AS ENUM ('free', 'held')")
        connection.execute("PREPARE states AS SELECT 'free'::state; PREPARE held AS SELECT 'held'::state")
        connection.execute("ALTER TYPE state RENAME VALUE 'free' TO 'open'")
        connection.execute("ALTER TYPE state RENAME VALUE 'held' TO 'free'")
        connection.execute("SET timezone = 'Asia/Tokyo'")
        for _ in range(2):
            move_database(two_hosts, "a")
            assert connection.execute("EXECUTE times").fetchone() == expected_row
            assert connection.execute("EXECUTE states").fetchone() == ("open",)
            assert connection.execute("EXECUTE held").fetchone() == ("free",)
        connection.execute("ALTER TABLE show ADD note text")
        move_database(two_hosts, "a")
        start_time, prepare_time, _ = connection.execute("EXECUTE times").fetchone()
        assert start_time < expected_row[0] and prepare_time > expected_row[1]


def test_regclass_literal_of_a_standard_body_takes_no_lock(connection, database_url):
    connection.execute("""CREATE TABLE seat (); SET lock_timeout = '100ms';
        CREATE FUNCTION is_seat(id oid) RETURNS bool RETURN id = 'seat'::regclass;
        CREATE FUNCTION count_seats() RETURNS int RETURN (SELECT count(*) FROM seat
                                                         WHERE 'seat'::regclass > 0)
    """)
    (seat_oid,) = connection.execute("SELECT 'seat'::regclass::oid").fetchone()
    with psycopg.connect(database_url) as holder:
        holder.execute("ALTER TABLE seat RENAME TO old_seat; CREATE TABLE seat ()")
        assert connection.execute("SELECT is_seat(%s)", [seat_oid]).fetchone() == (True,)
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SELECT count_seats()")
    assert connection.execute("SELECT is_seat(%s), count_seats()", [seat_oid]).fetchone() == (True, 0)


def test_holdable_cursor_without_side_effects_allows_an_increment(connection, database_url):
    connection.execute("""CREATE TABLE total (id int PRIMARY KEY, value int); INSERT INTO total VALUES (1, 0);
                          CREATE TABLE seat AS SELECT generate_series(1, 3) AS id""")
    with psycopg.connect(database_url) as reader:
        reader.execute("DECLARE draws CURSOR WITH HOLD FOR SELECT random() FROM seat")
        reader.execute("FETCH 1 FROM draws")
        connection.execute("UPDATE total SET value = value + 1")
        increment = "UPDATE total SET value = value + 1 WHERE id = 1 RETURNING value"
        assert reader.execute(increment).fetchone() == (2,)
        assert reader.execute("FETCH ALL FROM draws").rowcount == 2


def test_names_of_ended_custom_settings_leave_room_for_new_ones(connection):
    for first in range(0, 4000, 500):
        names = f"generate_series({first}, {first + 499})"
        connection.execute(f"SELECT set_config('app.name_' || number, 'a', true) FROM {names} number")
    assert connection.execute("SHOW app.name_0").fetchone() == ("",)


def test_missing_call_forms_are_reported_as_unsupported(connection):
    connection.execute("CREATE TABLE post (id int); CREATE FUNCTION get_rank(post) RETURNS int RETURN 1")
    for statement in [
        "SELECT id FROM post GROUP BY id ORDER BY post.count",
        "SELECT post.get_rank FROM post",
        "CREATE TRIGGER skip BEFORE UPDATE ON post FOR EACH ROW "
        "EXECUTE FUNCTION suppress_redundant_updates_trigger()",
    ]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(statement)
