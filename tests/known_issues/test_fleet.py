"""Open bugs of the control plane, of tokens, and of dumps and imports."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import time

import psycopg
from control_plane_support import query_value
from test_fleet_reports import get_unit_seconds, run_second_agent
from test_fleet_restore import replace_etcd, save_snapshot
from test_tokens import create_token, run_with_token

from support.clients import run_psql
from support.cluster import wait_until
from support.known_issues import check_known_issue, expect_known_issue


@expect_known_issue("etcd has the only copy of the usage that agents have reported")
def test_usage_survives_a_restore_of_etcd(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")
    save_snapshot(cluster)
    cluster.create_database("shop", 8, 8)
    wait_until(lambda: get_unit_seconds(cluster))
    cluster.run("node", "stop", "agent-1")
    expected_total = get_unit_seconds(cluster)
    replace_etcd(cluster, restores_snapshot=True)
    check_known_issue(get_unit_seconds(cluster) < expected_total, "the usage of the stopped host is lost")


@expect_known_issue("the audit log keeps a number of entries, whichever token made them")
def test_a_token_cannot_displace_the_audit_entries_of_others(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--audit-entries=4")
    cluster.create_database("shop")
    token = create_token(cluster, "scheduler", "--scope", "resize")
    for max_units in range(2, 10):
        run_with_token(cluster, token, "db", "resize", "shop", f"--max-units={max_units}").check_returncode()
    names = {entry["token"] for entry in cluster.run_json("audit")["entries"]}
    check_known_issue(names == {"scheduler"}, "the root token's entries are gone")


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


@expect_known_issue("a clone's pages have the resize history of its source")
def test_the_history_of_a_clone_has_only_its_own_sizes(cluster, database_name):
    cluster.resize_database(database_name, 7, 7)
    cluster.resize_database(database_name, 1, 1)

    def list_cloned_sizes():
        name = cluster.make_database_name()
        cluster.run("db", "clone", database_name, name, "--archive-retention", 0)
        events = json.loads(cluster.run("db", "history", name, "--json").stdout)["history"]
        cluster.drop_database(name)
        return [event["new_units"] for event in events]

    with contextlib.suppress(TimeoutError):  # The source stores its history in the background.
        check_known_issue(wait_until(lambda: 7 in list_cloned_sizes()), "the clone lists 7 units")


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


@expect_known_issue("snapshots do not record their session")
def test_the_session_that_retains_old_versions_can_be_found(database_url):
    with psycopg.connect(database_url) as connection:
        connection.execute("CREATE TABLE t AS SELECT 1 AS id; COMMIT; BEGIN; TABLE t")
        query = f"SELECT backend_xmin FROM pg_stat_activity WHERE pid = {connection.info.backend_pid}"
        check_known_issue(query_value(database_url, query) is None, "backend_xmin is null")


@expect_known_issue("a printed URL asks for TLS, but not for proof of the server's identity")
def test_a_printed_url_authenticates_the_server(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--client-address=db.invalid:5433")
    url = cluster.run("db", "create", "shop").stdout
    assert "sslmode=" in url
    check_known_issue("verify" not in url and "channel_binding" not in url, "any certificate is accepted")


@expect_known_issue("the controller keeps a meter's highest total, and an older file sets the meter back")
def test_usage_is_billed_after_a_restart_from_an_older_usage_file(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "agent:--usage-report-seconds=1")
    wait_until(lambda: time.time() % 3600 < 3480, 150)  # A new hour has a new total.
    usage_path = cluster.data_directory / "nodes/agent-1/data/usage"
    old_contents = usage_path.read_bytes()  # As on a disk that takes no more writes.
    cluster.create_database("shop", 64, 64)
    wait_until(lambda: get_unit_seconds(cluster) > 200)
    cluster.run("db", "resize", "shop", "--min-units=1", "--max-units=1", "--wait")
    cluster.run("db", "restart", "shop")  # The counter of the first process is then gone.
    cluster.run("node", "stop", "agent-1")
    usage_path.write_bytes(old_contents)
    cluster.run("node", "start", "agent-1")
    wait_until(lambda: cluster.get_database_status("shop")["state"] == "ready")
    first_total = get_unit_seconds(cluster)
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: get_unit_seconds(cluster) > first_total + 4, 8)
    check_known_issue(get_unit_seconds(cluster) <= first_total + 4, "the new usage is not billed")


@expect_known_issue("an agent's name passes to another address without a new generation for its databases")
def test_a_second_agent_does_not_take_the_name_of_one_that_pauses(start_cluster, tmp_path):
    cluster = start_cluster("--gateways", "1")
    wait_until(lambda: cluster.get_node("agent-1")["state"] == "up")
    pid = cluster.get_node("agent-1")["pid"]
    headers = {"Authorization": "Bearer " + (cluster.data_directory / "token").read_text().strip()}
    api = http.client.HTTPConnection(cluster.get_node("controller-1")["address"])
    with run_second_agent(cluster, tmp_path) as second_address, contextlib.closing(api):
        def has_taken_name():
            api.request("GET", "/v1/nodes", headers=headers)
            return second_address in [node["address"] for node in json.load(api.getresponse())["nodes"]]

        os.kill(pid, signal.SIGSTOP)
        try:
            with contextlib.suppress(TimeoutError):
                check_known_issue(wait_until(has_taken_name, 30), "the second agent is registered")
        finally:
            os.kill(pid, signal.SIGCONT)
