"""Short seeded runs on real processes. `python3 -m history run` does the long ones."""

import dataclasses
import gzip
import time

import pytest

from history.campaign import CampaignOptions, run_campaign
from history.checker import find_violations
from history.nemesis import REPLICA_FAULT_WEIGHTS
from history.recorder import Recorder
from history.records import get_history_path, read_round
from history.schema import ROUND_STRIDE
from history.workload import FIRST_PRIVATE_KEY, Client, WorkloadOptions

SCHEDULES = {
    "storage": ["pause_storage_minority", "replace_storage", "roll_back_storage", "lose_quorum_past_timeout"],
    "crashes": ["kill_compute", "kill_compute_without_quorum", "wipe_zone_and_node", "kill_everything"],
    "control_plane": ["move_database", "pause_host", "stop_gateways", "kill_compute_without_control_plane"],
    "standby": ["promote_after_crash", "stop_standby", "promote_lagging_standby", "promote_after_host_loss"],
    "bulk_loads": ["load_without_storage_minority", "load_and_crash"],
}


def make_workload_options():
    return WorkloadOptions([], seed=1, account_count=40_000, process_count=2, transactions_per_second=600)


# With 0, the cluster has no archive. The groups keep these runs from saturating the one disk together.
@pytest.mark.parametrize("restores_per_round", [
    pytest.param(count, marks=pytest.mark.xdist_group(f"faults_{count}")) for count in (4, 0)])
@pytest.mark.parametrize("schedule", SCHEDULES)
@pytest.mark.heavy
def test_faults_under_load(schedule, restores_per_round, tmp_path):
    report = run_campaign(make_workload_options(), CampaignOptions(
        tmp_path, None, SCHEDULES[schedule], commit_timeout_seconds=3, max_hold_seconds=1,
        restores_per_round=restores_per_round))
    assert not report.violation_counts, report.examples
    assert report.counts["restores"] == restores_per_round
    assert report.counts["branches"] == min(restores_per_round, 1)
    assert set(report.fault_counts) == set(SCHEDULES[schedule])
    assert report.counts["acknowledged writers"] > 0


@pytest.mark.heavy
def test_reads_on_replicas_under_faults(tmp_path):
    """The realtime edges check read-your-writes and monotonic reads across sessions and gateways."""
    report = run_campaign(make_workload_options(), CampaignOptions(
        tmp_path, None, list(REPLICA_FAULT_WEIGHTS), commit_timeout_seconds=3, max_hold_seconds=1))
    assert not report.violation_counts, report.examples
    assert set(report.fault_counts) == set(REPLICA_FAULT_WEIGHTS)


@pytest.mark.heavy
def test_restores_from_a_faulty_encrypted_archive_beside_bookings(tmp_path):
    fault_names = ["replace_storage_without_archive", "lose_quorum_briefly", "rotate_key",
                   "crash_without_archive"]
    workload = dataclasses.replace(make_workload_options(), account_count=4000, has_bookings=True)
    report = run_campaign(workload, CampaignOptions(
        tmp_path, None, fault_names, commit_timeout_seconds=3, max_hold_seconds=1, restores_per_round=3))
    assert not report.violation_counts, report.examples
    assert set(report.fault_counts) == set(fault_names) and report.counts["restores"] == 6
    assert report.counts["booking readings"] > report.counts["refused bookings"] > 0


def test_resizes_under_load(tmp_path):
    report = run_campaign(make_workload_options(), CampaignOptions(tmp_path, 8, [], round_seconds=4))
    assert not report.violation_counts, report.examples
    assert report.counts["size changes"] > 0
    assert report.counts["page misses"] > 0
    assert report.counts["notifications"] > 0
    for workload in ("counter", "sale", "recheck", "session", "escrow", "declared-counter", "temporary",
                     "long-message"):
        assert report.counts[f"{workload} readings"] > 0


def test_crash_beside_an_onsale(tmp_path):
    workload = dataclasses.replace(make_workload_options(), onsale_rate=500, onsale_session_count=40)
    report = run_campaign(workload, CampaignOptions(tmp_path, None, ["kill_compute"], round_seconds=1))
    assert not report.violation_counts, report.examples
    assert report.counts["on-sale transactions"] > 0


def test_lost_commits_are_detected(tmp_path):
    report = run_campaign(make_workload_options(), CampaignOptions(tmp_path, None, ["roll_back_all_storage"]))
    assert report.violation_counts["lost-commit"] > 0, report.examples


class InterleavedClient(Client):
    """Runs one transaction: it appends to a key, or reads that key before and after `writer` does."""

    def __init__(self, options, directory, index, writer=None):
        super().__init__(options, 1, index, time.monotonic())
        self._path = get_history_path(directory, index)
        self._writer = writer

    def record_transaction(self):
        with gzip.open(self._path, "wt") as output:
            self.run(output, lambda: self._transaction_count > 1)  # The connection counts as the first.

    def _choose_transaction(self):
        return ("read", self._read_twice) if self._writer else ("list", self._append_once)

    def _choose_key(self):
        return ROUND_STRIDE + FIRST_PRIVATE_KEY - 1

    def _append_once(self):
        self._begin("repeatable read")
        self._append(self._choose_key())
        self._commit()

    def _read_twice(self):
        self._begin("read committed")
        self._read(self._choose_key())
        self._writer.record_transaction()
        self._read(self._choose_key())
        self._commit()


def test_recorded_history_is_rejected_at_a_stronger_level(database_url, tmp_path):
    """Real anomalies: READ COMMITTED transactions, relabelled as REPEATABLE READ."""
    options = WorkloadOptions([database_url], seed=1, account_count=2000, process_count=2)

    def add_non_repeatable_read(_):
        time.sleep(4)
        writer = InterleavedClient(options, tmp_path / "round-0001", 98)
        InterleavedClient(options, tmp_path / "round-0001", 99, writer).record_transaction()

    directory, _ = Recorder(options, tmp_path, 60).record_round(add_non_repeatable_read)
    record = read_round(directory)
    assert find_violations(record)[0] == []
    for transaction in record.transactions:
        transaction.isolation = "repeatable read"
    [violation] = find_violations(record)[0]
    assert violation.kind in ("G-single", "G-nonadjacent", "lost-update")
