"""An index on a routine whose result has changed since its release is rebuilt."""

import psycopg
import pytest

from formats.recorded_clusters import SEMANTICS_0_RELEASE, open_upgraded_database


def test_index_on_routine_with_nullif_is_rebuilt():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION format_day(day date) RETURNS text LANGUAGE plpgsql IMMUTABLE AS
              $$BEGIN RETURN concat(nullif(day, timestamp 'epoch')); END$$;
            CREATE FUNCTION get_key(day date) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT format_day($1)';
            CREATE TABLE show AS SELECT date '2027-01-01' + n AS day FROM generate_series(1, 3000) n;
            CREATE UNIQUE INDEX ON show (get_key(day))""")

    with open_upgraded_database(SEMANTICS_0_RELEASE, prepare) as connection:
        query = "SELECT count(*) FROM show WHERE get_key(day) = get_key('2027-01-02')"
        assert connection.execute(query).fetchone() == (1,)
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO show VALUES ('2027-01-02')")
        connection.execute("INSERT INTO show VALUES ('2027-01-01')")
        assert connection.execute("SELECT * FROM tusker_check('show')").fetchall() == []
