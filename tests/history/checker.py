"""Runs all checks on a round, and reports the result."""

import gc
import time
from collections import Counter
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from history import check_state
from history.check_availability import check_availability, check_errors, check_read_durability, get_stalls
from history.check_bookings import check_bookings
from history.check_counters import check_counters
from history.check_lists import ListChecker
from history.check_notifications import check_notifications
from history.check_resources import check_resources, get_cpu_fractions, get_memory_cap_bytes
from history.check_restores import check_restores
from history.onsale import check_onsale
from history.records import Round, Violation, read_round

MAX_REPORTS_PER_KIND = 3


def find_violations(record: Round) -> tuple[list[Violation], set[int]]:
    """Also returns the ids of the committed transactions."""
    violations = [*check_errors(record), *check_availability(record), *check_read_durability(record),
                  *check_resources(record.resource_samples), *check_onsale(record),
                  *check_state.check_identifiers(record.transactions),
                  *check_state.check_caught_errors(record.transactions),
                  *check_state.check_replies(record.transactions)]
    if record.verify_error is not None:
        violations.append(Violation("copies-differ", record.verify_error))
    if (state := record.final_state) is None:
        return [Violation("no-recovery", "the final state could not be read"), *violations], set()
    committed_ids, outcome_violations = check_state.resolve_outcomes(record.transactions, state)
    violations += outcome_violations
    violations += ListChecker(record.transactions, committed_ids, state).check()
    violations += check_state.check_xact_statuses(record.transactions, committed_ids, state)
    violations += check_state.check_bank(record, committed_ids, state)
    violations += check_counters(record, committed_ids, state)
    violations += check_bookings(record, committed_ids, state)
    violations += check_notifications(record, committed_ids)
    violations += check_state.check_final_state(record, state)
    violations += check_restores(record, committed_ids, state)
    return violations, committed_ids


@dataclass
class Report:
    """Of one round, or the sum of several."""

    counts: Counter[str] = field(default_factory=Counter)
    fault_counts: Counter[str] = field(default_factory=Counter)
    error_counts: Counter[str] = field(default_factory=Counter)
    violation_counts: Counter[str] = field(default_factory=Counter)
    longest_stall_seconds: float = 0
    max_memory_fraction: float = 0
    max_cpu_fraction: float = 0
    examples: str = ""

    def add(self, other: "Report") -> None:
        self.counts += other.counts
        self.fault_counts += other.fault_counts
        self.error_counts += other.error_counts
        self.violation_counts += other.violation_counts
        self.longest_stall_seconds = max(self.longest_stall_seconds, other.longest_stall_seconds)
        self.max_memory_fraction = max(self.max_memory_fraction, other.max_memory_fraction)
        self.max_cpu_fraction = max(self.max_cpu_fraction, other.max_cpu_fraction)
        self.examples = self.examples or other.examples

    def format(self) -> str:
        def format_counts(counts: Counter[str]) -> str:
            return ", ".join(f"{count:,} {name}" for name, count in sorted(counts.items())) or "none"

        return (f"violations: {format_counts(self.violation_counts)}\n  {format_counts(self.counts)}\n"
                f"  errors: {format_counts(self.error_counts)}\n"
                f"  faults: {format_counts(self.fault_counts)}\n"
                f"  longest stall of commits: {self.longest_stall_seconds:.2f} s; of the caps, at most "
                f"{self.max_memory_fraction:.0%} of memory and {self.max_cpu_fraction:.0%} of CPU")


def _count_events(record: Round, committed_ids: set[int], report: Report) -> None:
    counts = report.counts
    counts["branches"] = sum(restore.is_branch for restore in record.restores)
    counts["restores"] = len(record.restores) - counts["branches"]
    counts["seconds"] = round(record.end - record.start)
    for transaction in record.transactions:
        counts["transactions"] += transaction.workload != "connect"
        counts["notifications"] += len(transaction.notifications)
        counts["refused bookings"] += transaction.booking_refusal_time is not None
        if transaction.is_writer():
            counts[f"{transaction.outcome} writers"] += 1
            if transaction.outcome == "unknown" and transaction.id in committed_ids:
                counts["unknown writers that committed"] += 1
        if (transaction.counter_reading or transaction.escrow_reading or transaction.presence_readings[1:]
                or transaction.session_states or transaction.message_digests or transaction.booking_reading):
            counts[f"{transaction.workload} readings"] += 1
        if transaction.error:
            fallback = "connect" if transaction.workload == "connect" else "disconnect"
            name = "timeout" if transaction.is_timed_out else transaction.sqlstate or fallback
            report.error_counts[name] += 1
    for earlier, later in pairwise(record.size_samples):
        counts["size changes"] += earlier.units != later.units
        counts["page misses"] += max(0, later.page_misses - earlier.page_misses)
    samples = record.resource_samples
    counts["resource samples"] = len(samples)
    report.max_memory_fraction = max(
        (sample.max_memory_bytes / get_memory_cap_bytes(sample.max_units) for sample in samples), default=0)
    report.max_cpu_fraction = max((fraction for fraction, _ in get_cpu_fractions(samples)), default=0)
    if figures := (record.onsale_report or {}).get("figures"):
        errors = {code: error["count"] for code, error in figures["errors"].items()}
        counts["on-sale transactions"] = (figures["reads"]["count"] + figures["writes"]["count"]
                                          - errors.get("not_started", 0))
        report.error_counts.update({f"{code} in the on-sale": count for code, count in errors.items()})
    report.fault_counts.update(fault.name for fault in record.faults or [])
    report.longest_stall_seconds = max((end - start for start, end in get_stalls(record)), default=0)


def check_round(round_directory: Path) -> Report:
    """Writes violations.txt to `round_directory` if there are any."""
    gc.disable()  # The records have no reference cycles, and collections would double the time.
    try:
        record = read_round(round_directory)
        violations, committed_ids = find_violations(record)
    finally:
        gc.enable()
    report = Report()
    _count_events(record, committed_ids, report)
    for violation in violations:
        report.violation_counts[violation.kind] += 1
        if report.violation_counts[violation.kind] <= MAX_REPORTS_PER_KIND:
            report.examples += f"\n{violation.kind}: {violation.description}\n"
    if violations:
        start = time.strftime("%FT%TZ", time.gmtime(int(record.start + record.wall_clock_offset)))
        start_time = int(record.start + record.wall_clock_offset) - record.wall_clock_offset
        header = f"seed {record.seed}, round {record.number}; time {start_time:.3f} is {start}\n"
        report.examples = header + report.examples
        (round_directory / "violations.txt").write_text(report.examples)
    return report
