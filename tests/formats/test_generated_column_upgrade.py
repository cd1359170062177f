"""A compute repairs the generated values that an earlier release computed by other rules."""

from formats.recorded_clusters import FORMAT_2_RELEASE, FORMAT_3_RELEASE, open_upgraded_database
from support.cluster import wait_until


def count_wrong_values(connection, table):
    return connection.execute("SELECT sum(violation_count) FROM tusker_check(%s)", [table]).fetchone()[0] or 0


def test_stale_values_are_repaired_without_other_changes():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE TABLE parent (name text COLLATE "C",
                                 folded text GENERATED ALWAYS AS (fold(name)) STORED UNIQUE);
            CREATE TABLE child (folded text REFERENCES parent (folded) ON UPDATE SET NULL);
            INSERT INTO parent VALUES (U&'\\00C9'); INSERT INTO child SELECT folded FROM parent;

            CREATE FUNCTION get_price(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';
            CREATE TABLE seat (id int, price int GENERATED ALWAYS AS (get_price(id)) STORED);
            INSERT INTO seat VALUES (1);
            CREATE OR REPLACE FUNCTION get_price(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';

            CREATE TABLE person (name text COLLATE "C", update_count int DEFAULT 0,
                                 folded text GENERATED ALWAYS AS (fold(name)) STORED PRIMARY KEY);
            CREATE INDEX ON person (name);
            INSERT INTO person SELECT letter || n FROM generate_series(1, 600) n,
              unnest(ARRAY['E', U&'\\00C9']) letter;
            CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN NEW.update_count := NEW.update_count + 1; RETURN NEW; END';
            CREATE TRIGGER count_update BEFORE UPDATE ON person FOR EACH ROW
              EXECUTE FUNCTION count_update()""")

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        # The tables are upgraded in the order of their creation.
        wait_until(lambda: count_wrong_values(connection, "person") == 0)
        assert connection.execute("SELECT count(*), sum(update_count) FROM person").fetchone() == (1200, 0)
        assert connection.execute("SELECT price FROM seat").fetchall() == [(1,)]
        assert connection.execute("SELECT count(*) FROM child JOIN parent USING (folded)").fetchone() == (1,)


def test_values_of_a_routine_with_a_name_are_repaired():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT fold_case($1::name)';
            CREATE TABLE person (label text, folded text GENERATED ALWAYS AS (fold(label)) STORED
                                   UNIQUE DEFERRABLE INITIALLY DEFERRED);
            CREATE TABLE flag (value "char", is_empty bool GENERATED ALWAYS AS (value::char(1) = '') STORED);
            INSERT INTO person VALUES ('É'); INSERT INTO flag VALUES ('')""")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        wait_until(lambda: connection.execute("SELECT folded FROM person").fetchall() == [("é",)])
        assert count_wrong_values(connection, "person") == 0
        wait_until(lambda: count_wrong_values(connection, "flag") == 0)
