"""Checks each restored state against the history of its round."""

from collections.abc import Iterator

from history import check_state
from history.check_bookings import check_stored_bookings
from history.check_lists import ListChecker
from history.records import DatabaseState, Round, Statement, Transaction, Violation


def _check_contents(record: Round, committed_ids: set[int], time: float,
                    state: DatabaseState) -> Iterator[Violation]:
    appends = {(key, element) for key, elements in state.lists for element in elements}
    receipts = dict(state.receipts)
    included_ids = set()
    for transaction in filter(Transaction.is_writer, record.transactions):
        are_present = [(key, element) in appends for key, element in transaction.get_appends()]
        if transaction.has_receipt:
            are_present.append(receipts.pop(transaction.id, None) is not None)
        if not any(are_present):
            if transaction.outcome == "acknowledged" and transaction.end <= time:
                yield Violation("lost-commit", transaction.describe())
            continue
        included_ids.add(transaction.id)
        if not all(are_present):
            yield Violation("partial-transaction", transaction.describe())
        elif transaction.id not in committed_ids:
            yield Violation("refused-commit-present", transaction.describe())
        elif (transaction.commit_request_time or transaction.start) > time:
            yield Violation("later-commit", transaction.describe())
    if receipts:
        yield Violation("unwritten-element", f"nobody inserted receipts {list(receipts)[:10]}")
    yield from check_state.check_balances(record, included_ids, state)
    yield from check_stored_bookings(record, included_ids, state)
    yield from check_state.check_final_state(record, state)


def _make_reader(reader_id: int, time: float, state: DatabaseState, keys: list[int]) -> Transaction:
    """A prefix of the commit order is a snapshot that reads every list.

    It has no end, because a commit from before `time` can become visible to the clients at any time later.
    """
    lists: dict[int, list[int]] = {**{key: [] for key in keys}, **dict(state.lists)}
    return Transaction(reader_id, "read", time, statements=[Statement(time, reads=list(lists.items()))])


def check_restores(record: Round, committed_ids: set[int], final_state: DatabaseState) -> Iterator[Violation]:
    readers: list[Transaction] = []
    for restore in record.restores:
        if restore.state is None:
            yield Violation("restore-failure", str(restore.error))
            continue
        for violation in _check_contents(record, committed_ids, restore.time, restore.state):
            yield Violation(f"restore-{violation.kind}", f"at {restore.time}: {violation.description}")
        keys = [key for key, _ in final_state.lists]
        readers.append(_make_reader(-1 - len(readers), restore.time, restore.state, keys))
    if readers:
        for violation in ListChecker([*record.transactions, *readers], committed_ids, final_state).check():
            yield Violation(f"restore-{violation.kind}", violation.description)
