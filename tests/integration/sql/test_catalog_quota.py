"""Definitions count toward the storage quota."""

import psycopg
import pytest

from support.cluster import wait_until


def test_definitions_stop_at_the_quota_and_can_be_removed(cluster):
    name = cluster.make_database_name()
    url = cluster.run("db", "create", name, "--storage-quota-mib", 4).stdout.strip()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("""CREATE TABLE seat (id int, note text DEFAULT ''); CREATE ROLE clerk;
            GRANT SELECT ON seat TO clerk; CREATE SCHEMA report""")
        with pytest.raises(psycopg.errors.DiskFull):
            for index in range(50):
                connection.execute(f"CREATE VIEW report.view_{index} AS SELECT '{'x' * 200_000}'::text")
        cluster.run("db", "resize", name, "--storage-quota-mib", 1)

        def is_refused(statement):
            try:
                with connection.transaction(force_rollback=True):
                    connection.execute(statement)
            except psycopg.errors.DiskFull as error:
                return "quota of 1 MiB" in str(error)
            return False

        wait_until(lambda: is_refused("CREATE TABLE other ()"))
        for statement in ("CREATE FUNCTION get_one() RETURNS int RETURN 1", "COMMENT ON TABLE seat IS 'a'",
                          "ALTER TABLE seat ADD CHECK (id > 0)", "CREATE TYPE kind AS ENUM ('a')"):
            assert is_refused(statement), statement
        for statement in ("CREATE TABLE IF NOT EXISTS seat ()", "ALTER TABLE seat DROP note", "TRUNCATE seat",
                          "REVOKE ALL ON seat FROM clerk", "ALTER ROLE clerk PASSWORD 'new'",
                          "DROP SCHEMA report CASCADE"):
            connection.execute(statement)
        wait_until(lambda: not is_refused("CREATE TABLE other ()"))
    cluster.drop_database(name)
