"""An accepted schedule gets its units, whatever arrives on its host."""

import threading
import urllib.request

import psycopg

from support.cluster import wait_until


def create_on_host(cluster, name, host, **bounds):
    url = cluster.create_database(name, **bounds)
    cluster.run("db", "move", name, "--host", host)
    return url


def add_schedule(cluster, name, units, start="now", check=True):
    return cluster.run("db", "schedule", name, "--at", start, "--for", "1h", "--units", units, check=check)


def wait_for_units(cluster, name, units):
    wait_until(lambda: cluster.get_database_status(name).get("units", 0) >= units)


def test_drain_spreads_scheduled_databases(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "3", "--host-units", "16")
    hosts = {"sale1": "agent-1", "sale2": "agent-1", "sale3": "agent-2", "sale4": "agent-3"}
    for name, host in hosts.items():
        create_on_host(cluster, name, host)
        add_schedule(cluster, name, 8, start="+1h")
    for name in "idle1", "idle2":  # They make agent-2 the least loaded destination.
        create_on_host(cluster, name, "agent-3")
    cluster.run("node", "drain", "agent-1")
    new_hosts = sorted(cluster.get_database_status(name)["host"] for name in hosts)
    assert new_hosts == ["agent-2", "agent-2", "agent-3", "agent-3"]


def test_schedule_goes_before_a_failed_over_minimum(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "16")
    create_on_host(cluster, "sale", "agent-1")
    url = create_on_host(cluster, "other", "agent-2", min_units=12)
    add_schedule(cluster, "sale", 12, start="+25s")
    assert "schedule_risk" not in cluster.get_database_status("sale")
    cluster.run("node", "stop", "agent-2")
    wait_until(lambda: cluster.get_database_status("other")["host"] == "agent-1")
    wait_for_units(cluster, "sale", 12)
    assert "22 units" in cluster.get_database_status("sale")["schedule_risk"]
    metrics_url = f"http://{cluster.get_node('controller-1')['metrics_address']}/metrics"
    metrics = urllib.request.urlopen(metrics_url).read()
    assert b"\ntusker_controller_databases_with_schedule_at_risk 1" in metrics
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT units FROM tusker_status").fetchone()[0] <= 6


def test_undrop_displaces_no_schedule(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "16")
    cluster.create_database("large", min_units=8)
    cluster.create_database("scheduled")
    add_schedule(cluster, "scheduled", 8, start="+30m")
    for name in "large", "scheduled":
        cluster.run("db", "drop", name)
    cluster.create_database("sale")
    add_schedule(cluster, "sale", 14, start="+20s")
    assert '"sale" has a schedule' in cluster.run("db", "undrop", "scheduled", check=False).stderr
    cluster.run("db", "undrop", "large")
    wait_for_units(cluster, "sale", 14)


def test_new_leader_knows_the_memory_budget(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "64",
                            "--node-flag", "agent:--budget-memory-mib=200")
    cluster.create_database("sale")
    for name in "agent-1", "controller-1":
        cluster.run("node", "stop", name)
    cluster.run("node", "start", "controller-1")
    assert "budget is 200 MiB" in add_schedule(cluster, "sale", 64, start="+1h", check=False).stderr


def test_busy_neighbor_gives_up_its_cache(start_cluster):
    cluster = start_cluster("--gateways", "1", "--host-units", "32",
                            "--node-flag", "agent:--budget-memory-mib=300")
    url = cluster.create_database("neighbor", min_units=8, max_units=8)
    cluster.create_database("sale")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE seat (id int PRIMARY KEY, note text);"
                           "INSERT INTO seat SELECT id, repeat('x', 900) FROM generate_series(1, 110000) id")
        scheduler = threading.Timer(1, add_schedule, (cluster, "sale", 12))
        scheduler.start()

        def read_and_check_size():
            assert connection.execute("SELECT sum(length(note)) FROM seat").fetchone() == (99_000_000,)
            return cluster.get_database_status("sale")["units"] == 12

        wait_until(read_and_check_size)
        scheduler.join()


def test_idle_standby_leaves_a_short_host(start_cluster):
    cluster = start_cluster("--gateways", "1", "--compute-hosts", "2", "--host-units", "16")
    create_on_host(cluster, "sale", "agent-1")
    create_on_host(cluster, "neighbor", "agent-2", min_units=15)
    cluster.run("db", "resize", "neighbor", "--min-replicas", "1")
    wait_until(lambda: [replica["units"] for replica in cluster.get_database_status("neighbor")["replicas"]]
               == [15])
    cluster.run("up", "--compute-hosts", "3")
    cluster.run("db", "resize", "sale", "--min-units", "8")
    wait_for_units(cluster, "sale", 8)
    assert [replica["host"] for replica in cluster.get_database_status("neighbor")["replicas"]] == ["agent-3"]
