"""Times SQL features on two servers: python3 -m tests.features POSTGRESQL_URL TUSKER_URL [options]."""

import argparse
import fnmatch
import functools
import json
import os
import re
import statistics
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import psycopg

from . import cases

CLIENT_COUNT = 16
PIPELINE_DEPTH = 20
SESSION_OPTIONS = "-c timezone=UTC -c search_path=features"
PROTOCOLS = ("simple", "extended", "pipelined")

# Takes a URL. Returns the milliseconds for one statement, and its result if that can be compared.
Measurement = Callable[[str], tuple[float, object]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.features", description=__doc__)
    parser.add_argument("reference_url", help="a PostgreSQL database with the C collation")
    parser.add_argument("subject_url", help="a Tusker database")
    parser.add_argument("--rows", type=int, default=1_000_000, help="how many orders to load; at least 4000")
    parser.add_argument("--runs", type=int, default=3, help="how many times to run each case on each server")
    parser.add_argument("--statements", type=int, default=2000, help="for each client of a small case")
    parser.add_argument("--cases", nargs="+", default=["*"], metavar="GLOB", help="such as 'large/join*'")
    parser.add_argument("--no-load", action="store_true", help="use the data of an earlier run")
    parser.add_argument("--report", type=Path, metavar="FILE", help="also write the figures as JSON")
    return parser.parse_args()


def connect(url: str) -> psycopg.Connection[tuple[object, ...]]:
    return psycopg.connect(url, autocommit=True, prepare_threshold=None, options=SESSION_OPTIONS)


def load_data(url: str, row_count: int, is_reference: bool) -> None:
    with connect(url) as connection:
        connection.execute("drop schema if exists features cascade; create schema features")
        for statement in cases.SCHEMA.format(rows=row_count).split(";"):
            connection.execute(statement)
        if is_reference:
            connection.execute("vacuum analyze")  # As autovacuum would. Tusker runs with its defaults.


def measure_small(sql: str, protocol: str, arguments: argparse.Namespace, url: str) -> tuple[float, object]:
    depth = PIPELINE_DEPTH if protocol == "pipelined" else 1
    limits = {"o": arguments.rows, "c": arguments.rows // 10, "d": arguments.rows // 200}
    script = "".join(f"\\set {name} random(0, {limit - 1})\n" for name, limit in limits.items()) + sql + ";\n"
    if depth > 1:
        script = f"\\startpipeline\n{script * depth}\\endpipeline\n"
    output = subprocess.run(
        ["pgbench", "-n", "-f", "-", "-M", "prepared" if depth > 1 else protocol, "-c", str(CLIENT_COUNT),
         "-j", str(CLIENT_COUNT), "-t", str(max(1, arguments.statements // depth)),
         psycopg.conninfo.make_conninfo(url, options=SESSION_OPTIONS)],
        input=script, stdout=subprocess.PIPE, text=True, check=True,
    ).stdout
    return 1000 * CLIENT_COUNT / float(re.findall(r"tps = ([\d.]+)", output)[0]) / depth, None


def wait_for_rollback(connection: psycopg.Connection[tuple[object, ...]]) -> None:
    deadline_seconds = time.monotonic() + 60
    while time.monotonic() < deadline_seconds:
        if connection.execute("select undo_bytes < 1000000 from tusker_transactions").fetchone() == (True,):
            return
        time.sleep(0.1)


def measure_large(statements: list[str], reference_url: str, url: str) -> tuple[float, object]:
    with connect(url) as connection:
        with connection.transaction(force_rollback=True):
            for statement in statements[:-1]:
                connection.execute(statement)
            start_seconds = time.perf_counter()
            result: object
            if statements[-1].startswith("copy"):
                # psql, because psycopg is slower than either server.
                conninfo = psycopg.conninfo.make_conninfo(url, options=SESSION_OPTIONS)
                result = len(subprocess.check_output(["psql", "-Xc", statements[-1], conninfo]))
            else:
                cursor = connection.execute(statements[-1])
                result = cursor.fetchall() if cursor.description else cursor.statusmessage
            elapsed_ms = 1000 * (time.perf_counter() - start_seconds)
        if isinstance(result, str):
            # Neither server's cleanup may count against the next run.
            if url == reference_url:
                connection.execute("vacuum")
            else:
                wait_for_rollback(connection)
    return elapsed_ms, result


def list_measurements(arguments: argparse.Namespace) -> dict[str, Measurement]:
    measurements: dict[str, Measurement] = {}
    for name, sql in cases.SMALL.items():
        for protocol in PROTOCOLS:
            measure_case = functools.partial(measure_small, sql, protocol, arguments)
            measurements[f"small/{name}/{protocol}"] = measure_case
    for name, texts in cases.LARGE.items():
        templates = [texts] if isinstance(texts, str) else texts
        statements = [template.format(rows=arguments.rows) for template in templates]
        measurements[f"large/{name}"] = functools.partial(measure_large, statements, arguments.reference_url)
    return {name: measure for name, measure in measurements.items()
            if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.cases)}


def format_times(times_ms: list[float]) -> str:
    return f"{statistics.median(times_ms):.4g} ({min(times_ms):.4g}-{max(times_ms):.4g})"


def read_stolen_cpu_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def main() -> int:
    arguments = parse_arguments()
    urls = (arguments.reference_url, arguments.subject_url)
    if not arguments.no_load:
        for url in urls:
            load_data(url, arguments.rows, is_reference=url == arguments.reference_url)
    print("| Case | PostgreSQL, ms | Tusker, ms | Tusker / PostgreSQL |\n| --- | --- | --- | --- |")
    ratios = []
    case_figures = {}
    start_stolen_cpu_seconds = read_stolen_cpu_seconds()
    difference_count = 0
    for name, measure in list_measurements(arguments).items():
        runs = [[measure(url) for url in urls] for _ in range(arguments.runs)]
        reference_ms, subject_ms = ([run[index][0] for run in runs] for index in range(len(urls)))
        ratios.append(statistics.median(subject_ms) / statistics.median(reference_ms))
        differs = any(reference[1] != subject[1] for reference, subject in runs)
        difference_count += differs
        case_figures[name] = {"postgresql_ms": reference_ms, "tusker_ms": subject_ms, "ratio": ratios[-1]}
        print(f"| {name} | {format_times(reference_ms)} | {format_times(subject_ms)} | {ratios[-1]:.2f}"
              f"{', THE RESULTS DIFFER' * differs} |", flush=True)
    print(f"\nGeometric mean of {len(ratios)} ratios: {statistics.geometric_mean(ratios):.2f}. "
          f"Above 1: {sum(ratio > 1 for ratio in ratios)}. Worst: {max(ratios):.2f}.")
    if arguments.report:
        arguments.report.write_text(json.dumps({
            "geometric_mean": statistics.geometric_mean(ratios), "worst_ratio": max(ratios),
            "different_results": difference_count, "cases": case_figures,
            "stolen_cpu_seconds": read_stolen_cpu_seconds() - start_stolen_cpu_seconds}))
    return 1 if difference_count else 0


if __name__ == "__main__":
    sys.exit(main())
