#!/usr/bin/python3
"""Runs one `tusker bench` case on a pinned local cluster, and prints a short summary.

The cluster is started before the case and stopped after it. Its data directory is kept, so later
cases reuse the data of `--database`. docs/performance.md describes the method.

    bench/run_case.py --data-dir /var/tmp/tusker -- onsale --scale full --database sale
"""

import argparse
import collections
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import time_breakdown

DEFAULT_PROGRAM_DIRECTORY = Path(__file__).resolve().parent.parent / "build/release/bin"
STALL_PATTERN = re.compile(
    r"stall: thread=(\D*)\S* wall_ms=(\d+) cpu_ms=(\d+) blocked=(\d+) preempted=(\d+) faults=(\d+)")
PROFILE_SECONDS = 4
THREAD_SAMPLE_SECONDS = (2, 8)
BREAKDOWN_INTERVAL_SECONDS = 5
TIMELINE_LINE_PATTERN = re.compile(r"\s*\d+ (\S+) ")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data-dir", type=Path, required=True)
    parser.add_argument("--programs", type=Path, default=DEFAULT_PROGRAM_DIRECTORY,
                        help="the directory of the servers; the load generator is always this checkout's")
    parser.add_argument("--client", type=Path, default=DEFAULT_PROGRAM_DIRECTORY / "tusker")
    parser.add_argument("--client-libraries", metavar="DIRECTORY",
                        help="run the load generator with the libpq in this directory")
    parser.add_argument("--compute-cpus", default="0-15")
    # The disk's interrupts and completion workers run on the last CPU of the measured machines.
    parser.add_argument("--storage-cpus", default="16-20,31")
    parser.add_argument("--client-cpus", default="21-30")
    parser.add_argument("--up-flag", action="append", default=[], help="a flag for `tusker up`")
    parser.add_argument("--stall-ms", type=int, help="summarize event loop iterations longer than this")
    parser.add_argument("--profile", type=int, metavar="SECOND",
                        help="run perf from this second of the peak, and list each program's top functions")
    parser.add_argument("--slow-seconds", type=int, default=0, metavar="COUNT",
                        help="list this many seconds with the highest p99")
    parser.add_argument("--threads", action="store_true",
                        help="list each kind of thread's CPU time, run queue time and wake-ups at the peak")
    parser.add_argument("--breakdown", action="store_true",
                        help="list the waits, the latencies of each node, and the machine's load at the\n"
                             "peak, or during each wave")
    parser.add_argument("--output", type=Path, help="write the report to this JSON file")
    parser.add_argument("case", nargs="+", help="the arguments of `tusker bench`")
    return parser.parse_args()


def format_value(value: Any) -> str:
    """Formats JSON without quotes, with three significant digits."""
    if isinstance(value, dict):
        return "{" + " ".join(f"{key}={format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + " ".join(format_value(item) for item in value) + "]"
    if isinstance(value, float):
        return f"{value:.3g}" if value < 1000 else f"{value:.0f}"
    return str(value)


def print_figures(report: dict[str, Any]) -> None:
    """Prints the figures. Those that are tables have their column names printed once."""
    last_keys: list[str] = []
    for name, value in report["figures"].items():
        for row in value if isinstance(value, list) else [value]:
            if isinstance(row, dict) and row:
                if list(row) != last_keys:
                    last_keys = list(row)
                    print(f"\n#{' '.join(last_keys)}", end="")
                print(f"\n{name}: {' '.join(format_value(item) for item in row.values())}", end="; ")
            else:
                print(f"{name}={format_value(row)}", end=" ")
    failures = [f"{check['name']} ({check['detail']})" for check in report["checks"] if not check["passed"]]
    print("\nFAILED: " + "; ".join(failures) if failures else f"\n{len(report['checks'])} checks passed")


def print_slow_seconds(timeline: list[dict[str, Any]], count: int) -> None:
    columns = ["p50_ms", "p99_ms", "read_p99_ms", "client_delay_p99_ms", "units", "page_misses"]
    slowest = sorted(((second["p99_ms"], index) for index, second in enumerate(timeline)), reverse=True)
    print("#second", *columns)
    for index in sorted(index for _, index in slowest[:count]):
        print(index, *(format_value(timeline[index][column]) for column in columns))


def print_stalls(log_texts: dict[str, str]) -> None:
    stalls = collections.defaultdict(list)
    for role, text in log_texts.items():
        for thread_name, *numbers in STALL_PATTERN.findall(text):
            stalls[f"{role}/{thread_name}"].append([int(number) for number in numbers])
    print("#stalls count max_ms, sums of: wall_ms cpu_ms blocked preempted faults")
    for name, rows in sorted(stalls.items()):
        print(name, len(rows), max(rows)[0], *(sum(column) for column in zip(*rows)))


def print_profile(perf_path: Path) -> None:
    """Prints each thread name's CPU cores, its share in the kernel, and its top functions."""
    lines = subprocess.run(["perf", "script", "-i", perf_path, "-F", "comm,ip,sym"],
                           capture_output=True, text=True).stdout.splitlines()
    samples: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    kernel_counts: collections.Counter[str] = collections.Counter()
    for line in lines:
        if match := re.match(r"\s*(.+?)[-/:\d]*\s+([0-9a-f]{5,16}) (.*)", line):
            thread_name, address, symbol = match.groups()
            samples[thread_name][symbol.split("<")[0].split("::")[-1][:26]] += 1
            kernel_counts[thread_name] += address.startswith("ffff")
    for thread_name, counts in sorted(samples.items(), key=lambda item: -item[1].total()):
        total = counts.total()
        if thread_name == "swapper" or total < 100 * PROFILE_SECONDS:
            continue
        print(f"{thread_name} {total / PROFILE_SECONDS / 1000:.1f} cores, "
              f"{100 * kernel_counts[thread_name] // total}% kernel:",
              *(f"{symbol} {100 * count / total:.1f}" for symbol, count in counts.most_common(14)))


def read_thread_times(data_directory: Path) -> dict[str, tuple[str, list[int]]]:
    """Returns the name and the schedstat (CPU ns, run queue ns, time slices) of the cluster's threads."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if bytes(data_directory) in (process / "cmdline").read_bytes():
                for thread in process.glob("task/*"):
                    name = (thread / "comm").read_text().strip().rstrip("-0123456789")
                    threads[thread.name] = name, list(map(int, (thread / "schedstat").read_text().split()))
    return threads


def print_thread_times(before: dict[str, tuple[str, list[int]]], after: dict[str, tuple[str, list[int]]],
                       duration_seconds: float) -> None:
    rates = collections.defaultdict(list)
    for thread_id in before.keys() & after.keys():
        name, end_values = after[thread_id]
        pairs = zip(before[thread_id][1], end_values)
        rates[name].append([(end - start) / duration_seconds for start, end in pairs])
    print("#threads count cores busiest run_queue_cores wakeups_per_ms")
    for name, rows in sorted(rates.items()):
        cpu_ns, wait_ns, slice_count = (sum(column) for column in zip(*rows))
        if cpu_ns > 5e7:
            print(f"{name} {len(rows)} {cpu_ns / 1e9:.2f} {max(rows)[0] / 1e9:.2f} {wait_ns / 1e9:.2f} "
                  f"{slice_count / 1000:.0f}")


def read_stolen_seconds() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_case(arguments: argparse.Namespace, environment: dict[str, str]) -> int:
    """Runs the load generator on the started cluster, prints the summary, and returns the exit status."""
    report_path = arguments.output or arguments.data_dir / "report.json"
    perf_path = arguments.data_dir / "perf.data"
    command = ["taskset", "-c", arguments.client_cpus, arguments.client, "--data-dir", arguments.data_dir,
               "--json", "bench", *arguments.case]
    if arguments.client_libraries:
        environment = {**environment, "LD_LIBRARY_PATH": arguments.client_libraries}
    start_time, start_stolen_seconds = time.monotonic(), read_stolen_seconds()
    log_offsets: dict[Path, int] = {}
    client_lines = []
    profiler = None
    peak_second_count = 0
    thread_samples = []
    breakdown_samples = []
    wave_sampler = time_breakdown.WaveSampler()
    metrics_addresses = time_breakdown.list_metrics_addresses(arguments.client, arguments.data_dir)
    with report_path.open("w") as report_file:
        client = subprocess.Popen(command, stdout=report_file, stderr=subprocess.PIPE, text=True,
                                  env=environment)
        assert client.stderr is not None
        for line in client.stderr:
            client_lines.append(line)
            if not (match := TIMELINE_LINE_PATTERN.match(line)):
                continue
            # Stalls during the data load are of no interest.
            log_offsets = log_offsets or {
                path: path.stat().st_size for path in arguments.data_dir.glob("nodes/**/log")}
            peak_second_count += match[1] == "peak"
            if arguments.threads and match[1] == "peak" and peak_second_count in THREAD_SAMPLE_SECONDS:
                thread_samples.append(read_thread_times(arguments.data_dir))
            is_sample_due = match[1] == "peak" and peak_second_count % BREAKDOWN_INTERVAL_SECONDS == 1
            if arguments.breakdown and is_sample_due:
                breakdown_samples.append(time_breakdown.take_sample(metrics_addresses))
            if arguments.breakdown:
                wave_sampler.observe_second(match[1], metrics_addresses)
            if peak_second_count == arguments.profile and profiler is None:
                profiler = subprocess.Popen(
                    ["perf", "record", "-q", "-a", "-e", "cpu-clock", "-F", "1000", "-o", perf_path,
                     "sleep", str(PROFILE_SECONDS)])
        status = client.wait()
    print(f"{time.monotonic() - start_time:.0f} s, "
          f"{read_stolen_seconds() - start_stolen_seconds:.1f} CPU seconds stolen")
    if report_path.stat().st_size == 0:
        print(*client_lines[-5:], sep="")
        return status
    report = json.loads(report_path.read_text())
    print_figures(report)
    if arguments.slow_seconds:
        print_slow_seconds(report["timeline"], arguments.slow_seconds)
    if arguments.stall_ms:
        log_texts: dict[str, str] = collections.defaultdict(str, client="".join(client_lines))
        for path, offset in log_offsets.items():
            role = path.relative_to(arguments.data_dir).parts[1].split("-")[0]
            log_texts[role] += path.read_bytes()[offset:].decode(errors="replace") if path.exists() else ""
        print_stalls(log_texts)
    if len(thread_samples) == 2:
        first_second, last_second = THREAD_SAMPLE_SECONDS
        print_thread_times(thread_samples[0], thread_samples[1], last_second - first_second)
    if len(breakdown_samples) >= 2:
        time_breakdown.print_breakdown(breakdown_samples[0], breakdown_samples[-1])
    for number, (first, last) in enumerate(wave_sampler.waves, 1):
        print(f"wave {number}:")
        time_breakdown.print_breakdown(first, last)
    if profiler is not None:
        profiler.wait()
        print_profile(perf_path)
    return status


def main() -> int:
    arguments = parse_arguments()
    arguments.data_dir = arguments.data_dir.resolve()
    environment = dict(os.environ)
    if arguments.stall_ms:
        environment["TUSKER_STALL_LOG_MS"] = str(arguments.stall_ms)
    launcher = [arguments.programs / "tusker", "--data-dir", arguments.data_dir]
    subprocess.run([*launcher, "up", "--compute-cpus", arguments.compute_cpus, "--storage-cpus",
                    arguments.storage_cpus, *arguments.up_flag], env=environment, check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    try:
        return run_case(arguments, environment)
    finally:
        subprocess.run([*launcher, "down"], check=True)


if __name__ == "__main__":
    sys.exit(main())
