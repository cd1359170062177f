"""Prepared statements and cursors with user-defined types survive a move, which also reloads the catalog."""

import psycopg
import pytest
from control_plane_support import move_database


def test_statements_and_cursors_survive(start_cluster):
    cluster = start_cluster("--compute-hosts", "2")
    with psycopg.connect(cluster.create_database("a"), autocommit=True) as connection:
        connection.execute("""
            CREATE EXTENSION citext; CREATE DOMAIN email AS citext CHECK (VALUE LIKE '%@%');
            CREATE TYPE contact AS (address email, flags bit(2));
            CREATE TABLE customer (address email, other contact);
            PREPARE add_customer (email, contact) AS INSERT INTO customer VALUES ($1, $2) RETURNING *;
            EXECUTE add_customer ('A@b', '(c@d,01)');
            DECLARE customers CURSOR WITH HOLD FOR SELECT * FROM customer""")
        query = "SELECT address, other FROM customer WHERE address = %s AND other = '(C@D,01)'::contact"
        expected = [("A@b", "(c@d,01)")]
        assert connection.execute(query, ["a@B"], prepare=True).fetchall() == expected
        move_database(cluster, "a")
        assert connection.execute(query, ["a@B"], prepare=True).fetchall() == expected
        assert connection.execute("FETCH customers").fetchall() == expected
        with pytest.raises(psycopg.errors.CheckViolation):
            connection.execute("EXECUTE add_customer ('a@b', '(c,01)')")
