"""The previous release knew a session's roles only by name, and no creators of temporary tables."""

import psycopg
import pytest

from support.cluster import BIN_DIRECTORY
from upgrade.test_rolling_upgrade import MixedCluster, pytestmark  # noqa: F401


def test_old_session_keeps_its_roles_and_temporary_tables():
    with MixedCluster("--gateways", "1") as cluster, psycopg.connect(cluster.url, autocommit=True) as owner:
        try:
            owner.execute("CREATE ROLE reader")
        except psycopg.errors.FeatureNotSupported:
            pytest.skip("the previous release has no roles")
        owner.execute("""CREATE USER app PASSWORD 'p' NOINHERIT IN ROLE reader;
            CREATE TABLE seat AS SELECT 1 AS id; GRANT SELECT ON seat TO reader""")
        with psycopg.connect(cluster.url, user="app", password="p", autocommit=True) as app:
            app.execute("SET ROLE reader; CREATE TEMP TABLE draft (id serial)")
            for name in ("controller-1", "agent-1"):
                cluster.restart_node(name)
            cluster.bin_directory = BIN_DIRECTORY
            cluster.run("upgrade")
            owner.execute("ALTER ROLE reader RENAME TO viewer; CREATE ROLE reader")
            app.execute("ALTER TABLE draft ADD note text; INSERT INTO draft DEFAULT VALUES")
            query = "SELECT current_user, session_user, id FROM seat JOIN draft USING (id)"
            assert app.execute(query).fetchall() == [("viewer", "app", 1)]
            app.execute("RESET ROLE")
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                app.execute("TABLE seat")
