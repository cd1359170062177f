"""Open bugs of the control plane, of tokens, and of dumps and imports."""

import contextlib
import subprocess

import psycopg

from support.clients import run_psql
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("an application with the owner's URL takes the sessions that are reserved for the owner")
def test_the_operator_can_log_in_beside_an_application_that_uses_the_owners_url(database_name, database_url):
    run_psql(database_url, f"ALTER DATABASE {database_name} CONNECTION LIMIT 2")
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(psycopg.OperationalError):
            for _ in range(10):
                stack.enter_context(psycopg.connect(database_url, application_name="shop"))
        try:
            psycopg.connect(database_url, application_name="psql").close()
        except psycopg.OperationalError as error:
            check_known_issue("too many" in str(error), "the operator is refused")
            raise


@expect_known_issue("a move cannot carry a cursor WITH HOLD")
def test_an_idle_held_cursor_does_not_postpone_a_move(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2")
    with psycopg.connect(cluster.create_database("shop"), autocommit=True) as connection:
        connection.execute("DECLARE seats CURSOR WITH HOLD FOR SELECT generate_series(1, 3)")
        host = {"agent-1": "agent-2", "agent-2": "agent-1"}[cluster.get_database_status("shop")["host"]]
        command = cluster.make_command("db", "move", "shop", "--host", host)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as move:
            is_postponed = any(str(connection.info.backend_pid) in line for line in move.stderr)
            move.kill()
        check_known_issue(is_postponed, "the move waits for the session")


@expect_known_issue("a printed URL asks for TLS, but not for proof of the server's identity")
def test_a_printed_url_authenticates_the_server(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--client-address=db.invalid:5433")
    url = cluster.run("db", "create", "shop").stdout
    assert "sslmode=" in url
    check_known_issue("verify" not in url and "channel_binding" not in url, "any certificate is accepted")
