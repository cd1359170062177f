"""The command line, the controller, the agent and the gateway's routing."""

import json
import signal
import stat
import subprocess
import urllib.error
import urllib.request

import psycopg
import pytest
from control_plane_support import create_with_row, query_value

from support.cluster import BIN_DIRECTORY, wait_until


def test_status_lists_every_node(cluster):
    nodes = cluster.get_nodes()
    assert {node["role"] for node in nodes} == {"storage", "gateway", "agent", "controller", "etcd"}
    assert all(
        node["state"] == "up" and node["pid"] and node["address"] and node["data_dir"] for node in nodes
    )
    assert sorted(node["zone"] for node in cluster.get_nodes("storage")) == list("aabbcc")


def test_create_saves_a_private_url(cluster, database):
    name, url = database
    assert cluster.run("db", "url", name).stdout == url + "\n"
    assert stat.S_IMODE((cluster.data_directory / "urls" / f"{name}.url").stat().st_mode) == 0o600
    assert name in [database["name"] for database in cluster.run_json("db", "list")["databases"]]


def test_status_has_the_columns_of_tusker_status(cluster, database_name, connection):
    columns = {column.name for column in connection.execute("SELECT * FROM tusker_status").description}
    assert columns | {"pid", "host"} <= set(cluster.get_database_status(database_name))


@pytest.mark.parametrize(
    "arguments, message",
    [
        (["db", "create", "../escape"], "database name"),
        (["db", "create", "a", "--min-units", "9", "--max-units", "8"], "min_units is 9"),
        (["db", "status", "missing"], "does not exist"),
        (["db", "url", "missing"], "no URL is saved"),
        (["db", "undrop", "missing"], "no dropped database"),
        (["node", "stop", "missing"], "does not exist"),
        (["up", "--port", "1234"], "uses port"),
    ],
)
def test_bad_command_fails_with_a_reason(cluster, arguments, message):
    result = cluster.run(*arguments, check=False)
    assert result.returncode != 0 and message in result.stderr and result.stdout == ""


def test_drop_keeps_the_data_until_it_is_purged(cluster):
    name = cluster.make_database_name()
    url = create_with_row(cluster, name)
    assert "already exists" in cluster.run("db", "create", name, check=False).stderr
    cluster.run("db", "drop", name)
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        psycopg.connect(url)
    cluster.run("db", "undrop", name)
    assert query_value(cluster.run("db", "url", name).stdout.strip(), "SELECT count(*) FROM t") == 1
    cluster.drop_database(name)
    assert cluster.run("db", "undrop", name, check=False).returncode != 0
    assert query_value(cluster.create_database(name), "SELECT to_regclass('t')") is None
    cluster.drop_database(name)


def test_resize_keeps_the_session(cluster, database_name, connection):
    for units in (16, 2):
        cluster.resize_database(database_name, units, units)
        assert connection.execute("SELECT units FROM tusker_status").fetchone() == (units,)
    assert cluster.run_json("db", "history", database_name)["history"][-1]["new_units"] == 2


def test_new_password_keeps_open_sessions(cluster, database, connection):
    name, old_url = database
    new_url = cluster.run("db", "password", name).stdout.strip()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)
    assert query_value(new_url, "SELECT 1") == 1
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_schedule_raises_the_minimum(cluster, database_name):
    schedule = cluster.run_json("db", "schedule", database_name, "--at", "now", "--units", 8, "--for", "1h")
    wait_until(lambda: cluster.get_database_status(database_name)["units"] >= 8)
    assert [each["id"] for each in cluster.run_json("db", "schedules", database_name)["schedules"]] == [
        schedule["id"]
    ]
    cluster.run("db", "unschedule", database_name, schedule["id"])
    assert cluster.run_json("db", "schedules", database_name)["schedules"] == []


def test_api_requires_the_token(cluster, tmp_path):
    url = f"http://{cluster.get_node('controller-1')['address']}"
    with pytest.raises(urllib.error.HTTPError, match="401"):
        urllib.request.urlopen(f"{url}/v1/databases")
    command = [BIN_DIRECTORY / "tusker", "status", "--json", "--controller", url]
    command += ["--token-file", cluster.data_directory / "token"]
    output = subprocess.run(command, env={"HOME": str(tmp_path)}, check=True, capture_output=True).stdout
    assert "storage-1" in [node["name"] for node in json.loads(output)["nodes"]]


def test_every_service_has_metrics(cluster, database_name):
    for node in cluster.get_nodes():
        if node["role"] != "etcd":
            text = urllib.request.urlopen(f"http://{node['metrics_address']}/metrics").read().decode()
            assert "# TYPE tusker_" in text
            assert node["role"] != "agent" or f'tusker_compute_up{{database="{database_name}"}} 1' in text


def test_databases_serve_while_the_control_plane_is_down(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    compute_pid = cluster.get_database_status("a")["pid"]
    for name in ("controller-1", "etcd-1", "etcd-2", "etcd-3"):
        cluster.run("node", "stop", name)
    subprocess.run(["kill", "-KILL", str(compute_pid)], check=True)
    cluster.run("node", "stop", "gateway-1")
    cluster.run("node", "start", "gateway-1")
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
    cluster.run("up")
    assert cluster.get_database_status("a")["pid"] != compute_pid


def test_restarted_agent_adopts_its_computes(start_cluster):
    cluster = start_cluster("--gateways", "1")
    with psycopg.connect(create_with_row(cluster, "a"), autocommit=True) as connection:
        compute_pid = cluster.get_database_status("a")["pid"]
        cluster.signal_node("agent-1")
        wait_until(lambda: cluster.get_node("agent-1")["state"] == "down")
        cluster.run("up")
        cluster.resize_database("a", 4, 4)
        assert cluster.get_database_status("a")["pid"] == compute_pid
        assert connection.execute("SELECT count(*) FROM t").fetchone() == (1,)


def test_second_controller_takes_over(start_cluster):
    cluster = start_cluster("--gateways", "1", "--controllers", "2")
    for index, name in enumerate(("controller-1", "controller-2", "etcd-1")):
        cluster.run("node", "stop", name)
        wait_until(lambda: cluster.run("db", "list", check=False).returncode == 0)
        assert query_value(cluster.create_database(f"d{index}"), "SELECT 1") == 1
        cluster.run("node", "start", name)


def test_database_fails_over_from_a_paused_host(start_cluster):
    cluster = start_cluster("--gateways", "2", "--compute-hosts", "2")
    url = create_with_row(cluster, "a")
    old_host = cluster.get_database_status("a")["host"]
    cluster.signal_compute("a", signal.SIGSTOP)
    cluster.signal_node(old_host, signal.SIGSTOP)
    wait_until(lambda: cluster.get_database_status("a")["host"] != old_host)
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2
    cluster.signal_node(old_host, signal.SIGCONT)
    wait_until(lambda: not list((cluster.data_directory / "nodes" / old_host / "data/computes").iterdir()))
    assert query_value(url, "SELECT count(*) FROM t") == 2


def test_growth_beyond_the_budget_is_delayed_with_the_reason(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "10")
    cluster.create_database("a", 8, 8)
    cluster.create_database("b")
    refusal = cluster.run("db", "schedule", "b", "--at", "+1h", "--units", 8, "--for", "1h", check=False)
    assert "budget is 10" in refusal.stderr
    cluster.resize_database("b", 8, 8, wait=False)
    wait_until(lambda: "budget" in cluster.get_database_status("b")["resize_reason"])
    cluster.resize_database("a", 1, 1)
    wait_until(lambda: cluster.get_database_status("b")["units"] == 8)


def test_replaced_storage_node_is_rebuilt(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("node", "replace", "storage-1")
    comparison = cluster.run_json("db", "verify", "a")
    assert comparison["page_count"] > 0 and comparison["differing_page_count"] == 0
    for name in ("storage-2", "storage-3"):
        cluster.run("node", "stop", name)
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING id") == 2


def test_copies_move_off_drained_and_dead_storage_nodes(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--replace-after-seconds=3")
    url = create_with_row(cluster, "a")
    assert "add one first" in cluster.run("node", "drain", "storage-1", check=False).stderr
    cluster.run("up", "--storage-nodes", 8)
    cluster.run("node", "drain", "storage-1")
    for name in ("storage-1", "storage-3"):
        cluster.run("node", "stop", name)
    wait_until(lambda: {"storage-7", "storage-8"} <= set(cluster.get_database_status("a")["storage_nodes"]))
    for name in ("storage-2", "storage-4"):
        cluster.run("node", "stop", name)
    assert query_value(url, "INSERT INTO t VALUES (2) RETURNING (SELECT count(*) FROM t)") == 1


def test_operator_opens_a_database_on_four_restarted_nodes(start_cluster):
    cluster = start_cluster("--gateways", "1")
    url = create_with_row(cluster, "a")
    cluster.run("down")
    for name in (
        "etcd-1",
        "etcd-2",
        "controller-1",
        "agent-1",
        "storage-1",
        "storage-2",
        "storage-3",
        "storage-4",
    ):
        cluster.run("node", "start", name)
    wait_until(lambda: "starting" not in cluster.get_database_status("a")["waiting_for"])
    assert "can be lost" in cluster.run("db", "recover", "a", "--max-rollback-nodes", 1, check=False).stderr
    cluster.run("db", "recover", "a", "--max-rollback-nodes", 1, "--accept-data-loss")
    cluster.run("node", "start", "gateway-1")
    assert query_value(url, "SELECT count(*) FROM t") == 1
