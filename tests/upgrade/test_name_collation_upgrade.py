"""A stored cast to name keeps the collation "C" that it had up to 0.2.0."""

import psycopg
import pytest

from upgrade.restart import open_upgraded_database
from upgrade.test_rolling_upgrade import FORMAT_3_DIRECTORY, pytestmark  # noqa: F401


def test_stored_casts_to_name_keep_their_meaning():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE RETURN lower($1::name);
            CREATE FUNCTION fold_by_body(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN lower($1::name); END';
            CREATE TABLE person (label text CHECK (lower(label::name) <> 'ö'),
                                 folded text GENERATED ALWAYS AS (lower(name(label))) STORED);
            CREATE UNIQUE INDEX ON person (lower(label::name));
            CREATE VIEW folded AS SELECT lower(label::name), fold(label) FROM person;
            CREATE TABLE hall (label text); CREATE UNIQUE INDEX ON hall (fold_by_body(label));
            INSERT INTO person VALUES ('É'); INSERT INTO hall VALUES ('É')""")

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        assert connection.execute("TABLE folded").fetchall() == [("É", "É")]
        assert connection.execute("SELECT lower(label::name) FROM person").fetchall() == [("é",)]
        connection.execute("INSERT INTO person VALUES ('Ö'), ('é'); ALTER TABLE person RENAME label TO title")
        assert 'COLLATE "C"' in connection.execute("SELECT pg_get_viewdef('folded')").fetchone()[0]
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO hall VALUES ('é')")
        connection.execute("INSERT INTO hall VALUES ('Ö')")
        for table in ["person", "hall"]:
            assert connection.execute("SELECT * FROM tusker_check(%s)", [table]).fetchall() == []
