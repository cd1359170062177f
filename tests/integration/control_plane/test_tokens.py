"""Scoped tokens and the audit log."""
import contextlib
import hashlib
import http.client
import json
import subprocess

import pytest


def run_with_token(cluster, token, *arguments):
    url = f"http://{cluster.get_node('controller-1')['address']}"
    return subprocess.run([cluster.bin_directory / "tusker", "--controller", url, "--token", token,
                           *arguments],
                          capture_output=True, text=True, timeout=60)


def create_token(cluster, name, *flags):
    return cluster.run("token", "create", name, *flags).stdout.strip()


def test_tokens_are_scoped_revocable_and_audited(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    cluster = start_cluster("--gateways", "1")
    url = cluster.create_database("shop-1")
    cluster.create_database("payroll")
    tokens = {"reader": create_token(cluster, "reader", "--scope", "read"),
              "scheduler": create_token(cluster, "scheduler", "--scope", "resize", "--database", "shop-*"),
              "shop-admin": create_token(cluster, "shop-admin", "--scope", "admin", "--database", "shop-*")}
    (tmp_path / "warm.sql").write_text("SELECT 'private literal'")
    allowed_commands = {
        "reader": ["db status payroll", "db sessions shop-1"],
        "scheduler": ["db resize shop-1 --max-units 8",
                      f"db schedule shop-1 --at +2h --units 2 --for 1h --prewarm-file {tmp_path}/warm.sql"],
        "shop-admin": ["db create shop-2"]}
    refused_commands = {
        "reader": ["db resize shop-1 --max-units 2", "db logs shop-1", "audit", "token list",
                   "db restart shop-1"],
        "scheduler": ["db drop shop-1", "db password shop-1", "db clone shop-1 shop-3",
                      "db terminate shop-1 1",
                      "db resize payroll --max-units 8", "db resize shop-1 --archive-retention 30d"],
        "shop-admin": ["db drop payroll", "db clone payroll shop-3", "db rename shop-2 other",
                       "db create other",
                       "token create wider --scope admin", "token revoke reader", "node drain agent-1",
                       "audit"]}
    for name, token in tokens.items():
        for command in allowed_commands[name]:
            result = run_with_token(cluster, token, *command.split())
            assert result.returncode == 0, (command, result.stderr)
        for command in refused_commands[name]:
            result = run_with_token(cluster, token, *command.split())
            assert result.returncode == 1 and f'token "{name}"' in result.stderr, (command, result.stderr)
    listed = json.loads(run_with_token(cluster, tokens["scheduler"], "db", "list", "--json").stdout)
    assert [database["name"] for database in listed["databases"]] == ["shop-1", "shop-2"]

    cluster.run("token", "revoke", "scheduler")
    renamed_token = tokens["reader"].replace("reader", "shop-admin")
    for token in tokens["scheduler"], tokens["reader"] + "0", renamed_token:
        assert "missing or wrong" in run_with_token(cluster, token, "db", "list").stderr
    remaining_tokens = cluster.run_json("token", "list")["tokens"]
    assert [token["name"] for token in remaining_tokens] == ["reader", "shop-admin"]
    assert cluster.run("token", "revoke", tokens["reader"], check=False).returncode == 1

    entries = cluster.run_json("audit", "--database", "shop-1")["entries"]
    assert [(entry["token"], entry["method"], entry["status"]) for entry in entries] == [
        ("root", "POST", 200), ("scheduler", "PATCH", 200), ("scheduler", "POST", 200)]
    assert entries[1]["parameters"] == {"max_units": 8}
    assert entries[2]["parameters"]["prewarm_sql"] == "<omitted>"
    secrets = [token.split(".")[-1] for token in tokens.values()] + [url.split(":")[2].split("@")[0]]
    directories = [node["data_dir"] for role in ("etcd", "controller") for node in cluster.get_nodes(role)]
    assert subprocess.run(["grep", "-rqF", "/tusker/tokens/reader", *directories]).returncode == 0
    assert subprocess.run(["grep", "-rqF", "\n".join(secrets), *directories]).returncode == 1


@pytest.mark.parametrize("arguments",
                         [["root", "--scope", "read"], ["a.b", "--scope", "read"], ["a", "--scope", "all"],
                          ["a", "--scope", "read", "--database", ""]])
def test_invalid_token_is_refused(cluster, arguments):
    assert cluster.run("token", "create", *arguments, check=False).returncode != 0
    assert cluster.run_json("token", "list")["tokens"] == []


def test_audit_log_keeps_latest_entries_across_controller_restart(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--audit-entries=4")
    cluster.create_database("shop")
    for max_units in range(2, 9):
        cluster.run("db", "resize", "shop", "--max-units", max_units)
        if max_units == 6:
            cluster.run("node", "stop", "controller-1")
            cluster.run("node", "start", "controller-1")
    entries = cluster.run_json("audit")["entries"]
    assert [entry["parameters"]["max_units"] for entry in entries] == [5, 6, 7, 8]


def test_a_token_cannot_displace_the_audit_entries_of_others(start_cluster):
    cluster = start_cluster("--gateways", "1", "--node-flag", "controller:--audit-entries=5")
    cluster.create_database("shop")
    token = create_token(cluster, "scheduler", "--scope", "resize")
    for max_units in range(2, 10):
        run_with_token(cluster, token, "db", "resize", "shop", f"--max-units={max_units}").check_returncode()
    entries = cluster.run_json("audit")["entries"]
    assert [entry["path"] for entry in entries[:2]] == ["/v1/databases", "/v1/tokens"]
    assert [entry["parameters"]["max_units"] for entry in entries[2:]] == [7, 8, 9]


def test_repeated_request_does_not_undo_later_token_change(start_cluster):
    cluster = start_cluster("--gateways", "1")
    address = cluster.get_node("controller-1")["address"]
    root_token = (cluster.data_directory / "token").read_text().strip()

    def send_request(method, path, key, body=None):
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request(method, path, json.dumps(body),
                               {"Authorization": f"Bearer {root_token}", "Idempotency-Key": key})
            response = connection.getresponse()
            return response.status, json.load(response)

    def request_token(key):
        return send_request("POST", "/v1/tokens", key, {"name": "deploy", "scope": "admin"})

    status, reply = request_token("first")
    assert status == 200 and request_token("first") == (200, reply)
    assert request_token("refused")[0] == 409
    receipt_path = "/v1/receipts/" + hashlib.sha256(b"refused").hexdigest()
    assert send_request("DELETE", "/v1/tokens/deploy", "revocation")[0] == 200
    assert request_token("first") == (409, {"error": 'token "deploy" was revoked after this request'})
    assert "missing or wrong" in run_with_token(cluster, reply["token"], "db", "list").stderr
    assert send_request("GET", receipt_path, "") == (200, {"is_applied": False})

    successor = create_token(cluster, "deploy", "--scope", "admin")
    assert request_token("first")[0] == 409
    assert send_request("DELETE", "/v1/tokens/deploy", "revocation")[0] == 200
    assert run_with_token(cluster, successor, "db", "list").returncode == 0
