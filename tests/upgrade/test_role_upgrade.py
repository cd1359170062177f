"""The roles and temporary tables of a session that began on the previous release."""

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY
from upgrade.test_rolling_upgrade import MixedCluster, pytestmark  # noqa: F401


def test_old_session_keeps_its_roles_and_temporary_tables():
    with MixedCluster("--gateways", "1") as cluster, psycopg.connect(cluster.url, autocommit=True) as owner:
        owner.execute("CREATE ROLE reader")
        owner.execute("""CREATE USER app PASSWORD 'p' NOINHERIT IN ROLE reader;
            CREATE TABLE seat AS SELECT 1 AS id; GRANT SELECT ON seat TO reader;
            CREATE FUNCTION store_secret() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN
              CREATE TEMP TABLE IF NOT EXISTS secret (id serial); INSERT INTO secret DEFAULT VALUES;
              RETURN count(*) FROM secret; END$$""")
        with psycopg.connect(cluster.url, user="app", password="p", autocommit=True) as app:
            app.execute("SET ROLE reader; CREATE TEMP TABLE draft (id serial); SELECT store_secret()")
            for name in ("controller-1", "agent-1"):
                cluster.restart_node(name)
            cluster.bin_directory = BIN_DIRECTORY
            cluster.run("upgrade")
            owner.execute("ALTER ROLE reader RENAME TO viewer; CREATE ROLE reader")
            app.execute("ALTER TABLE draft ADD note text; INSERT INTO draft DEFAULT VALUES")
            assert app.execute("SELECT id FROM draft").fetchall() == [(1,)]
            query = "SELECT current_user, session_user, id, store_secret() FROM seat"
            assert app.execute(query).fetchall() == [("viewer", "app", 1, 2)]
            for statement in ("TABLE secret", "RESET ROLE; TABLE secret", "RESET ROLE; TABLE seat"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    app.execute(statement)
            app.execute("DISCARD TEMP; CREATE TEMP TABLE draft (id serial)")
