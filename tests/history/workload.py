"""The clients. Each generates random transactions, and records what it sent and received."""

import contextlib
import dataclasses
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TextIO

import psycopg

from history.check_availability import CONFLICTING_WORKLOADS
from history.records import ACCOUNTS_PER_BRANCH, Isolation, Statement, Transaction, encode_record
from history.schema import ACCOUNT_PADDING, ROUND_STRIDE, get_application_name, make_list_padding
from history.session import Session

# The first clients have these jobs. All others run a mix of list transactions and transfers.
PRIVATE_CLIENT_INDEX = 0
READ_ONLY_CLIENT_INDEX = 1
LONG_TRANSACTION_CLIENT_INDEX = 2

REPLICA_CLIENT_COUNT = 4

CLIENT_STRIDE = 10**7  # Of transaction ids.
FIRST_PRIVATE_KEY = ROUND_STRIDE // 2
TRANSACTIONS_PER_PRIVATE_KEY = 8
MAX_STATEMENT_COUNT = 16  # An element is its transaction's id times this, plus its statement's index.
HOT_KEY_COUNT = 24
HOT_BRANCH_COUNT = 4
# A reply to COMMIT with one of these means that nothing was saved.
REFUSAL_SQLSTATES = {"40001", "40P01", "58000"}
ISOLATION_LEVELS: list[Isolation] = ["repeatable read", "repeatable read", "read committed"]

INSERT_RECEIPT = "insert into history_receipts (id, indexed_id) values ({0}, {0})"
ADD_TO_BALANCE = "update history_accounts set balance = balance + {1} where id = {0}"


def make_append(key: str, element: str) -> str:
    return (f"insert into history_lists values ({key}, {key}, array[{element}], {element}, "
            f"{make_list_padding(key, element)}) on conflict (key) do update set "
            "elements = history_lists.elements || excluded.elements, "
            "last_element = excluded.last_element, padding = excluded.padding")


PREPARED_APPEND = make_append("%(key)s::bigint", "%(element)s::bigint")


@dataclass(frozen=True)
class WorkloadOptions:
    urls: list[str]
    seed: int
    account_count: int = 64_000
    process_count: int = 3
    client_count: int = 15
    transactions_per_second: float = 1000  # An upper bound for all clients together.
    # Makes the long-transaction client idle at times, because a move needs all transactions to end.
    has_idle_intervals: bool = False
    onsale_rate: float = 0  # Of `tusker bench onsale` on the same database. 0 runs none.
    onsale_session_count: int = 500
    has_bookings: bool = False  # Adds clients of a table with a policy and an exclusion constraint.
    read_only_url: str | None = None  # If set, further clients read through it.


class Client:
    def __init__(self, options: WorkloadOptions, round_number: int, index: int, round_start: float) -> None:
        self._options = options
        self._round_number = round_number
        self._index = index
        self._round_start = round_start
        self._random = random.Random(f"{options.seed} {round_number} {index}")
        self._branch_count = options.account_count // ACCOUNTS_PER_BRANCH
        self._transaction_count = 0
        self._unresolved_xid: int | None = None
        self._session: Session
        self._transaction: Transaction

    def run(self, output: TextIO, is_stopping: Callable[[], bool]) -> None:
        while not is_stopping():
            self._start_record("connect")
            try:
                self._session = Session(self._random.choice(self._options.urls),
                                        get_application_name(self._round_number))
            except psycopg.Error as error:
                self._transaction.end = time.monotonic()
                self._transaction.error = str(error)
                self._transaction.is_disconnected = True
                output.write(encode_record(self._transaction) + "\n")
                time.sleep(0.1)
                continue
            with contextlib.closing(self._session):
                while not is_stopping() and not self._session.connection.closed:
                    self._run_transaction()
                    output.write(encode_record(self._transaction) + "\n")
                    rate = self._options.transactions_per_second / self._options.client_count
                    next_start = self._transaction.start + self._random.expovariate(rate)
                    time.sleep(max(0, next_start - time.monotonic()))
                    if (self._options.has_idle_intervals and self._index == LONG_TRANSACTION_CLIENT_INDEX
                            and self._random.random() < 0.5):
                        time.sleep(self._random.uniform(0, 2))

    def _start_record(self, workload: str) -> None:
        self._transaction_count += 1
        transaction_id = (self._round_number * ROUND_STRIDE + self._index * CLIENT_STRIDE
                          + self._transaction_count)
        self._transaction = Transaction(transaction_id, workload, time.monotonic())

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        choices: list[tuple[float, str, Callable[[], None]]]
        if self._unresolved_xid is not None:
            return "status", self._query_xact_status
        if self._index == PRIVATE_CLIENT_INDEX:
            return "private", self._run_private_transaction
        if self._index == READ_ONLY_CLIENT_INDEX:
            choices = [(1, "read", self._run_list_reads), (1, "audit", self._audit_branch)]
        elif self._index == LONG_TRANSACTION_CLIENT_INDEX:
            choices = [(3, "audit", lambda: self._audit_branch(self._random.uniform(0, 3))),
                       (3, "read", lambda: self._run_list_reads(self._random.uniform(0, 1))),
                       (1, "audit", self._audit_bank), (3, "transfer", self._run_bulk_transfer)]
        else:
            choices = [(40, "list", self._run_list_transaction), (10, "read", self._run_list_reads),
                       (10, "list", self._run_autocommit_statement), (8, "list", self._run_list_batch),
                       (18, "transfer", self._run_transfer), (10, "transfer", self._run_transfer_batch),
                       (4, "audit", self._audit_branch)]
        _, workload, run = self._random.choices(choices, [weight for weight, _, _ in choices])[0]
        return workload, run

    def _run_transaction(self) -> None:
        workload, run = self._choose_transaction()
        self._start_record(workload)
        transaction, session = self._transaction, self._session
        transaction.previous_reply_time = session.last_reply_time
        try:
            run()
            session.roll_back()
        except psycopg.Error as error:
            transaction.error, transaction.sqlstate = str(error), error.sqlstate
            transaction.has_failed_in_block = session.was_in_block
            if transaction.commit_request_time is not None and error.sqlstate not in REFUSAL_SQLSTATES:
                transaction.outcome = "unknown"
                self._unresolved_xid = transaction.xid
                # It may still commit, and would then conflict with the next writer of its private key.
                self._transaction_count += TRANSACTIONS_PER_PRIVATE_KEY
        transaction.end = time.monotonic()
        transaction.last_request_time = session.last_request_time
        try:
            session.roll_back()
        except psycopg.Error:
            session.close()
        transaction.is_disconnected = session.connection.closed
        transaction.is_timed_out = session.is_timed_out

    def _choose_isolation(self) -> Isolation:
        if self._transaction.workload in CONFLICTING_WORKLOADS and self._random.random() < 0.4:
            return "serializable"
        return self._random.choice(ISOLATION_LEVELS)

    def _begin(self, isolation: Isolation | None = None) -> None:
        self._transaction.isolation = isolation or self._choose_isolation()
        self._session.execute(f"begin isolation level {self._transaction.isolation}")

    def _commit(self, text: str = "commit") -> None:
        self._transaction.commit_request_time = time.monotonic()
        self._transaction.is_lone_commit = text == "commit"
        self._session.execute(text)
        if self._session.get_command_tag() != "ROLLBACK":
            self._transaction.outcome = "acknowledged"

    def _finish_writes(self) -> None:
        """Inserts a receipt and commits, or sometimes leaves the transaction to be rolled back."""
        transaction = self._transaction
        transaction.has_receipt = True
        text = INSERT_RECEIPT.format("%s") + " returning pg_current_xact_id()::text, sequence_value"
        [(xid, transaction.sequence_value)] = self._session.execute(text, [transaction.id] * 2)
        transaction.xid = int(xid)
        if self._random.random() < 0.95:
            self._commit()

    def _commit_batch(self, statements: list[str]) -> None:
        """Sends a whole transaction in one query string."""
        transaction = self._transaction
        transaction.isolation = self._choose_isolation()
        transaction.has_receipt = True
        self._commit("; ".join([f"begin isolation level {transaction.isolation}", *statements,
                                INSERT_RECEIPT.format(transaction.id), "commit"]))

    def _query_xact_status(self) -> None:
        xid, self._unresolved_xid = self._unresolved_xid, None
        assert xid is not None
        [(status,)] = self._session.execute(f"select pg_xact_status('{xid}'::xid8)")
        self._transaction.xact_status = (xid, status)

    def _choose_key(self) -> int:
        """The hot keys move with time, which keeps each list at about 20 elements."""
        elapsed_seconds = max(0, time.monotonic() - self._round_start)
        first_hot_key = int(elapsed_seconds * self._options.transactions_per_second / 20)
        if self._random.random() < 0.1:
            offset = self._random.randint(0, first_hot_key)
        else:
            offset = first_hot_key + int(HOT_KEY_COUNT * self._random.random() ** 2)
        return self._round_number * ROUND_STRIDE + offset

    def _add_statement(self, appended_key: int | None = None) -> Statement:
        statements = self._transaction.statements
        statement = Statement(time.monotonic())
        if appended_key is not None:
            statement.append = (appended_key, self._transaction.id * MAX_STATEMENT_COUNT + len(statements))
        statements.append(statement)
        return statement

    def _append(self, key: int, is_undone: bool = False) -> None:
        if is_undone:
            self._session.execute("savepoint before_append")
        statement = self._add_statement(key)
        statement.is_undone = is_undone
        assert statement.append
        text = PREPARED_APPEND + self._random.choice(["", " returning key, elements"])
        statement.reads = self._session.execute(text, {"key": key, "element": statement.append[1]})
        statement.end = time.monotonic()
        if is_undone:
            self._session.execute("rollback to before_append")

    def _read(self, key: int, lock_clause: str = "") -> None:
        """Reads one list, or a range of them through the table or the index."""
        statement = self._add_statement()
        keys = range(key, key + (1 if lock_clause else self._random.choice([1, 1, 4])))
        rows: list[Any]
        if not lock_clause and self._random.random() < 0.3:
            rows = self._session.execute("select indexed_key, last_element from history_lists "
                                         "where indexed_key between %s and %s", [keys[0], keys[-1]])
            statement.index_reads = rows + [(missing, None) for missing in set(keys) - set(dict(rows))]
        else:
            condition = "= %s" if len(keys) == 1 else "between %s and %s"
            text = f"select key, elements from history_lists where key {condition} {lock_clause}"
            rows = self._session.execute(text, sorted({keys[0], keys[-1]}))
            statement.reads = rows + [(missing, []) for missing in set(keys) - set(dict(rows))]
        statement.end = time.monotonic()

    def _run_list_transaction(self) -> None:
        self._begin()
        keys = [self._choose_key() for _ in range(3)]
        for _ in range(self._random.randint(2, 5)):
            key, draw = self._random.choice(keys), self._random.random()
            if draw < 0.5:
                self._append(key, is_undone=draw < 0.05)
            else:
                self._read(key, self._random.choice(["for update", "for share"]) if draw < 0.58 else "")
        self._finish_writes()

    def _run_list_reads(self, delay_seconds: float = 0) -> None:
        self._begin()
        for key in [self._choose_key() for _ in range(3)]:
            self._read(key)
            time.sleep(delay_seconds)
        self._commit()

    def _run_autocommit_statement(self) -> None:
        self._transaction.commit_request_time = time.monotonic()
        if self._random.random() < 0.5:
            self._append(self._choose_key())
        else:
            self._read(self._choose_key())
        self._transaction.outcome = "acknowledged"

    def _run_list_batch(self) -> None:
        keys = sorted(self._choose_key() for _ in range(self._random.randint(1, 3)))
        for key in keys:
            self._add_statement(key)
        self._commit_batch([make_append(f"{key}::bigint", f"{element}::bigint")
                            for key, element in self._transaction.get_appends()])

    def _run_private_transaction(self) -> None:
        key = (self._round_number * ROUND_STRIDE + FIRST_PRIVATE_KEY
               + self._transaction_count // TRANSACTIONS_PER_PRIVATE_KEY)
        self._begin("repeatable read")
        self._read(key)
        self._append(key)
        self._read(key)
        self._finish_writes()

    def _choose_branch(self) -> int:
        is_hot = self._random.random() < 0.4
        return self._random.randrange(HOT_BRANCH_COUNT if is_hot else self._branch_count)

    def _get_accounts(self, branch: int) -> range:
        return range(branch, self._options.account_count, self._branch_count)

    def _choose_transfer(self) -> list[tuple[int, int]]:
        source, destination = self._random.sample(self._get_accounts(self._choose_branch()), 2)
        amount = self._random.randint(1, 1000)
        self._transaction.balance_changes = [(source, -amount), (destination, amount)]
        return self._transaction.balance_changes

    def _run_transfer(self) -> None:
        self._begin()
        is_read_first = self._random.random() < 0.5
        lock_clause = "for update" if self._transaction.isolation == "read committed" else ""
        for account, amount in self._choose_transfer():
            if is_read_first:
                rows = self._session.execute(
                    f"select balance from history_accounts where id = %s {lock_clause}", [account])
                self._transaction.corrupt_row_count += len(rows) != 1
                self._session.execute("update history_accounts set balance = %s::bigint where id = %s",
                                      [sum(balance for balance, in rows) + amount, account])
            else:
                self._session.execute(ADD_TO_BALANCE.format("%s", "%s"), [amount, account])
        self._finish_writes()

    def _run_transfer_batch(self) -> None:
        self._commit_batch([ADD_TO_BALANCE.format(*change) for change in self._choose_transfer()])

    def _run_bulk_transfer(self) -> None:
        """Changes 1,000 accounts and stays open, so that crashes find a large unfinished transaction."""
        first_branch = self._random.randrange(HOT_BRANCH_COUNT, self._branch_count - 50)
        self._transaction.balance_changes = [
            (account, account // self._branch_count % 2 * 2 - 1)
            for branch in range(first_branch, first_branch + 50) for account in self._get_accounts(branch)]
        self._begin("read committed")
        self._session.execute(
            f"update history_accounts set balance = balance + id / {self._branch_count} % 2 * 2 - 1 "
            f"where branch between {first_branch} and {first_branch + 49}")
        time.sleep(self._random.uniform(0, 0.3))
        if self._random.random() < 0.7:
            self._finish_writes()

    def _audit_branch(self, delay_seconds: float = 0) -> None:
        branch = self._choose_branch()
        readings = self._transaction.branch_readings
        self._begin("repeatable read")
        readings.append(self._session.execute(
            "select id, balance from history_accounts where branch = %s", [branch]))
        time.sleep(delay_seconds)
        rows = self._session.execute(
            f"select id, balance, padding = {ACCOUNT_PADDING} from history_accounts "
            f"where id in ({', '.join(map(str, self._get_accounts(branch)))})")
        readings.append([(account, balance) for account, balance, _ in rows])
        self._transaction.corrupt_row_count = sum(not is_intact for _, _, is_intact in rows)
        self._commit()

    def _audit_bank(self) -> None:
        self._begin()
        [(row_count, total)] = self._session.execute("select count(*), sum(balance) from history_accounts")
        self._transaction.bank_total = (row_count, int(total or 0))
        self._commit()


class ReplicaClient(Client):
    """Reads hot lists in autocommit mode through the read-only URL, so that replicas answer."""

    def __init__(self, options: WorkloadOptions, round_number: int, index: int, round_start: float) -> None:
        assert options.read_only_url is not None
        super().__init__(dataclasses.replace(options, urls=[options.read_only_url]), round_number, index,
                         round_start)

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "read", self._read_hot_keys

    def _read_hot_keys(self) -> None:
        first_key = max(self._round_number * ROUND_STRIDE, self._choose_key() - HOT_KEY_COUNT // 2)
        keys = range(first_key, first_key + HOT_KEY_COUNT)
        self._transaction.commit_request_time = time.monotonic()
        statement = self._add_statement()
        rows = self._session.execute("select key, elements from history_lists where key between %s and %s",
                                     [keys[0], keys[-1]])
        statement.reads = rows + [(missing, []) for missing in set(keys) - set(dict(rows))]
        statement.end = time.monotonic()
        self._transaction.outcome = "acknowledged"
