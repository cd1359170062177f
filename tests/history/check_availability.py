"""Checks errors and delays against the faults that were in effect."""

from collections.abc import Iterator
from itertools import pairwise

from history.records import SIDE_WORKLOADS, Fault, Round, Transaction, Violation

# The longest interval without a commit, outside the faults that may interrupt service.
MAX_STALL_SECONDS = 5
# Added to a promised delay, for a loaded machine.
TIMEOUT_MARGIN_SECONDS = 3
# After the commit timeout, a commit that changes its session still waits this long for its outcome.
SESSION_END_GRACE_SECONDS = 15

CONFLICT_SQLSTATES = {"40001", "40P01"}
CONFLICTING_WORKLOADS = {"list", "transfer", "recheck", "toggle", "ddl", "escrow-upgrade", "booking"}
QUORUM_SQLSTATES = {"58000", "08007"}
# None is a connection that closed without a message.
CRASH_SQLSTATES = {"57P02", None}
# Their sessions hold advisory locks, listen, or send messages that arrive in parts.
UNRESUMABLE_WORKLOADS = {"sale", "session", "unlock", "listen", "long-message"}
FAULT_SQLSTATES = {*QUORUM_SQLSTATES, *CRASH_SQLSTATES, "57P01", "57P03", "08006"}


def describe_fault(fault: Fault) -> str:
    actions = ", ".join(f"{time:.2f} {action}" for time, action in fault.actions)
    return f"{fault.name} from {fault.start:.2f} to {fault.end:.2f} ({actions})"


def _get_fault_errors(record: Round) -> list[Transaction]:
    """Returns the failures that a conflict between transactions does not explain."""
    def is_conflict(transaction: Transaction) -> bool:
        return (transaction.sqlstate in CONFLICT_SQLSTATES and transaction.workload in CONFLICTING_WORKLOADS
                and (transaction.isolation != "read committed" or transaction.sqlstate == "40P01"))

    return [transaction for transaction in record.transactions
            if transaction.error and (transaction.is_lost_in_crash() or not is_conflict(transaction))]


def _is_error_allowed(transaction: Transaction, fault: Fault, commit_timeout_seconds: float) -> bool:
    if transaction.end < fault.start or (transaction.previous_reply_time or transaction.start) > fault.end:
        return False
    if fault.impact == "quorum-loss":
        is_refused = (transaction.sqlstate in QUORUM_SQLSTATES and not transaction.is_disconnected
                      and not transaction.is_lost_in_crash())
        # The session cannot continue without a change that its commit may save.
        earliest_end = fault.start + commit_timeout_seconds + SESSION_END_GRACE_SECONDS - 0.5
        is_ended = (transaction.sqlstate == "57P02" and transaction.changes_session
                    and transaction.end >= earliest_end
                    and transaction.start <= fault.injected + commit_timeout_seconds + TIMEOUT_MARGIN_SECONDS)
        return (is_refused or is_ended) and transaction.end >= fault.start + commit_timeout_seconds - 0.5
    if fault.impact == "compute-crash":
        return transaction.is_lost_in_crash() or (
            transaction.sqlstate in CRASH_SQLSTATES and transaction.workload in UNRESUMABLE_WORKLOADS) or (
            transaction.sqlstate == "57P02" and transaction.changes_session)
    return fault.impact == "unavailability"


def check_errors(record: Round) -> Iterator[Violation]:
    for transaction in _get_fault_errors(record):
        if transaction.sqlstate not in FAULT_SQLSTATES and not transaction.is_lost_in_crash():
            yield Violation("unexpected-error", transaction.describe())
        elif (transaction.sqlstate == "08007" and transaction.is_lost_in_crash()
              and transaction.is_lone_commit):
            yield Violation("unexpected-error", f"08007 for a known outcome: {transaction.describe()}")
        elif (transaction.sqlstate == "08007" and transaction.commit_request_time is None
              and (transaction.has_failed_in_block or not transaction.is_lost_in_crash())):
            yield Violation("unexpected-error", f"08007 without a commit: {transaction.describe()}")
        elif record.faults is None:
            continue
        elif transaction.is_timed_out:
            yield Violation("hang", transaction.describe())
        elif not any(_is_error_allowed(transaction, fault, record.commit_timeout_seconds)
                     for fault in record.faults):
            earlier_faults = [fault for fault in record.faults if fault.start <= transaction.end]
            last_fault = describe_fault(earlier_faults[-1]) if earlier_faults else None
            yield Violation("unexplained-error", f"{transaction.describe()}\nlast fault: {last_fault}")


def get_stalls(record: Round) -> list[tuple[float, float]]:
    """Returns the intervals between commits, without the faults that may interrupt service."""
    outages = [(fault.start, fault.end) for fault in record.faults or [] if fault.impact != "none"]
    times = [transaction.end for transaction in record.transactions
             if transaction.outcome == "acknowledged" and transaction.is_writer()
             and transaction.end < record.end and transaction.workload not in SIDE_WORKLOADS]
    times = sorted([record.start, record.end, *times, *(time for outage in outages for time in outage)])
    return [(start, end) for start, end in pairwise(times)
            if not any(outage[0] <= start and end <= outage[1] for outage in outages)]


def _check_quorum_loss(record: Round, fault: Fault) -> Iterator[Violation]:
    error_deadline = fault.injected + record.commit_timeout_seconds + TIMEOUT_MARGIN_SECONDS
    context = f"\nduring {describe_fault(fault)}"
    read_count = 0
    for transaction in record.transactions:
        is_acknowledged = transaction.outcome == "acknowledged" and transaction.end < fault.healing
        if is_acknowledged and (transaction.commit_request_time or 0) > fault.injected:
            if transaction.is_writer():
                yield Violation("commit-without-quorum", transaction.describe() + context)
            read_count += (transaction.start > (fault.injected + fault.healing) / 2
                           and transaction.workload not in SIDE_WORKLOADS)
        # A request sent after the timeout has expired must fail at once.
        deadline = max(error_deadline, transaction.last_request_time + TIMEOUT_MARGIN_SECONDS)
        is_late = deadline < min(transaction.end, fault.healing)
        # Only its true reply or the end of its session may come later, whenever the fault heals.
        if (is_late and transaction.changes_session and transaction.last_request_time <= error_deadline
                and (transaction.outcome == "acknowledged" or transaction.sqlstate in ("57P01", "57P02"))):
            deadline = error_deadline + SESSION_END_GRACE_SECONDS
            is_late = deadline < transaction.end
        if transaction.is_writer() and is_late:
            yield Violation("late-error", f"no reply by {deadline:.2f}: {transaction.describe()}{context}")
    if read_count == 0 and fault.healing - fault.injected > MAX_STALL_SECONDS:
        yield Violation("stalled-reads", f"no read succeeded in the second half{context}")


def check_read_durability(record: Round) -> Iterator[Violation]:
    """Without a quorum, nobody may see an append whose commit was sent since, even if it is saved later."""
    writers = {(key, element): transaction for transaction in record.transactions
               for key, element in transaction.get_appends()}
    for reader in record.transactions:
        for statement in reader.statements:
            end = statement.end or 0
            if (horizon := record.get_durability_horizon(end)) == end:
                continue
            seen_appends = [(key, element) for key, elements in statement.reads for element in elements]
            for key, element in [*statement.index_reads, *seen_appends]:
                writer = writers.get((key, element or 0), reader)
                if writer is not reader and (writer.commit_request_time or 0) > horizon:
                    yield Violation("undurable-read", f"{element} of key {key} in {reader.describe()}\n"
                                    f"writer: {writer.describe()}")


def check_availability(record: Round) -> Iterator[Violation]:
    if record.faults is None:
        return
    for start, end in get_stalls(record):
        if end - start > MAX_STALL_SECONDS:
            faults = [describe_fault(fault) for fault in record.faults
                      if fault.start < end and start < fault.end]
            yield Violation("stalled-commits", f"no commit from {start:.2f} to {end:.2f}, during {faults}")
    for fault in record.faults:
        if fault.failure:
            yield Violation("no-recovery", f"{fault.failure}\nafter {describe_fault(fault)}")
        elif fault.impact == "quorum-loss":
            yield from _check_quorum_loss(record, fault)
        elif fault.impact == "compute-crash" and fault.sqlstate != "08007":
            yield Violation("missing-error", f"a running statement got SQLSTATE {fault.sqlstate}, expected "
                            f"08007, during {describe_fault(fault)}")
    for sample in record.size_samples:
        if sample.memory_bytes is not None and sample.memory_bytes > sample.memory_cap_bytes:
            yield Violation("memory-above-cap", str(sample))
