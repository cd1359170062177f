"""What a role may do with a table that it can write but not read."""

import psycopg
import pytest


def copy_seat(connection, condition):
    with connection.cursor().copy(f"COPY seat FROM STDIN WHERE {condition}") as copy:
        copy.write_row([1])


def test_reading_needs_the_select_privilege(connection):
    connection.execute("""CREATE TABLE seat (id int); CREATE ROLE loader; GRANT INSERT ON seat TO loader;
                          SET ROLE loader""")
    copy_seat(connection, "true")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        copy_seat(connection, "id > 0")
    for mode in ("ACCESS SHARE", "ROW SHARE"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege), connection.transaction():
            connection.execute(f"LOCK seat IN {mode} MODE")
    with connection.transaction():
        connection.execute("LOCK seat IN ROW EXCLUSIVE MODE")
    connection.execute("RESET ROLE; GRANT SELECT ON seat TO loader; SET ROLE loader")
    copy_seat(connection, "id > 0")
    assert connection.execute("SELECT count(*) FROM seat").fetchone() == (2,)
