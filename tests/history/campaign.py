"""Runs rounds of load and faults on a private local cluster, and checks each while the next one runs."""

import contextlib
import dataclasses
import functools
import multiprocessing
import shutil
import tempfile
import time
from collections import Counter
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from history import replacement_load
from history.checker import Report, check_round
from history.faulty_archive import FaultyArchive, start_faulty_archive
from history.nemesis import (ARCHIVE_FAULT_WEIGHTS, RECOVERY_TIMEOUT_SECONDS, REPLICA_FAULT_WEIGHTS,
                             STANDBY_FAULT_WEIGHTS, Nemesis, Resizer)
from history.recorder import Recorder
from history.records import Round
from history.resource_monitor import ResourceMonitor
from history.restorer import Restorer
from history.workload import WorkloadOptions
from support.cluster import CRASH_PATTERN, Cluster, wait_until

DATABASE_NAME = "history"
# Small limits make checkpoints, the recycling of the journal and page cache misses frequent.
STORAGE_FLAGS = ["--journal-mib=64", "--redo-memory-mib=48", "--page-cache-mib=16"]


@dataclass(frozen=True)
class CampaignOptions:
    output_directory: Path
    seconds: float | None  # None runs one round, with each fault of `fault_names` once.
    fault_names: list[str]
    round_seconds: float = 60
    commit_timeout_seconds: float = 10
    max_hold_seconds: float = 60  # Shortens the faults that last a random time.
    is_continued_after_violation: bool = False
    restores_per_round: int = 0

    def has_read_replicas(self) -> bool:
        return bool(REPLICA_FAULT_WEIGHTS.keys() & self.fault_names)


def get_restorable_ranges(cluster: Cluster) -> list[object]:
    return list(cluster.get_database_status(DATABASE_NAME)["restorable"] or [])


class Campaign:
    """Keeps the directory of a round only if it has a violation, and then adds the cluster's logs to it."""

    def __init__(self, cluster: Cluster, workload: WorkloadOptions, options: CampaignOptions,
                 archive: FaultyArchive | None = None) -> None:
        if archive:
            # No copy of a branch has the log from LSN 0, so a replaced one is rebuilt from pages.
            cluster.create_database("template")
            url = cluster.run("db", "clone", "template", DATABASE_NAME).stdout.strip()
            # A branch serves before its first image is written, whose source the faults can destroy.
            wait_until(lambda: get_restorable_ranges(cluster), 60, "the branch has its first image")
            cluster.drop_database("template")
            replacement_load.create_table(url)
        else:
            url = cluster.create_database(DATABASE_NAME)
        if options.has_read_replicas():
            cluster.run("db", "resize", DATABASE_NAME, "--min-replicas=2")
            read_only_url = cluster.run("db", "url", DATABASE_NAME, "--read-only").stdout.strip()
            workload = dataclasses.replace(workload, read_only_url=read_only_url)
        elif STANDBY_FAULT_WEIGHTS.keys() & options.fault_names:
            cluster.run("db", "resize", DATABASE_NAME, "--min-replicas=1")
        self.total = Report()
        self._cluster = cluster
        self._url = url
        self._archive = archive
        self._has_onsale = workload.onsale_rate > 0
        self._options = options
        self._nemesis = Nemesis(cluster, DATABASE_NAME, url, options.max_hold_seconds, archive)
        has_moves = any(name.startswith("move_database") for name in options.fault_names)
        workload = dataclasses.replace(workload, urls=[url], has_idle_intervals=has_moves)
        self._recorder = Recorder(workload, options.output_directory, RECOVERY_TIMEOUT_SECONDS)
        self._log_offsets: dict[Path, int] = {}
        self._deadline = time.monotonic() + (options.seconds or 0)

    def run(self) -> None:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
            while True:
                directory, is_available = self._recorder.record_round(
                    self._run_faults, self._options.round_seconds + 5, self._read_copies)
                crash_reports = self._copy_logs(directory)
                executor.submit(check_round, directory).add_done_callback(
                    functools.partial(self._finish_round, directory, crash_reports))
                is_failed = self.total.violation_counts and not self._options.is_continued_after_violation
                if is_failed or not is_available or time.monotonic() >= self._deadline:
                    return

    def _run_faults(self, record: Round) -> None:
        options = self._options
        record.commit_timeout_seconds = options.commit_timeout_seconds
        monitor = ResourceMonitor(self._url, lambda: self._cluster.get_database_status(DATABASE_NAME),
                                  record.resource_samples)
        with monitor, Resizer(self._cluster, DATABASE_NAME, record):
            if options.seconds is None:
                for name in options.fault_names:
                    time.sleep(0.5)
                    if not self._nemesis.run_fault(record, name):
                        break
            else:
                seconds = min(options.round_seconds, self._deadline - record.start)
                self._nemesis.run_random_faults(record, options.fault_names, seconds)
        if self._has_onsale:  # At a small size, its final queries and its next load would take minutes.
            self._cluster.run("db", "resize", DATABASE_NAME, "--min-units=16", "--max-units=64", check=False)

    def _read_copies(self, record: Round) -> None:
        result = self._cluster.run("db", "verify", DATABASE_NAME, check=False)
        if result.returncode != 0:
            record.verify_error = (result.stdout + result.stderr)[-2000:]
        restorer = Restorer(self._cluster, DATABASE_NAME, record)
        if self._options.restores_per_round > 0:
            restorer.branch_database()
        restorer.restore_random_moments(self._options.restores_per_round)
        if self._archive:
            restorer.restore_in_new_cluster(self._archive)
            restorer.restore_in_place(self._url)

    def _copy_logs(self, round_directory: Path) -> list[str]:
        """Copies what was logged since the previous round, and returns the reports of crashes in it."""
        crash_reports = []
        nodes_directory = self._cluster.data_directory / "nodes"
        for path in [*nodes_directory.glob("*/log"), *nodes_directory.glob("*/data/computes/*/log")]:
            try:
                content = path.read_bytes()
            except FileNotFoundError:
                continue
            offset = self._log_offsets.get(path, 0)
            text = content[offset if offset <= len(content) else 0:].decode(errors="replace")
            self._log_offsets[path] = len(content)
            parts = path.relative_to(nodes_directory).parts
            name = parts[0] + "-compute" * (len(parts) > 2)
            (round_directory / f"{name}.log").write_text(text)
            if match := CRASH_PATTERN.search(text):
                crash_reports.append(f"\ncrash: {name}: {text[max(0, match.start() - 300):][:3000]}\n")
        return crash_reports

    def _finish_round(self, directory: Path, crash_reports: list[str], future: "Future[Report]") -> None:
        if error := future.exception():
            report = Report(violation_counts=Counter(["checker-failure"]), examples=repr(error))
        else:
            report = future.result()
        if crash_reports:
            report.violation_counts["crash"] = len(crash_reports)
            report.examples += "".join(crash_reports)
        print(f"{directory.name}: {report.format()}", flush=True)
        self.total.add(report)
        if report.violation_counts:
            (directory / "violations.txt").write_text(report.examples)
        else:
            shutil.rmtree(directory)


def run_campaign(workload: WorkloadOptions, options: CampaignOptions) -> Report:
    node_flags = [f"controller:--commit-timeout-ms={round(options.commit_timeout_seconds * 1000)}",
                  *(f"storage:{flag}" for flag in STORAGE_FLAGS)]
    host_count = "3" if options.has_read_replicas() else "2"
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="tusker-archive-"))
        archive = None
        archive_flags = ["--archive-dir", directory] if options.restores_per_round > 0 else ["--no-archive"]
        if ARCHIVE_FAULT_WEIGHTS.keys() & options.fault_names:
            archive = stack.enter_context(start_faulty_archive(Path(directory), workload.seed))
            archive_flags = archive.get_flags()
        cluster = stack.enter_context(Cluster(
            "--compute-hosts", host_count, "--gateways", host_count, "--storage-nodes", "9", *archive_flags,
            *(f"--node-flag={flag}" for flag in node_flags)))
        campaign = Campaign(cluster, workload, options, archive)
        campaign.run()
    return campaign.total
