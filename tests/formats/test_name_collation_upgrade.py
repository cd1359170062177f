"""A stored cast to name keeps the collation "C" that it had up to 0.2.0, and an index on one is rebuilt."""

import psycopg
import pytest

from formats.recorded_clusters import (
    FORMAT_2_RELEASE,
    FORMAT_3_RELEASE,
    open_upgraded_database,
    open_upgraded_shop,
)
from formats.test_index_upgrade import check_duplicate_is_refused, is_index_used
from support.cluster import wait_until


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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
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

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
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

    def read_views(connection):
        return [connection.execute(f"TABLE v{index}").fetchall() for index in range(len(queries))]

    def prepare(connection):
        connection.execute("""
            CREATE TABLE t AS SELECT 'é' AS x;
            CREATE FUNCTION to_names(text) RETURNS name[] RETURN ARRAY[$1]::name[];
            CREATE FUNCTION list_names(text) RETURNS SETOF name LANGUAGE sql AS 'SELECT $1'""")
        for index, query in enumerate(queries):
            connection.execute(f"CREATE VIEW v{index} AS {query}")
        return read_views(connection)

    with open_upgraded_shop(FORMAT_3_RELEASE, prepare) as (_, connection, expected):
        assert read_views(connection) == expected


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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        for index, key in enumerate(keys):
            insert = f"INSERT INTO t{index} TABLE person ON CONFLICT DO NOTHING"
            assert connection.execute(insert).rowcount == 0, key


def test_indexes_that_reach_a_changed_type_indirectly_refuse_duplicates():
    keys = ["append_default(label)", '"quoted""fold"(label)', "to_flag(blank)::bpchar", "pad_result(blank)",
            "pad_variable(blank)", "pad_parameter(flag)", "fold_aliases(label)"]

    def prepare(connection):
        connection.execute("""
            CREATE TABLE person AS SELECT ''::"char" AS flag, 'É' AS label, '' AS blank;
            CREATE TABLE account (aliases name[]);
            CREATE FUNCTION "quoted""fold"(text) RETURNS text IMMUTABLE LANGUAGE sql
              AS 'SELECT lower($1::name)';
            CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1::name)';
            CREATE FUNCTION append_default(text, text DEFAULT fold('É'::text)) RETURNS text IMMUTABLE
              LANGUAGE sql AS 'SELECT $1 || $2';
            CREATE FUNCTION to_flag(text) RETURNS "char" IMMUTABLE LANGUAGE sql AS 'SELECT $1';
            CREATE FUNCTION pad_result(text) RETURNS bpchar IMMUTABLE LANGUAGE sql
              AS 'SELECT public.to_flag($1)::bpchar';
            CREATE FUNCTION pad_variable(text) RETURNS bpchar IMMUTABLE LANGUAGE plpgsql
              AS 'DECLARE flag public.person.flag%TYPE := $1; BEGIN RETURN flag::bpchar; END';
            CREATE FUNCTION pad_parameter("char") RETURNS bpchar IMMUTABLE LANGUAGE sql
              AS 'SELECT $1::bpchar';
            CREATE FUNCTION fold_aliases(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
              AS 'DECLARE list public.account.aliases%TYPE := ARRAY[$1]; BEGIN RETURN lower(list::text); END'
            """)
        for index, key in enumerate(keys):
            connection.execute(f"CREATE TABLE t{index} AS TABLE person")
            connection.execute(f"CREATE UNIQUE INDEX ON t{index} (({key}))")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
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

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        connection.execute("SET statement_timeout = '20s'")
        assert connection.execute("INSERT INTO t VALUES ('b')").rowcount == 1


def test_writers_do_not_compare_a_unique_index_on_a_routine_with_only_the_word_name():
    definition = """CREATE OR REPLACE FUNCTION get_key(profile jsonb) RETURNS text IMMUTABLE LANGUAGE plpgsql
        AS $$DECLARE name text := profile->>'name'; -- The display name.
        BEGIN IF name = 'a' THEN {}; END IF; RETURN lower(name); END$$"""

    def prepare(connection):
        connection.execute(definition.format("NULL"))
        connection.execute("""CREATE TABLE t AS SELECT '{"name": "a"}'::jsonb AS profile;
            CREATE UNIQUE INDEX ON t (get_key(profile))""")
        connection.execute(definition.format("RAISE 'the stored row was read'"))

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        insert = """INSERT INTO t VALUES ('{"name": "É"}'), ('{"name": "é"}') ON CONFLICT DO NOTHING"""
        assert connection.execute(insert).rowcount == 1


NAME_SCHEMA = """
    CREATE TYPE mood AS ENUM ('calm');
    CREATE TABLE t (x text, login name, logins name[], codes name[] COLLATE "C", state mood);
    INSERT INTO t VALUES ('é', 'é', '{é}', '{é}', 'calm');
    CREATE FUNCTION shout(value text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT upper($1)';
    CREATE FUNCTION to_name(text) RETURNS name RETURN $1;
    CREATE FUNCTION to_names(text) RETURNS name[] RETURN ARRAY[$1]::name[];
    CREATE FUNCTION list_names(text) RETURNS SETOF name LANGUAGE sql AS 'SELECT $1';
    CREATE FUNCTION split_name(text, OUT a name, OUT b name[]) LANGUAGE sql
      AS 'SELECT $1, ARRAY[$1]::name[]';
    CREATE VIEW mixed AS SELECT logins::text AS plain, upper(logins::text) || login AS joined FROM t"""
NAME_QUERIES = [
    "SELECT upper(logins::text), upper(codes::text), upper(logins[1]), upper(logins[1:1]::text) FROM t",
    "SELECT upper(array_to_string(logins, ',')), upper('{é}'::name[]::text) FROM t",
    "SELECT upper((logins || login)::text), upper(logins::text || x) FROM t",
    "SELECT upper(upper(logins::text) || login), initcap(lower(upper(logins::text)) || x) FROM t",
    "SELECT logins::text ILIKE '{É}', logins::text ~* 'É', logins::text ~* ANY (ARRAY['É']) FROM t",
    "SELECT '{É}' ILIKE ANY (SELECT logins::text FROM t), 'É' ILIKE ALL (SELECT * FROM list_names(x)) FROM t",
    r"SELECT substring(logins::text FROM '\w'), regexp_replace(logins::text, '\w', 'x', 'g') FROM t",
    r"SELECT part, regexp_split_to_table(logins::text, '\w') FROM t, regexp_matches(logins::text, '\w') part",
    "SELECT shout(logins::text), shout(value => logins::text) FROM t",
    "SELECT upper(ARRAY[x]::name[]::text), upper(to_names(x)::text), upper((ARRAY[x]::name[])[1]) FROM t",
    "SELECT s FROM t, shout(logins::text) s",
    "SELECT upper(each), upper(a), upper(b::text) FROM t, list_names(x) each, split_name(x)",
    "SELECT upper(a), upper(b::text) FROM t, ROWS FROM (to_name(x), to_names(x)) r (a, b)",
    """SELECT upper(a) FROM (SELECT login COLLATE "default" AS a FROM t) s""",
    """SELECT upper(a) FROM t, to_name(x COLLATE "default") a""",
    "SELECT upper(array_agg(login)::text), upper(min(logins)::text) FROM t",
    "SELECT upper(ARRAY(SELECT 'é'::name)::text)",
    "SELECT upper(a::text), upper(b::text) FROM (SELECT ARRAY[login], logins FROM t OFFSET 0) s (a, b)",
    "SELECT upper(logins::text), count(*) FROM t GROUP BY logins::text ORDER BY upper(logins::text)",
    "WITH s AS (SELECT logins FROM t UNION SELECT logins FROM t) SELECT upper(logins::text) FROM s",
    """SELECT upper(a) FROM json_to_record('{"a": "é"}') j (a name)""",
    "SELECT upper((t).logins::text), upper(first_value(logins) OVER ()::text) FROM t",
    "SELECT upper(logins::text), 't'::regclass::text FROM t WHERE state = 'calm' AND EXISTS (TABLE pg_class)",
    "SELECT upper(plain), upper(joined || 'é') FROM mixed",
]


def test_views_on_names_keep_their_rows_through_a_schema_change_and_a_new_definition():
    def read_views(connection, prefix):
        return [(query, connection.execute(f"TABLE {prefix}{index}").fetchall())
                for index, query in enumerate(NAME_QUERIES)]

    def prepare(connection):
        connection.execute(NAME_SCHEMA)
        for index, query in enumerate(NAME_QUERIES):
            columns = ", ".join(f"c{number}" for number in range(connection.execute(query).pgresult.nfields))
            connection.execute(f"CREATE VIEW v{index} ({columns}) AS {query}")
        return read_views(connection, "v")

    with open_upgraded_shop(FORMAT_3_RELEASE, prepare) as (_, connection, expected):
        assert read_views(connection, "v") == expected
        for index in range(len(NAME_QUERIES)):
            definition = connection.execute(f"SELECT pg_get_viewdef('v{index}')").fetchone()[0]
            connection.execute(f"CREATE VIEW restored{index} AS {definition}")
        assert read_views(connection, "restored") == expected
        connection.execute("ALTER TABLE t RENAME logins TO aliases")
        assert read_views(connection, "v") == expected


def test_table_expressions_on_an_array_of_names_keep_their_meaning():
    is_changed = "lower(logins::text) <> logins::text"

    def prepare(connection):
        connection.execute(f"""
            CREATE TABLE person (logins name[] CHECK ({is_changed}),
                                 folded text GENERATED ALWAYS AS (lower(logins::text)) STORED,
                                 label text DEFAULT lower('{{Ä}}'::name[]::text), is_marked bool);
            CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql
              AS 'BEGIN new.is_marked := true; RETURN new; END';
            CREATE TRIGGER mark BEFORE INSERT ON person FOR EACH ROW
              WHEN (lower(new.logins::text) <> new.logins::text) EXECUTE FUNCTION mark();
            ALTER TABLE person ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY visible ON person USING ({is_changed});
            INSERT INTO person VALUES ('{{É}}')""")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        connection.execute("INSERT INTO person VALUES ('{Ö}'); UPDATE person SET logins = logins")
        rows = connection.execute("SELECT folded, label, is_marked FROM person ORDER BY 1").fetchall()
        assert rows == [("{é}", "{ä}", True), ("{ö}", "{ä}", True)]


def test_new_definitions_on_names_keep_their_meaning_after_a_restart(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("""CREATE FUNCTION fold(name[]) RETURNS text RETURN lower($1::text);
            CREATE VIEW folded AS SELECT lower('{É}'::name[]::text), fold('{É}')""")
    cluster.run("down")
    cluster.run("up")
    with psycopg.connect(url) as connection:
        assert connection.execute("TABLE folded").fetchall() == [("{É}", "{É}")]


@pytest.mark.parametrize("body", ["RETURN lower($1)", "BEGIN ATOMIC SELECT lower($1); END"],
                         ids=["return", "atomic"])
def test_earlier_standard_body_keeps_its_arguments_collation(body):
    definition = f"FUNCTION fold(text) RETURNS text IMMUTABLE {body}"
    query = """SELECT fold('É' COLLATE "C")"""

    def prepare(connection):
        connection.execute(f"""CREATE {definition}; CREATE TABLE person (code text COLLATE "C");
            CREATE UNIQUE INDEX ON person (fold(code)); INSERT INTO person VALUES ('É'), ('é')""")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        assert connection.execute(query).fetchall() == [("É",)]
        connection.execute(f"CREATE OR REPLACE {definition}")
        assert connection.execute("SELECT * FROM tusker_check('person')").fetchall() == []
        dumped = connection.execute("SELECT pg_get_functiondef('fold'::regproc)").fetchone()[0]
        for statement, expected in [(dumped, "É"), (f"CREATE {definition}", "é")]:
            connection.execute(f"DROP FUNCTION fold CASCADE; {statement}")
            assert connection.execute(query).fetchall() == [(expected,)]


def test_earlier_standard_body_with_an_array_of_names_takes_its_arguments_collation():
    def prepare(connection):
        connection.execute("""
            CREATE FUNCTION fold(text, name[]) RETURNS text IMMUTABLE RETURN lower($1 || $2::text);
            CREATE TABLE person AS SELECT 'É'::name AS login, '{É}'::name[] AS aliases;
            CREATE UNIQUE INDEX ON person (fold(login, aliases))""")

    with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
        assert connection.execute("SELECT fold(login, aliases) FROM person").fetchall() == [("É{É}",)]
        assert connection.execute("INSERT INTO person TABLE person ON CONFLICT DO NOTHING").rowcount == 0


@pytest.mark.parametrize("release", [FORMAT_2_RELEASE, FORMAT_3_RELEASE])
def test_a_repeated_definition_leaves_its_index_right(release):
    routines = [("aliases", "name[]", "lower($1::text)"), ("label", "text", "lower($1::name)"),
                ("code", "text", "lower($1)"),
                ("first", "text, text DEFAULT lower('É'::text::name)", "$1 || $2"),
                ("second", "text, text DEFAULT lower('{É}'::name[]::text)", "$1 || $2")]

    def define_routines(connection):
        for column, type_name, body in routines:
            connection.execute(f"""CREATE OR REPLACE FUNCTION fold_{column}({type_name}) RETURNS text
                                   IMMUTABLE RETURN {body}""")

    def prepare(connection):
        define_routines(connection)
        for column, _, _ in routines:
            connection.execute(f"""
                CREATE TABLE t_{column} (aliases name[], label text, code text COLLATE "C", first text,
                                         second text);
                INSERT INTO t_{column} VALUES ('{{É}}', 'É', 'É', 'a', 'a');
                CREATE UNIQUE INDEX ON t_{column} (fold_{column}({column}))""")

    def check_duplicates_are_refused(connection):
        for column, _, _ in routines:
            insert = f"INSERT INTO t_{column} TABLE t_{column} ON CONFLICT DO NOTHING"
            assert connection.execute(insert).rowcount == 0, column

    with open_upgraded_database(release, prepare) as connection:
        check_duplicates_are_refused(connection)
        connection.execute("COMMENT ON FUNCTION fold_code IS 'folds a code'")
        define_routines(connection)
        check_duplicates_are_refused(connection)
