"""A short run of each style and variant of `tusker bench` that test_onsale.py lacks. None is timed."""

import json
import signal
import subprocess

import psycopg
import pytest

from support.cluster import Cluster

SHORT_RAMP = "--sessions 20 --ramp-seconds 1".split()
SHORT_RUN = [*SHORT_RAMP, "--rate", 1000, "--peak-seconds", 3]
RANDOM_KEYS = "--style random-keys --data-mib 64 --variant peak-only".split()


def run_benchmark(cluster, *arguments):
    """Returns the figures of a run whose checks all passed."""
    report = cluster.run_json("bench", *arguments)
    assert report["checks"] and all(check["passed"] for check in report["checks"])
    return report["figures"]


@pytest.fixture(scope="module")
def run_onsale():
    """Runs a variant, on a cluster with two hosts whose data is loaded once."""
    with Cluster("--compute-hosts", "2", "--gateways", "2") as cluster:
        yield lambda *flags: run_benchmark(cluster, "onsale", "--database", "sale", "--variant", *flags)


def list_failed_checks(cluster, url, sql, *arguments):
    """Runs an on-sale, and executes `sql` once its load has begun."""
    command = cluster.make_command("bench", "onsale", "--url", url, "--json", *arguments)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        with psycopg.connect(url, autocommit=True) as connection:
            next(line for line in process.stderr if " idle " in line)
            # The client processes continue, but the final checks wait for `sql`.
            process.send_signal(signal.SIGSTOP)
            try:
                connection.execute(sql)
            finally:
                process.send_signal(signal.SIGCONT)
        report = json.loads(process.communicate(timeout=120)[0])
    return {check["name"] for check in report["checks"] if not check["passed"]}


def test_random_keys(cluster, database_url):
    figures = run_benchmark(cluster, "onsale", "--url", database_url, *RANDOM_KEYS, *SHORT_RUN)
    assert figures["writes"]["count"] > 3 * figures["reads"]["count"] > 0
    assert figures["per_transaction"]["log_bytes"] > 400 and "stolen_cpu_seconds" in figures

    unacknowledged_update = f"UPDATE bookings SET version = version + 1 WHERE id < '001{'0' * 29}'"
    failed_checks = list_failed_checks(cluster, database_url, unacknowledged_update, *RANDOM_KEYS, *SHORT_RUN)
    assert failed_checks == {"the stored updates are the acknowledged ones"}


def test_search_style_checks_for_stale_reads(run_onsale):
    figures = run_onsale("peak-only", "--style", "search", *SHORT_RAMP, "--rate", 5000, "--peak-seconds", 3)
    assert figures["reads"]["count"] > 15 * figures["writes"]["count"] > 0
    assert figures["searches_checked_for_staleness"] > 0
    assert figures["disk_bytes_per_page_byte"] > 0 and sum(figures["disk_mib"].values()) > 0


def test_bulk_work(run_onsale):
    steps = run_onsale("bulk", *SHORT_RAMP, "--rate", 1000, "--time-scale", 0.05)["bulk_steps"]
    names = ["copy", "index", "concurrent_index", "backfill", "report", "clone", "delete"]
    assert [step["name"] for step in steps] == names
    assert all(step["worst_second_p99_ms"] > 0 and step["time_ratio"] > 0 for step in steps)


def test_scheduled_login_storm(run_onsale):
    figures = run_onsale("login-storm", "--scheduled", *SHORT_RUN, "--time-scale", 0.1)
    assert figures["tls_sessions"] == 20 and figures["login_seconds"] > 0
    assert figures["max_units"] == 64


def test_highest_rate_and_overload(run_onsale):
    figures = run_onsale(
        "rates", *SHORT_RAMP, "--rate", 2000, "--time-scale", 0.1, "--max-steps", 2, "--p99-ms", 60_000
    )
    assert [step["offered_per_second"] for step in figures["rates"]] == [2000, 2400]
    assert figures["highest_rate"] == 2400 and figures["overload"]["offered_per_second"] == 9600


@pytest.mark.parametrize("variant", ["kill-compute", "move", "lose-host"])
def test_takeover(run_onsale, variant):
    figures = run_onsale(variant, *SHORT_RUN)
    assert figures["first_commit_after_fault_ms"] > 0 and figures["longest_commit_gap_ms"] > 0
    assert 0 < figures["first_second_hit_percent"] <= 100
    assert figures["idle_disconnects"] <= figures["disconnects"]


def test_write_scaling(cluster):
    figures = run_benchmark(cluster, "write-scaling", "--rate", 300, "--sessions", 4, "--time-scale", 0.1)
    sizes = figures["sizes"]
    assert [size["units"] for size in sizes] == [2, 4, 8] and "gain" in sizes[2]


def test_read_scaling(start_cluster):
    cluster = start_cluster("--compute-hosts", "4")
    figures = run_benchmark(cluster, "read-scaling", "--rate", 300, "--sessions", 4, "--peak-seconds", 3)
    alone, replicated = figures["runs"]
    assert (alone["replicas"], replicated["replicas"]) == (0, 3) and figures["gain"] > 0
    assert alone["percent_on_replicas"] == 0 < replicated["percent_on_replicas"]


def test_warming(cluster):
    figures = run_benchmark(cluster, "growth", "--variant", "warming", "--rate", 100, "--sessions", 4)
    for name in ("prewarm", "scan", "hot_page_list"):
        assert figures[f"{name}.mib_per_second"] > 0 and figures[f"{name}.hit_percent_after"] > 95, name
