"""A short run of each style and variant of `tusker bench` that test_onsale.py lacks. None is timed."""

import json
import signal
import subprocess

import psycopg

SHORT_RUN = "--rate 300 --sessions 20 --ramp-seconds 1 --peak-seconds 3".split()
RANDOM_KEYS = "--style random-keys --data-mib 64 --variant peak-only".split()


def run_benchmark(cluster, *arguments):
    """Returns the figures of a run whose checks all passed."""
    report = cluster.run_json("bench", *arguments)
    assert report["checks"] and all(check["passed"] for check in report["checks"])
    return report["figures"]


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
