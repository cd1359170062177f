"""The functions that a schema change calls cannot leave orphans or wrong index entries in its table."""

import psycopg
import pytest

SCHEMA_CHANGES = [
    "ALTER TABLE child ALTER value TYPE int USING pass_value(value)",
    "ALTER TABLE child ADD extra int DEFAULT run_action(3)",
    "ALTER TABLE child ADD extra int GENERATED ALWAYS AS (pass_value(value)) STORED",
    "CREATE INDEX ON child (pass_value(value))",
    "REINDEX TABLE child",
    "ALTER TABLE child ADD PRIMARY KEY (id)",
]
ACTIONS = [
    "DELETE FROM parent WHERE id = 1",
    "UPDATE parent SET id = 9 WHERE id = 1",
    "DELETE FROM child WHERE id = 1",
]


@pytest.fixture
def child_connection(connection):
    connection.execute("""
        CREATE TABLE parent (id int PRIMARY KEY);
        INSERT INTO parent VALUES (1), (2), (3), (4);
        CREATE TABLE child (
          id int, parent_id int REFERENCES parent ON DELETE CASCADE ON UPDATE SET NULL, value int);
        INSERT INTO child VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3);
        SET shop.action = 'SELECT 1';
        CREATE FUNCTION run_action(value int) RETURNS int LANGUAGE plpgsql
          AS $$BEGIN IF value = 3 THEN EXECUTE current_setting('shop.action'); END IF; RETURN value; END$$;
        CREATE FUNCTION pass_value(int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT run_action($1)';
        CREATE INDEX ON child (parent_id, pass_value(value))""")
    return connection


def test_write_to_the_changing_table_is_refused(child_connection):
    for action in ACTIONS:
        child_connection.execute("SELECT set_config('shop.action', %s, false)", [action])
        for schema_change in SCHEMA_CHANGES:
            with pytest.raises(psycopg.errors.ObjectInUse):
                child_connection.execute(schema_change)
    child_connection.execute("SET shop.action = 'SELECT 1'")
    query = "SELECT count(*) FROM child JOIN parent ON parent.id = parent_id"
    assert child_connection.execute(query).fetchone() == (3,)
    assert child_connection.execute("SELECT tusker_check('child')").fetchall() == []


def test_concurrent_build_refuses_a_change_of_its_current_row(child_connection):
    child_connection.execute("SET shop.action = 'DELETE FROM parent WHERE id = 3'")
    with pytest.raises(psycopg.errors.ObjectInUse):
        child_connection.execute("CREATE INDEX CONCURRENTLY ON child (pass_value(value))")
    child_connection.execute("SET shop.action = 'DELETE FROM parent WHERE id = 1'")
    child_connection.execute("CREATE INDEX CONCURRENTLY ON child (pass_value(value))")
    assert child_connection.execute("SELECT id FROM child ORDER BY id").fetchall() == [(2,), (3,)]
    assert child_connection.execute("SELECT tusker_check('child')").fetchall() == []


def test_parent_without_children_can_be_deleted(child_connection):
    child_connection.execute("SET shop.action = 'DELETE FROM parent WHERE id = 4'")
    for schema_change in SCHEMA_CHANGES:
        with child_connection.transaction(force_rollback=True):
            child_connection.execute(schema_change)
            assert child_connection.execute("SELECT max(id) FROM parent").fetchone() == (3,)
            child_connection.execute("DELETE FROM parent WHERE id = 1")
            assert child_connection.execute("SELECT min(id) FROM child").fetchone() == (2,)


def test_function_does_not_read_an_unfinished_index(child_connection):
    child_connection.execute("""SET enable_seqscan = off;
        SET shop.action = 'SELECT 1 / count(*) FROM child WHERE parent_id = 1'""")
    for schema_change in SCHEMA_CHANGES:
        with child_connection.transaction(force_rollback=True):
            child_connection.execute(schema_change)
            assert child_connection.execute("SELECT id FROM child WHERE parent_id = 1").fetchone() == (1,)


@pytest.mark.parametrize("column, expected", [("note", (10, 0)), ("price", (20, 1))])
def test_upsert_computes_a_generated_column_only_with_its_trigger(connection, column, expected):
    """PostgreSQL 18 gives these values. Version 15 computes the column in both cases."""
    connection.execute(f"""CREATE FUNCTION get_fee(price int) RETURNS int IMMUTABLE RETURN price / 10;
        CREATE TABLE seat (id int PRIMARY KEY, note text, price int,
                           fee int GENERATED ALWAYS AS (get_fee(price)) STORED);
        INSERT INTO seat VALUES (1, '', 100);
        CREATE TABLE fired (fee int);
        CREATE FUNCTION record_fee() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO fired VALUES (NEW.fee); RETURN NULL; END';
        CREATE TRIGGER record_fee AFTER UPDATE OF fee ON seat FOR EACH ROW EXECUTE FUNCTION record_fee();
        CREATE OR REPLACE FUNCTION get_fee(price int) RETURNS int IMMUTABLE RETURN price / 5;
        INSERT INTO seat (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET {column} = seat.{column}""")
    assert connection.execute("SELECT fee, (SELECT count(*) FROM fired) FROM seat").fetchone() == expected


def test_set_default_computes_a_retyped_generated_column(connection):
    connection.execute("""CREATE TABLE product (price numeric, gross int GENERATED ALWAYS AS (price) STORED);
        INSERT INTO product VALUES (1.25);
        ALTER TABLE product ALTER gross TYPE float8""")
    assert connection.execute("SELECT gross FROM product").fetchall() == [(1,)]
    assert connection.execute("UPDATE product SET gross = DEFAULT RETURNING gross").fetchall() == [(1.25,)]
