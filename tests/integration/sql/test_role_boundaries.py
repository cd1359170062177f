"""What a role other than the owner can change and see."""

import psycopg
import pytest


@pytest.mark.parametrize("statement", [
    "SET ROLE clerk", "SET LOCAL ROLE clerk", "RESET ROLE", "SELECT set_config('role', 'clerk', false)",
    "SET SESSION AUTHORIZATION DEFAULT",
])
def test_security_definer_routine_cannot_change_the_role(connection, statement):
    connection.execute("""CREATE ROLE clerk; CREATE ROLE guest;
        CREATE FUNCTION run_as_caller(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; END';
        CREATE FUNCTION run_as_owner(text) RETURNS void SECURITY DEFINER RETURN run_as_caller($1);
        SET ROLE guest""")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("SELECT run_as_owner(%s)", [statement])
    assert connection.execute("SELECT current_user").fetchone() == ("guest",)
    connection.execute("SELECT run_as_owner('SELECT 1'), run_as_caller(%s)", [statement])


def test_information_schema_shows_a_view_definition_only_to_the_owner(connection):
    connection.execute("CREATE ROLE clerk; CREATE VIEW one AS SELECT 1; GRANT SELECT ON one TO clerk")
    query = "SELECT view_definition IS NULL FROM information_schema.views WHERE table_name = 'one'"
    assert connection.execute(query).fetchall() == [(False,)]
    connection.execute("SET ROLE clerk")
    assert connection.execute(query).fetchall() == [(True,)]
