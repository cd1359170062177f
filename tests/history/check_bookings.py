"""Checks the policy and the exclusion constraint of the bookings against the inserts that committed."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations

from history.records import DatabaseState, Round, Transaction, Violation


def _is_overlapping(first: Transaction, second: Transaction) -> bool:
    assert first.booking and second.booking
    return first.booking[2] < second.booking[3] and second.booking[2] < first.booking[3]


def check_stored_bookings(record: Round, committed_ids: set[int],
                          state: DatabaseState) -> Iterator[Violation]:
    expected = {(transaction.id, *transaction.booking) for transaction in record.transactions
                if transaction.booking and transaction.id in committed_ids}
    if difference := expected ^ {tuple(booking) for booking in state.bookings}:
        yield Violation("wrong-bookings", f"these are missing or surplus: {sorted(difference)[:10]}")


def _check_reading(reader: Transaction, writers: list[Transaction]) -> Iterator[Violation]:
    assert reader.booking_reading
    tenant, _, seen_ids = reader.booking_reading
    for writer in writers:
        assert writer.booking
        if writer.booking[0] != tenant and writer.id in seen_ids:
            yield Violation("policy-bypass", f"{reader.describe()}\nwriter: {writer.describe()}")
        elif (writer.booking[0] == tenant and writer.id not in seen_ids
              and writer.outcome == "acknowledged" and writer.end < reader.start):
            yield Violation("stale-read", f"{reader.describe()}\nwriter: {writer.describe()}")
    if set(seen_ids) - {writer.id for writer in writers}:
        yield Violation("dirty-read", f"a booking never committed: {reader.describe()}")


def check_bookings(record: Round, committed_ids: set[int], state: DatabaseState) -> Iterator[Violation]:
    yield from check_stored_bookings(record, committed_ids, state)
    writers: dict[int, list[Transaction]] = defaultdict(list)  # By hall.
    for transaction in record.transactions:
        if transaction.booking and transaction.id in committed_ids:
            writers[transaction.booking[1]].append(transaction)
    for hall_writers in writers.values():
        for first, second in combinations(hall_writers, 2):
            if _is_overlapping(first, second):
                yield Violation("double-booking", f"{first.describe()}\nand {second.describe()}")
    for transaction in record.transactions:
        if transaction.has_written_for_other_tenant:
            yield Violation("policy-bypass", transaction.describe())
        if transaction.booking_reading:
            yield from _check_reading(transaction, writers[transaction.booking_reading[1]])
        if transaction.booking and transaction.booking_refusal_time:
            horizon = record.get_durability_horizon(transaction.booking_refusal_time)
            if not any(_is_overlapping(writer, transaction) and (writer.commit_request_time or 0) < horizon
                       for writer in writers[transaction.booking[1]]):
                yield Violation("false-conflict", f"no durable booking overlaps {transaction.describe()}")
