"""A standby on a host whose budget of 16 units is reserved by another database."""

import pytest

from support.cluster import Cluster, wait_until


@pytest.fixture(scope="module")
def cluster():
    with Cluster("--compute-hosts", "3", "--host-units", "16") as cluster:
        yield cluster


@pytest.fixture
def standby(cluster):
    """That of the database `replicated`. The database `neighbor` runs on its host."""
    cluster.run("db", "create", "replicated", "--min-replicas=1")
    standby = wait_for_standby(cluster)
    cluster.create_database("neighbor")
    cluster.run("db", "move", "neighbor", "--host", standby["host"])
    yield standby
    for name in ("replicated", "neighbor"):
        cluster.drop_database(name)
    for node in cluster.get_nodes("agent"):
        cluster.run("node", "undrain", node["name"])


def wait_for_standby(cluster):
    return wait_until(lambda: [standby for standby in cluster.get_database_status("replicated")["replicas"]
                               if standby["state"] == "ready"])[0]


def find_empty_host(cluster):
    used_hosts = {database["host"] for database in cluster.run_json("db", "list")["databases"]
                  if database["state"] == "ready"}
    [host] = {node["name"] for node in cluster.get_nodes("agent")} - used_hosts
    return host


def add_schedule(cluster, name):
    cluster.run("db", "schedule", name, "--at", "+1h", "--units", 12, "--for", "10m")


def raise_min_units(cluster, name):
    cluster.run("db", "resize", name, "--min-units", 12)


@pytest.mark.parametrize("reserve_units", [add_schedule, raise_min_units])
def test_a_standby_does_not_take_the_units_of_a_schedule(cluster, standby, reserve_units):
    empty_host = find_empty_host(cluster)
    cluster.run("node", "drain", empty_host)
    add_schedule(cluster, "neighbor")
    reserve_units(cluster, "replicated")
    with pytest.raises(TimeoutError):  # The controller places standbys every 0.5 s.
        wait_until(lambda: cluster.get_database_status("replicated")["replicas"], 1.5)
    cluster.run("node", "undrain", empty_host)
    assert wait_for_standby(cluster)["host"] == empty_host


def test_a_drain_skips_a_standby_whose_host_has_no_room(cluster, standby):
    empty_host = find_empty_host(cluster)
    raise_min_units(cluster, "neighbor")
    add_schedule(cluster, "replicated")
    cluster.run("node", "drain", cluster.get_database_status("replicated")["host"], timeout=30)
    assert cluster.get_database_status("replicated")["host"] == empty_host


def test_a_crash_does_not_move_a_schedule_to_a_host_without_room(cluster, standby):
    raise_min_units(cluster, "neighbor")
    add_schedule(cluster, "replicated")
    expected_host = cluster.get_database_status("replicated")["host"]
    killed_pid = cluster.signal_compute("replicated")
    wait_until(lambda: (status := cluster.get_database_status("replicated"))["state"] == "ready"
               and status["pid"] not in (None, killed_pid))
    assert cluster.get_database_status("replicated")["host"] == expected_host
