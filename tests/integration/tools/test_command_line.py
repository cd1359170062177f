"""Which cluster a command addresses, the flags that `tusker up` remembers, and `tusker node replace`."""

import os
import subprocess
from collections.abc import Callable

from support.cluster import BIN_DIRECTORY, Cluster


def run_tusker(*arguments: object, **environment: str) -> subprocess.CompletedProcess[str]:
    command = [str(BIN_DIRECTORY / "tusker"), *map(str, arguments)]
    return subprocess.run(command, env=os.environ | environment, capture_output=True, text=True, timeout=60)


def test_flags_override_the_environment(start_cluster: Callable[..., Cluster]) -> None:
    local, remote = start_cluster("--gateways", "1"), start_cluster("--gateways", "1")
    local.create_database("shop")
    remote.create_database("shop")
    directory = str(local.data_directory)
    url = "http://" + remote.get_node("controller-1")["address"]
    token_path = remote.data_directory / "token"
    environment = {"TUSKER_CONTROLLER": url, "TUSKER_TOKEN_FILE": str(token_path)}

    assert run_tusker("db", "drop", "shop", "--data-dir", directory, **environment).returncode == 0
    assert [database["state"] for database in local.run_json("db", "list")["databases"]] == ["dropped"]
    assert "ready" in run_tusker("db", "list", **environment).stdout

    result = run_tusker(
        *("--controller", url, "--token", token_path.read_text().strip(), "db", "list"),
        TUSKER_DATA_DIR=directory,
        TUSKER_TOKEN_FILE=f"{directory}/token",
    )
    assert "ready" in result.stdout, result.stderr

    result = run_tusker("db", "drop", "shop", TUSKER_DATA_DIR=directory, **environment)
    assert result.returncode == 2 and "are both set" in result.stderr
    result = run_tusker("--data-dir", directory, "--controller", url, "db", "drop", "shop", **environment)
    assert result.returncode == 2 and "excludes" in result.stderr
    assert remote.get_database_status("shop")["state"] == "ready"


def test_a_misspelled_node_flag_is_named_and_can_be_removed(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--gateways", "1")
    assert "previous flags" not in cluster.run("up").stderr
    assert "until they restart: agent-1.\n" in cluster.run("up", "--node-flag", "agent:--budget=1").stderr

    cluster.run("node", "stop", "agent-1")
    result = cluster.run("up", check=False)
    assert result.returncode == 1 and result.stderr.endswith(" budget\n"), result.stderr
    cluster.run("up", "--no-node-flags")
    assert cluster.get_node("agent-1")["state"] == "up"


def test_replace_refuses_directly_after_another_node_has_stopped(
    start_cluster: Callable[..., Cluster]
) -> None:
    cluster = start_cluster("--gateways", "1")
    cluster.create_database("shop")
    cluster.run("node", "stop", "storage-2")
    result = cluster.run("node", "replace", "storage-3", check=False)
    assert result.returncode == 1 and "storage-2 is down" in result.stderr


def test_an_error_that_cannot_be_printed_gives_status_1(tmp_path) -> None:
    with open("/dev/full", "w") as full_device:
        command = [str(BIN_DIRECTORY / "tusker"), "--data-dir", str(tmp_path), "db", "list"]
        assert subprocess.run(command, stderr=full_device, timeout=60).returncode == 1
