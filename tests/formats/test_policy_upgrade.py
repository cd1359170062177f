"""Policies keep their meaning beside the definitions of earlier releases, or fail."""

import random

import psycopg
import pytest

from differential.stored_policies import StoredPolicies
from formats.recorded_clusters import FORMAT_2_RELEASE, FORMAT_3_RELEASE, open_upgraded_database


def test_policy_sees_columns_that_an_earlier_view_hides():
    def prepare(connection):
        connection.execute("""
            CREATE TABLE member (id int); INSERT INTO member VALUES (1);
            CREATE TABLE ticket (id int, tenant int); INSERT INTO ticket VALUES (1, 1), (2, 2);
            CREATE VIEW ticket_list AS SELECT ticket.id FROM ticket, member;
            ALTER TABLE member ADD tenant int DEFAULT 1""")

    with open_upgraded_database(FORMAT_2_RELEASE, prepare) as connection:
        connection.execute("""
            ALTER TABLE ticket ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
            CREATE POLICY by_tenant ON ticket USING (tenant IN (SELECT tenant FROM member))""")
        assert connection.execute("TABLE ticket_list").fetchall() == [(1,)]


def test_earlier_policies_keep_their_meaning_or_fail(reference_url):
    def prepare(connection):
        policies.create(connection)
        connection.execute("""
            CREATE TABLE ticket (id int, tenant int);
            CREATE POLICY by_tenant ON ticket USING (tenant = 1);
            ALTER TABLE ticket RENAME tenant TO legacy_id;
            ALTER TABLE ticket ADD tenant bigint;
            CREATE TABLE ticket_copy (tenant int);
            CREATE POLICY by_tenant ON ticket_copy USING (tenant = 1);
            ALTER TABLE ticket_copy RENAME tenant TO legacy_id;
            ALTER TABLE ticket_copy ADD tenant bigint""")

    with psycopg.connect(reference_url, autocommit=True, prepare_threshold=None) as reference:
        policies = StoredPolicies(random.Random(0), reference, "upgraded_policy_user")
        with open_upgraded_database(FORMAT_3_RELEASE, prepare) as connection:
            if not policies.history:  # The database was recorded, so only the reference lacks the policies.
                policies.create(None)
            policies.change_schema(connection, change_count=20)
            problems = connection.execute("SELECT object_name, problem FROM tusker_check('ticket')")
            assert problems.fetchall() == [("by_tenant", "policy is no longer valid")]
            for statement in ["ALTER TABLE ticket DROP legacy_id", "ALTER TABLE ticket RENAME legacy_id TO x",
                              "ALTER TABLE ticket ALTER legacy_id TYPE text", "TABLE pg_policies"]:
                with pytest.raises(psycopg.errors.InvalidObjectDefinition, match="by_tenant"):
                    connection.execute(statement)
            connection.execute("""DROP TABLE ticket_copy; ALTER POLICY by_tenant ON ticket USING (tenant = 1);
                                  ALTER TABLE ticket DROP legacy_id; TABLE pg_policies""")
