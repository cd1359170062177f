"""A stored cast to name keeps the collation "C" that it had up to 0.2.0, and an index on one is rebuilt."""

import psycopg
import pytest

from formats.test_index_upgrade import check_duplicate_is_refused, is_index_used
from support.cluster import wait_until
from upgrade.restart import open_upgraded_database
from upgrade.test_rolling_upgrade import FORMAT_2_DIRECTORY, FORMAT_3_DIRECTORY, pytestmark  # noqa: F401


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
        upsert = "INSERT INTO person VALUES ('Ö'), ('é') ON CONFLICT (lower(label::name)) DO NOTHING"
        assert connection.execute(upsert).rowcount == 1
        connection.execute("ALTER TABLE person RENAME label TO title")
        assert 'COLLATE "C"' in connection.execute("SELECT pg_get_viewdef('folded')").fetchone()[0]
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO hall VALUES ('é')")
        connection.execute("INSERT INTO hall VALUES ('Ö')")
        for table in ["person", "hall"]:
            assert connection.execute("SELECT * FROM tusker_check(%s)", [table]).fetchall() == []


def test_stored_cast_to_name_does_not_override_an_explicit_collation():
    key = """lower(label::name || (label COLLATE "default")) || lower(label::name)"""

    def prepare(connection):
        connection.execute(f"""
            CREATE FUNCTION get_key(label text) RETURNS text IMMUTABLE RETURN {key};
            CREATE TABLE person AS SELECT 'É' AS label; CREATE UNIQUE INDEX ON person (get_key(label));
            CREATE VIEW folded AS SELECT {key} AS key, lower((label COLLATE "default")::name) FROM person""")
        assert connection.execute("TABLE folded").fetchall() == [("ééÉ", "é")]

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        assert connection.execute("TABLE folded").fetchall() == [("ééÉ", "é")]
        assert connection.execute("INSERT INTO person VALUES ('É') ON CONFLICT DO NOTHING").rowcount == 0
        assert connection.execute("SELECT * FROM tusker_check('person')").fetchall() == []


def test_stored_conflict_target_with_a_cast_to_name_matches_its_index():
    target = "(lower(label::name)) WHERE upper(label::name) <> 'A'"

    def prepare(connection):
        connection.execute(f"""
            CREATE TABLE person (label text); CREATE UNIQUE INDEX ON person {target};
            CREATE PROCEDURE add_person(text) BEGIN ATOMIC
              INSERT INTO person VALUES ($1) ON CONFLICT {target} DO UPDATE SET label = lower($1::name);
            END;
            CALL add_person('ÉB')""")

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        connection.execute("CALL add_person('ÉB')")
        assert connection.execute("TABLE person").fetchall() == [("Éb",)]


def test_indexes_on_other_names_have_their_rows():
    keys = ["fold_result(label)", "fold_item(label)", "fold_field(label)", "lower(to_name(label))",
            "lower((to_names(label))[1])", 'lower(label::name || (label COLLATE "default"))',
            "fold_parameter(label)", "fold_variable(label)", "fold_column(label)", "fold_cast_item(label)"]

    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION to_name(text) RETURNS name IMMUTABLE LANGUAGE sql AS 'SELECT $1';
            CREATE FUNCTION to_names(text) RETURNS name[] IMMUTABLE LANGUAGE sql
              AS 'SELECT ARRAY[$1]::name[]';
            CREATE FUNCTION fold_result(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN RETURN lower(public.to_name($1)); END';
            CREATE FUNCTION fold_item(text) RETURNS text IMMUTABLE
              RETURN (SELECT lower(x) FROM to_name($1) x);
            CREATE FUNCTION fold_field(text) RETURNS text IMMUTABLE LANGUAGE sql
              AS $$SELECT lower(x) FROM json_to_record(json_build_object('x', $1)) j (x name)$$;
            CREATE FUNCTION fold_parameter(name) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE FUNCTION fold_variable(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'DECLARE login name := $1; BEGIN RETURN lower(login); END';
            CREATE FUNCTION fold_column(text) RETURNS text IMMUTABLE
              RETURN (SELECT lower(x) FROM (SELECT $1::name COLLATE "default" AS x) source);
            CREATE FUNCTION fold_cast_item(text) RETURNS text IMMUTABLE
              RETURN (SELECT lower(x) FROM CAST($1 AS name) x);
            CREATE TABLE person AS SELECT 'É' AS label""")
        for key in keys:
            connection.execute(f"CREATE UNIQUE INDEX ON person ({key})")

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        connection.execute("INSERT INTO person VALUES ('Ö')")
        assert connection.execute("SELECT * FROM tusker_check('person')").fetchall() == []


def test_index_on_a_nested_call_with_an_ascii_name_is_rebuilt():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold_case(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower($1)';
            CREATE FUNCTION get_key(text) RETURNS text LANGUAGE sql IMMUTABLE
              AS $$SELECT fold_case(coalesce($1::name, 'guest'::name))$$;
            CREATE TABLE buyer AS SELECT n AS id, 'user' || n AS login FROM generate_series(1, 499) n;
            INSERT INTO buyer VALUES (500, 'Émile'); CREATE UNIQUE INDEX ON buyer (get_key(login))""")

    with open_upgraded_database(FORMAT_2_DIRECTORY, prepare) as connection:
        connection.execute("SET enable_seqscan = off")
        check_duplicate_is_refused(connection, "buyer")
        wait_until(lambda: is_index_used(connection, "buyer", "get_key(login) = 'Émile'", 500))
        check_duplicate_is_refused(connection, "buyer")
        assert connection.execute("SELECT * FROM tusker_check('buyer')").fetchall() == []


def test_views_with_a_default_collation_beside_a_cast_to_name_keep_their_rows():
    queries = ["""SELECT upper(x) FROM (SELECT (x COLLATE "default")::name FROM t) s""",
               """SELECT upper(x) FROM (SELECT (x COLLATE "default")::name::text FROM t) s""",
               """SELECT upper(unnest(ARRAY[x])::name || (x COLLATE "default")) FROM t""",
               """SELECT upper((to_names(x))[1]) || upper(list_names(x)) FROM t""",
               """SELECT upper((to_names(x))[1]) || (x COLLATE "default") FROM t""",
               """SELECT upper(to_names[1]) || upper(y) FROM t, to_names(x), CAST(x AS name) y"""]
    expected = []

    def prepare(connection):
        connection.execute("""
            CREATE TABLE t AS SELECT 'é' AS x;
            CREATE FUNCTION to_names(text) RETURNS name[] RETURN ARRAY[$1]::name[];
            CREATE FUNCTION list_names(text) RETURNS SETOF name LANGUAGE sql AS 'SELECT $1'""")
        for index, query in enumerate(queries):
            connection.execute(f"CREATE VIEW v{index} AS {query}")
            expected.append(connection.execute(f"TABLE v{index}").fetchall())

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        assert [connection.execute(f"TABLE v{index}").fetchall() for index in range(len(queries))] == expected


def test_indexes_on_changed_types_refuse_duplicates():
    keys = ["flag::char(1)", "fold_dynamic(label)", "fold_array(label)",
            "lower(aliases[1] || label)", "lower((aliases || label::name)[2])",
            "(split_label(label)).key", "fold_by_cursor(label)", "fold_nested(label)"]

    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold_dynamic(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
              DECLARE key text; BEGIN EXECUTE 'SELECT lower($1::name)' INTO key USING $1; RETURN key; END$$;
            CREATE FUNCTION fold_array(text) RETURNS text IMMUTABLE
              RETURN lower(array_to_string('{x}'::name[], ',') || $1);
            CREATE FUNCTION split_label(text, OUT login name, OUT key text) IMMUTABLE LANGUAGE plpgsql
              AS 'BEGIN login := $1; key := lower(login); END';
            CREATE FUNCTION fold_by_cursor(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
              DECLARE c CURSOR (login name) FOR SELECT lower(login); key text;
              BEGIN OPEN c($1); FETCH c INTO key; CLOSE c; RETURN key; END$$;
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
            CREATE FUNCTION fold_nested(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'DECLARE logins _name := ARRAY[$1]; BEGIN RETURN fold(logins[1]); END';
            CREATE TABLE person AS SELECT ''::"char" AS flag, 'É' AS label, '{É}'::name[] AS aliases""")
        for index, key in enumerate(keys):
            connection.execute(f"CREATE TABLE t{index} AS TABLE person")
            connection.execute(f"CREATE UNIQUE INDEX ON t{index} (({key}))")

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        for index, key in enumerate(keys):
            insert = f"INSERT INTO t{index} TABLE person ON CONFLICT DO NOTHING"
            assert connection.execute(insert).rowcount == 0, key


def test_writers_do_not_rebuild_a_unique_index_on_a_routine_without_names():
    definition = """CREATE OR REPLACE FUNCTION fold(email text) RETURNS text IMMUTABLE LANGUAGE plpgsql
                    AS $$BEGIN IF email = 'a' THEN PERFORM pg_sleep({}); END IF; RETURN lower(email); END$$"""

    def prepare(connection):
        connection.execute(definition.format(0))
        connection.execute("CREATE TABLE t AS SELECT 'a' AS email; CREATE UNIQUE INDEX ON t (fold(email))")
        connection.execute(definition.format(600))  # As if the table were large.

    with open_upgraded_database(FORMAT_3_DIRECTORY, prepare) as connection:
        connection.execute("SET statement_timeout = '20s'")
        assert connection.execute("INSERT INTO t VALUES ('b')").rowcount == 1
