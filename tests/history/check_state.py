"""Checks outcomes, identifiers, balances and indexes against the state at the end of the round."""

from collections import Counter
from collections.abc import Iterator, Sequence

from history.records import ACCOUNTS_PER_BRANCH, DatabaseState, Round, Transaction, Violation


def resolve_outcomes(transactions: list[Transaction],
                     state: DatabaseState) -> tuple[set[int], list[Violation]]:
    """Returns the ids of the transactions that committed, those with an unknown outcome included."""
    saved_appends = {(key, element) for key, elements in state.lists for element in elements}
    receipts = dict(state.receipts)
    committed_ids, violations = set(), []
    for transaction in transactions:
        are_present = [(key, element) in saved_appends for key, element in transaction.get_appends()]
        if transaction.has_receipt:
            are_present.append(receipts.pop(transaction.id, None) is not None)
        kind = None
        if transaction.outcome == "acknowledged":
            committed_ids.add(transaction.id)
            kind = None if all(are_present) else "lost-commit"
        elif transaction.outcome == "refused":
            kind = "refused-commit-present" if any(are_present) else None
        elif any(are_present):
            committed_ids.add(transaction.id)
            kind = None if all(are_present) else "partial-transaction"
        if kind:
            violations.append(Violation(kind, f"presence of the appends and the receipt is {are_present} "
                                        f"for {transaction.describe()}"))
    if receipts:
        violations.append(Violation("unwritten-element", f"nobody inserted receipts {list(receipts)[:10]}"))
    return committed_ids, violations


def check_identifiers(transactions: list[Transaction]) -> Iterator[Violation]:
    for name in ("xid", "sequence_value"):
        owners: dict[int, Transaction] = {}
        for transaction in transactions:
            value = getattr(transaction, name)
            if value is not None and (owner := owners.setdefault(value, transaction)) is not transaction:
                yield Violation("reused-identifier",
                                f"{name} {value} in {owner.describe()}\nand {transaction.describe()}")


def check_caught_errors(transactions: list[Transaction]) -> Iterator[Violation]:
    for transaction in transactions:
        if len(set(transaction.presence_readings)) > 1:
            yield Violation("non-repeatable-read", transaction.describe())
        if transaction.session_states and transaction.session_states[0] != transaction.session_states[1]:
            kind = "lost-session-state" if transaction.workload == "temporary" else "failed-statement-effect"
            yield Violation(kind, transaction.describe())


def check_replies(transactions: list[Transaction]) -> Iterator[Violation]:
    for transaction in transactions:
        if len(set(transaction.message_digests or ())) > 1:
            yield Violation("corrupt-message", transaction.describe())


def check_xact_statuses(transactions: list[Transaction], committed_ids: set[int],
                        state: DatabaseState) -> Iterator[Violation]:
    """An outcome may be 'in progress' during the round, but not in the final state."""
    owners = {transaction.xid: transaction for transaction in transactions}
    early_statuses = [transaction.xact_status for transaction in transactions
                      if transaction.xact_status and transaction.xact_status[1] != "in progress"]
    for moment, statuses in (("during", early_statuses), ("after", state.xact_statuses)):
        for xid, status in statuses:
            expected = "committed" if owners[xid].id in committed_ids else "aborted"
            if status != expected:
                yield Violation("wrong-xact-status", f"pg_xact_status is {status!r} {moment} the round, "
                                f"expected {expected!r}, for {owners[xid].describe()}")


def _describe_difference(first_rows: Sequence[tuple[int, int]],
                         second_rows: Sequence[tuple[int, int]]) -> str | None:
    first, second = (Counter((key, value) for key, value in rows) for rows in (first_rows, second_rows))
    if first == second:
        return None
    return (f"{(first - second).total()} rows only in the first, such as {list(first - second)[:8]}; "
            f"{(second - first).total()} only in the second, such as {list(second - first)[:8]}")


def check_balances(record: Round, committed_ids: set[int], state: DatabaseState) -> Iterator[Violation]:
    expected_balances = Counter(dict(record.initial_balances))
    for transaction in record.transactions:
        if transaction.id in committed_ids:
            expected_balances.update(dict(transaction.balance_changes))
    if difference := _describe_difference(list(expected_balances.items()), state.balances):
        yield Violation("wrong-balance", f"expected and final balances: {difference}")


def check_bank(record: Round, committed_ids: set[int], state: DatabaseState) -> Iterator[Violation]:
    for transaction in record.transactions:
        readings = transaction.branch_readings
        if any(len(rows) != ACCOUNTS_PER_BRANCH or sum(dict(rows).values()) != 0 for rows in readings):
            yield Violation("wrong-bank-total", transaction.describe())
        elif len(readings) == 2 and (difference := _describe_difference(*readings)):
            yield Violation("index-mismatch", f"index and table: {difference}, in {transaction.describe()}")
        if transaction.bank_total and tuple(transaction.bank_total) != (record.account_count, 0):
            yield Violation("wrong-bank-total", transaction.describe())
        if transaction.corrupt_row_count:
            yield Violation("corrupt-row", transaction.describe())
    yield from check_balances(record, committed_ids, state)


def check_final_state(record: Round, state: DatabaseState) -> Iterator[Violation]:
    last_elements = [(key, elements[-1]) for key, elements in state.lists if elements]
    for table, rows, index_rows in (("lists", last_elements, state.lists_index),
                                    ("receipts", state.receipts, state.receipts_index),
                                    ("accounts", state.balances, state.balances_index)):
        if difference := _describe_difference(rows, index_rows):
            yield Violation("index-mismatch", f"table and index of {table}: {difference}")
    if state.corrupt_row_count:
        yield Violation("corrupt-row", f"{state.corrupt_row_count} rows have the wrong padding, or are of "
                        "an incomplete bulk load")
    for name, expected in record.initial_digests.items():
        if (digest := state.digests.get(name)) != expected:
            yield Violation("changed-earlier-round", f"{name} has {digest}, expected {expected}")
