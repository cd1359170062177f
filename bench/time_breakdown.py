"""Where a cluster's time goes between two moments, from its metrics and the kernel's counters."""

import collections
import json
import math
import re
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

SAMPLE_PATTERN = re.compile(r"^tusker_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
HISTOGRAM_NAMES = ("compute_statement_seconds", "compute_commit_seconds", "storage_flush_seconds")
# The columns of /proc/stat.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

# The node, the metric, and the value of its `wait` or `le` label.
Counters = dict[tuple[str, str, str], float]


@dataclass
class Sample:
    time: float
    counters: Counters


def list_metrics_addresses(program: Path, data_directory: Path) -> dict[str, str]:
    status = json.loads(subprocess.check_output([program, "--data-dir", data_directory, "--json", "status"]))
    return {node["name"]: node["metrics_address"] for node in status["nodes"]
            if node["role"] in ("agent", "storage")}


def take_sample(addresses: dict[str, str]) -> Sample:
    counters: Counters = collections.defaultdict(float)
    for node, address in addresses.items():
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as response:
            for name, labels, value in SAMPLE_PATTERN.findall(response.read().decode()):
                label = re.search(r'\b(?:wait|le)="([^"]*)"', labels)
                counters[node, name, label[1] if label else ""] += float(value)
    for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:]):
        counters["machine", "cpu_ticks", state] = int(ticks)
    for path in Path("/sys/block").glob("*/stat"):
        counters["machine", "disk_busy_ms", path.parent.name] = int(path.read_text().split()[9])
    return Sample(time.monotonic(), counters)


class WaveSampler:
    """Collects a sample from just before each wave of a presale, and one from just after it."""

    def __init__(self) -> None:
        self.waves: list[tuple[Sample, Sample]] = []
        self._last_sample: Sample | None = None
        self._last_phase = ""

    def observe_second(self, phase: str, addresses: dict[str, str]) -> None:
        has_wave_ended = self._last_phase == "wave" and phase != "wave"
        self._last_phase = phase
        if phase == "pause" or has_wave_ended:
            sample = take_sample(addresses)
            if has_wave_ended and self._last_sample is not None:
                self.waves.append((self._last_sample, sample))
            self._last_sample = sample


def print_breakdown(first: Sample, last: Sample) -> None:
    def get_increases(node: str, name: str) -> dict[str, float]:
        return {key[2]: value - first.counters.get(key, 0) for key, value in last.counters.items()
                if key[:2] == (node, name)}

    def print_shares(title: str, values: dict[str, float], total: float) -> None:
        shares = sorted(((100 * value / total, label) for label, value in values.items()), reverse=True)
        print(title, *(f"{label} {share:.1f}" for share, label in shares if share >= 0.1))

    duration_seconds = last.time - first.time
    cpu_ticks = get_increases("machine", "cpu_ticks")
    print_shares("CPU %:", cpu_ticks, sum(cpu_ticks.values()))
    print_shares("disk busy %:", get_increases("machine", "disk_busy_ms"), 1000 * duration_seconds)
    print("#histogram node mean_ms, and the bucket bounds of: p50 p90 p99 max")
    for node in sorted({key[0] for key in last.counters}):
        for name in HISTOGRAM_NAMES:
            buckets = {float(bound): count for bound, count in get_increases(node, f"{name}_bucket").items()}
            if not (total_count := buckets.get(math.inf)):
                continue
            bounds = [min(bound for bound, count in buckets.items() if count >= share * total_count)
                      for share in (0.5, 0.9, 0.99, 1)]
            mean_ms = 1000 * get_increases(node, f"{name}_sum")[""] / total_count
            print(name.split("_")[1], node, f"{mean_ms:.2f}", *(f"{1000 * bound:g}" for bound in bounds))
        waits = get_increases(node, "compute_wait_seconds_total")
        if total_seconds := sum(waits.values()):
            print_shares(f"{total_seconds / duration_seconds:.1f} active sessions, %:", waits, total_seconds)
