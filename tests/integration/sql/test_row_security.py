"""Hidden rows stay hidden in errors, COPY, EXPLAIN and rechecks, and policies survive an import."""

import concurrent.futures

import psycopg
import pytest

from support.clients import run_psql

SCHEMA = """
    CREATE EXTENSION btree_gist;
    CREATE TABLE note (id int PRIMARY KEY, tenant int, body text, pages int4range,
                       EXCLUDE USING gist (pages WITH &&, tenant WITH =) WHERE (id > 0));
    INSERT INTO note VALUES (1, 1, '10', '[1,5)'), (2, 2, 'secret', '[1,5)');
    CREATE POLICY by_tenant ON note USING (tenant + 0 = 1);
    ALTER TABLE note ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
"""


def test_copy_applies_policies(connection, database_url):
    connection.execute(SCHEMA)
    assert run_psql(database_url, "COPY note (body) TO STDOUT").split() == ["10"]
    with pytest.raises(psycopg.errors.FeatureNotSupported), connection.cursor().copy("COPY note FROM STDIN"):
        pass
    connection.execute("SET row_security = off")
    with pytest.raises(psycopg.errors.InsufficientPrivilege), connection.cursor().copy("COPY note TO STDOUT"):
        pass


def test_errors_and_estimates_show_no_hidden_row(connection):
    connection.execute(SCHEMA)
    with pytest.raises(psycopg.errors.ExclusionViolation) as violation:
        connection.execute("INSERT INTO note VALUES (3, 1, '', '(,)')")
    assert violation.value.diag.message_detail is None
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(
            "INSERT INTO note VALUES (2, 1) ON CONFLICT (id) DO UPDATE SET id = 3 WHERE note.body::int > 0")
    assert "rows=" not in connection.execute("EXPLAIN SELECT * FROM note WHERE id > 1").fetchone()[0]


def test_row_that_is_hidden_during_a_lock_wait_is_skipped(connection, database_url):
    connection.execute(SCHEMA + "ALTER POLICY by_tenant ON note WITH CHECK (true)")
    with (psycopg.connect(database_url, autocommit=True) as other,
          concurrent.futures.ThreadPoolExecutor() as pool):
        other.execute("SET default_transaction_isolation = 'read committed'")
        connection.execute("BEGIN; UPDATE note SET tenant = 3, body = 'secret'")
        update = pool.submit(other.execute, "UPDATE note SET tenant = 1 WHERE body::int > 0 RETURNING *")
        concurrent.futures.wait([update], timeout=0.3)
        connection.execute("COMMIT")
        assert update.result().fetchall() == []


def test_import_keeps_policies_and_exclusion_constraints(cluster, reference_url):
    run_psql(reference_url, SCHEMA)
    url = cluster.run("db", "import", "secured", "--from", reference_url).stdout.strip()
    with psycopg.connect(url) as imported:
        assert imported.execute("SELECT id FROM note").fetchall() == [(1,)]
    describe = "\\pset tuples_only off\n\\d note"
    assert "POLICY" in run_psql(url, describe)
    assert run_psql(url, describe) == run_psql(reference_url, describe)


def test_policy_with_sql_functions_uses_an_index(connection):
    connection.execute("""
        CREATE TABLE sale (id int PRIMARY KEY, shop int);
        CREATE INDEX sale_by_shop ON sale (shop);
        INSERT INTO sale SELECT g, g / 2 FROM generate_series(1, 5000) g;
        CREATE FUNCTION get_shop() RETURNS int LANGUAGE sql AS $$ SELECT current_setting('app.shop')::int $$;
        CREATE FUNCTION is_own(shop int) RETURNS bool LANGUAGE sql AS 'SELECT shop = get_shop()';
        ALTER TABLE sale ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY by_shop ON sale USING (is_own(shop));
        SET app.shop = 7""")
    plan = str(connection.execute("EXPLAIN SELECT id FROM sale").fetchall())
    assert "sale_by_shop" in plan and "is_own" not in plan
    assert connection.execute("SELECT id FROM sale ORDER BY id").fetchall() == [(14,), (15,)]


def test_policies_follow_the_owners_memberships(connection, database_url):
    connection.execute("""
        CREATE ROLE staff; CREATE ROLE reader;
        CREATE TABLE document (id int, reader name);
        INSERT INTO document VALUES (1, current_user), (2, 'staff'), (3, 'pg_database_owner'), (4, 'reader');
        ALTER TABLE document ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY by_membership ON document USING (pg_has_role(reader, 'member'));
        CREATE POLICY without_first ON document AS RESTRICTIVE TO staff USING (id > 1)""")

    def list_ids():
        return [row[0] for row in connection.execute("SELECT id FROM document ORDER BY id")]

    assert list_ids() == [1, 3]
    connection.execute("GRANT staff TO CURRENT_USER")
    assert list_ids() == [2, 3]
    assert connection.execute("SELECT roleid::regrole::text FROM pg_auth_members").fetchall() == [("staff",)]
    connection.execute("REVOKE staff FROM CURRENT_USER")
    assert list_ids() == [1, 3]
    connection.execute("GRANT staff TO CURRENT_USER; DROP OWNED BY staff; DROP ROLE staff")
    assert connection.execute("TABLE pg_auth_members").fetchall() == []


@pytest.mark.parametrize("protection", ["ALTER TABLE ticket ENABLE ROW LEVEL SECURITY",
                                        "REVOKE ALL ON ticket FROM clerk"])
def test_error_of_referential_action_shows_no_hidden_row(connection, protection):
    connection.execute(f"""
        CREATE ROLE clerk;
        CREATE TABLE category (id int PRIMARY KEY);
        CREATE TABLE ticket (code text CHECK (code > ''), category_id int NOT NULL REFERENCES category
                             ON DELETE SET NULL);
        INSERT INTO category VALUES (1);
        INSERT INTO ticket VALUES ('hidden', 1);
        GRANT ALL ON category, ticket TO clerk;
        {protection}""")
    for role_name, expected_detail in [("NONE", "Failing row contains (hidden, null)."), ("clerk", None)]:
        with pytest.raises(psycopg.errors.NotNullViolation) as violation:
            connection.execute(f"SET ROLE {role_name}; DELETE FROM category")
        assert violation.value.diag.message_detail == expected_detail


def test_only_triggers_inside_a_referential_action_ignore_force(connection):
    connection.execute("""
        CREATE TABLE event (id int PRIMARY KEY);
        CREATE TABLE ticket (event_id int REFERENCES event ON DELETE CASCADE);
        CREATE TABLE total (tenant int, deleted_count int);
        INSERT INTO event VALUES (1), (2), (3); INSERT INTO ticket TABLE event;
        INSERT INTO total VALUES (1, 0), (2, 0);
        ALTER TABLE total ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE POLICY by_tenant ON total USING (tenant = 1);
        CREATE FUNCTION count_deletion() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE total SET deleted_count = deleted_count + 1; RETURN OLD; END';
        CREATE TRIGGER count_deletion BEFORE DELETE ON ticket FOR EACH ROW EXECUTE FUNCTION count_deletion();
        DELETE FROM ticket WHERE event_id = 1; DELETE FROM event WHERE id = 2; DELETE FROM ticket""")
    with pytest.raises(psycopg.errors.UndefinedObject):
        connection.execute("SET ignores_forced_row_security = on")
    assert connection.execute("TABLE total").fetchall() == [(1, 3)]
    connection.execute("ALTER TABLE total NO FORCE ROW LEVEL SECURITY")
    assert connection.execute("SELECT * FROM total ORDER BY 1").fetchall() == [(1, 3), (2, 1)]
