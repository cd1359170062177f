"""Foreign keys between char and varchar, where PostgreSQL leaves a child without a parent."""

import psycopg
import pytest


def test_cascade_refuses_a_key_that_the_child_cannot_store(connection):
    connection.execute("""
        CREATE TABLE country (code varchar(3) PRIMARY KEY);
        CREATE TABLE venue (code char(3) REFERENCES country ON UPDATE CASCADE);
        INSERT INTO country VALUES ('a');
        INSERT INTO venue VALUES ('a')""")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        connection.execute("UPDATE country SET code = 'a '")
    connection.execute("UPDATE country SET code = 'b'")
    assert connection.execute("TABLE venue").fetchall() == [("b  ",)]
