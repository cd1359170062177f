"""The record of one round, and its files. Times are `time.monotonic()` on the recording machine."""

import gzip
import json
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal

Isolation = Literal["repeatable read", "read committed", "serializable"]
# "refused": the client was told that nothing was saved, or it never sent COMMIT.
Outcome = Literal["acknowledged", "refused", "unknown"]
# What a fault may do to clients, from least to most:
#   none:             nothing.
#   quorum-loss:      writes wait, and after the commit timeout fail with 58000 or 08007.
#   compute-crash:    requests fail with 40001 or 08007, and sessions that cannot resume end with 57P02.
#   unavailability:   any delay or connection error.
Impact = Literal["none", "quorum-loss", "compute-crash", "unavailability"]

Booking = tuple[int, int, int, int]  # Tenant, hall, and the start and the exclusive end of a range.

ACCOUNTS_PER_BRANCH = 20
TICKET_QUOTA = 5
ESCROW_LIMIT = 12
# Of the additional clients. The checks of availability require progress of the main ones.
SIDE_WORKLOADS = ("counter", "sale", "unlock", "recheck", "toggle", "ddl", "session", "escrow",
                  "escrow-upgrade", "declared-counter", "routine", "listen", "temporary", "long-message",
                  "booking")


@dataclass(slots=True)
class Statement:
    """A statement on the lists table. `end` is None if it failed."""

    start: float
    end: float | None = None
    append: tuple[int, int] | None = None  # Key and element.
    is_undone: bool = False  # By ROLLBACK TO SAVEPOINT, directly afterwards.
    reads: list[tuple[int, list[int]]] = field(default_factory=list)  # A missing row is an empty list.
    index_reads: list[tuple[int, int | None]] = field(default_factory=list)  # Key and last element.


@dataclass(slots=True)
class Transaction:
    id: int
    # "list", "read" (of lists, without locks), "private" (on keys that no other client writes), "transfer",
    # "audit", "status", "connect", or one of SIDE_WORKLOADS.
    workload: str
    start: float
    end: float = 0
    isolation: Isolation = "repeatable read"
    outcome: Outcome = "refused"
    previous_reply_time: float = 0  # The last reply on this connection before `start`.
    last_request_time: float = 0
    commit_request_time: float | None = None
    is_lone_commit: bool = False  # That request was only COMMIT.
    changes_session: bool = False  # That request also sets the role and creates a temporary table.
    error: str | None = None
    sqlstate: str | None = None
    has_failed_in_block: bool = False  # The failed request was sent inside a transaction block.
    is_disconnected: bool = False
    is_timed_out: bool = False
    statements: list[Statement] = field(default_factory=list)
    has_receipt: bool = False  # Whether it inserts its id into the receipts table.
    xid: int | None = None
    sequence_value: int | None = None
    balance_changes: list[tuple[int, int]] = field(default_factory=list)  # Account and amount.
    # Readings of one branch in one snapshot, as (account, balance), through the table and the index.
    branch_readings: list[list[tuple[int, int]]] = field(default_factory=list)
    bank_total: tuple[int, int] | None = None  # Row count and sum of all accounts.
    corrupt_row_count: int = 0
    xact_status: tuple[int, str | None] | None = None  # An xid, and what pg_xact_status returned.
    counter_key: int | None = None  # Of a counter, or of an event, whose value is its ticket count.
    # The time of a reply, and the least and the greatest value of the counter that agree with that reply.
    counter_reading: tuple[float, int, int | None] | None = None
    is_increment: bool = False
    escrow_change: int = 0
    escrow_reading: tuple[int, int] | None = None  # The declared counter, and the sum of the shares.
    presence_readings: list[bool] = field(default_factory=list)  # Of one row, by queries and by errors.
    # The expected and the actual setting, currval and number of advisory locks. In the workload "temporary",
    # they are the role, its number of privileges on the accounts, and the temporary table's row count.
    session_states: tuple[tuple[str, int, int], tuple[str, int, int]] | None = None
    listen_time: float | None = None  # When this session's LISTEN was acknowledged.
    notifications: list[tuple[float, int]] = field(default_factory=list)  # Time and the sender's id.
    invisible_receipt_ids: list[int] = field(default_factory=list)  # Of those senders, in the next query.
    message_digests: tuple[str, str] | None = None  # Of a long parameter: the client's and the database's.
    booking: Booking | None = None  # Its insert succeeded, unless `booking_refusal_time`.
    booking_refusal_time: float | None = None  # Of the error of the exclusion constraint.
    # The tenant, a hall, and the ids of all bookings that it saw there.
    booking_reading: tuple[int, int, list[int]] | None = None
    has_written_for_other_tenant: bool = False

    def get_appends(self) -> list[tuple[int, int]]:
        """Returns the appends that a commit would save."""
        return [statement.append for statement in self.statements
                if statement.append and not statement.is_undone]

    def is_lost_in_crash(self) -> bool:
        """Whether a resumed session has reported the error."""
        return self.sqlstate in ("40001", "08007") and "compute process ended" in (self.error or "")

    def is_writer(self) -> bool:
        return self.has_receipt or bool(self.get_appends())

    def describe(self) -> str:
        values = {name: value for name, value in asdict(self).items() if value}
        return str(values)[:3000]


@dataclass(slots=True)
class DatabaseState:
    """One snapshot, taken while no client runs. Lists and receipts are those of the round just ended."""

    lists: list[tuple[int, list[int]]] = field(default_factory=list)
    lists_index: list[tuple[int, int]] = field(default_factory=list)
    receipts: list[tuple[int, int]] = field(default_factory=list)  # Transaction id and sequence value.
    receipts_index: list[tuple[int, int]] = field(default_factory=list)
    balances: list[tuple[int, int]] = field(default_factory=list)
    balances_index: list[tuple[int, int]] = field(default_factory=list)
    counters: list[tuple[int, int]] = field(default_factory=list)  # Key and value, events included.
    escrow_value: int = 0
    corrupt_row_count: int = 0
    xact_statuses: list[tuple[int, str | None]] = field(default_factory=list)
    digests: dict[str, str] = field(default_factory=dict)  # By table and round, earlier rounds included.
    bookings: list[tuple[int, ...]] = field(default_factory=list)  # Transaction id, and its Booking.


@dataclass(slots=True)
class Restore:
    """What `tusker db restore` or `tusker db clone` made of one moment."""

    time: float
    state: DatabaseState | None = None
    error: str | None = None
    is_branch: bool = False


@dataclass(slots=True)
class Fault:
    """The fault was certainly in effect from `injected` to `healing`, and not outside `start` to `end`."""

    name: str
    impact: Impact
    start: float
    injected: float = 0
    healing: float = 0
    end: float = 0
    actions: list[tuple[float, str]] = field(default_factory=list)
    sqlstate: str | None = None  # For "compute-crash": the error of a statement that was running.
    failure: str | None = None  # An expected recovery that did not happen.


@dataclass(slots=True)
class SizeSample:
    """The compute's status just before a resize request."""

    time: float
    units: int
    page_misses: int
    memory_cap_bytes: int
    memory_bytes: int | None  # From /proc. None unless the size was fixed and stable.


@dataclass(slots=True)
class ResourceSample:
    """One status query, and what /proc showed since the previous one."""

    time: float
    series: int  # Consecutive samples of one process have the same number.
    max_units: int
    max_memory_bytes: int
    unit_seconds: float
    cpu_seconds_before: float  # The process's total, before the query was sent.
    cpu_seconds_after: float


@dataclass(slots=True)
class Round:
    number: int
    seed: int
    account_count: int
    start: float = 0
    end: float = 0
    wall_clock_offset: float = 0  # time.time() - time.monotonic(), to find a moment in the logs.
    commit_timeout_seconds: float = 10
    initial_balances: list[tuple[int, int]] = field(default_factory=list)
    initial_digests: dict[str, str] = field(default_factory=dict)
    faults: list[Fault] | None = None  # None if they were injected externally, at unknown times.
    size_samples: list[SizeSample] = field(default_factory=list)
    resource_samples: list[ResourceSample] = field(default_factory=list)
    onsale_report: dict[str, Any] | None = None
    final_state: DatabaseState | None = None  # None if the database did not recover.
    transactions: list[Transaction] = field(default_factory=list)
    restores: list[Restore] = field(default_factory=list)
    verify_error: str | None = None  # Of `tusker db verify`, after the round.

    def get_durability_horizon(self, time: float) -> float:
        """A commit that was sent after the result cannot have been durable at `time`."""
        return min([time, *(fault.injected for fault in self.faults or []
                            if fault.impact == "quorum-loss" and fault.injected < time < fault.healing)])


@dataclass(frozen=True, slots=True)
class Violation:
    kind: str
    description: str


def encode_record(record: object) -> str:
    def get_fields(value: Any) -> dict[str, Any]:
        return {name: getattr(value, name) for name in value.__slots__}

    return json.dumps(record, default=get_fields, separators=(",", ":"))


def get_history_path(round_directory: Path, client_index: int) -> Path:
    return round_directory / f"client-{client_index}.jsonl.gz"


def read_transactions(round_directory: Path) -> list[Transaction]:
    transactions = []
    for path in sorted(round_directory.glob("client-*.jsonl.gz")):
        with gzip.open(path, "rt") as lines:
            for line in lines:
                fields = json.loads(line)
                fields["statements"] = [Statement(**statement) for statement in fields["statements"]]
                transactions.append(Transaction(**fields))
    return transactions


def write_round(round_directory: Path, record: Round) -> None:
    """Completes the directory, to which the clients have written their transactions."""
    temporary_path = round_directory / "round.tmp"
    temporary_path.write_bytes(gzip.compress(encode_record(record).encode(), compresslevel=1))
    temporary_path.rename(round_directory / "round.json.gz")


def read_round(round_directory: Path) -> Round:
    fields = json.loads(gzip.decompress((round_directory / "round.json.gz").read_bytes()))
    if fields["faults"] is not None:
        fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
    if fields["final_state"] is not None:
        fields["final_state"] = DatabaseState(**fields["final_state"])
    fields["size_samples"] = [SizeSample(**sample) for sample in fields["size_samples"]]
    fields["resource_samples"] = [ResourceSample(**sample) for sample in fields["resource_samples"]]
    fields["restores"] = [
        Restore(**restore | {"state": restore["state"] and DatabaseState(**restore["state"])})
        for restore in fields.get("restores", [])]
    fields["transactions"] = read_transactions(round_directory)
    return Round(**fields)
