"""Checks what replies revealed about the counters and the quotas against the increments that committed."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator

from history.records import ESCROW_LIMIT, TICKET_QUOTA, DatabaseState, Round, Transaction, Violation


def _check_bounds(record: Round, key: int, writers: list[Transaction],
                  readers: list[Transaction]) -> Iterator[Violation]:
    request_times = sorted(writer.commit_request_time or 0 for writer in writers)
    reply_times = sorted(writer.end for writer in writers if writer.outcome == "acknowledged")
    for reader in readers:
        assert reader.counter_reading
        time, min_value, max_value = reader.counter_reading
        context = f"for counter {key}, in {reader.describe()}"
        if min_value > (count := bisect_left(request_times, time)):
            yield Violation("dirty-read", f"only {count} increments that committed had been sent {context}")
        elif min_value > (count := bisect_left(request_times, record.get_durability_horizon(time))):
            yield Violation("undurable-read", f"at most {count} increments were durable {context}")
        if max_value is not None and max_value < (count := bisect_left(reply_times, reader.start)):
            yield Violation("stale-read", f"{count} increments had been acknowledged {context}")


def _check_write_order(key: int, writers: list[Transaction]) -> Iterator[Violation]:
    """Each increment follows a different value, which must be within the bounds that its reply gave."""
    bounds = [(writer.counter_reading[1], writer.counter_reading[2]) for writer in writers
              if writer.counter_reading]
    kind = "oversell" if writers[0].workload == "sale" else "lost-update"
    min_values = sorted(min_value for min_value, _ in bounds)
    max_values = sorted(max_value for _, max_value in bounds if max_value is not None)
    if (any(min_value > index for index, min_value in enumerate(min_values))
            or any(max_value < index for index, max_value in enumerate(max_values))
            or (kind == "oversell" and len(writers) > TICKET_QUOTA)):
        yield Violation(kind, f"the increments of counter {key} saw the values {bounds[:200]}; the last is "
                        f"{writers[-1].describe()}")


def _check_escrow(record: Round, committed_ids: set[int], state: DatabaseState) -> Iterator[Violation]:
    expected_value = 0
    for transaction in record.transactions:
        expected_value += transaction.escrow_change * (transaction.id in committed_ids)
        if transaction.escrow_reading:
            value, share_sum = transaction.escrow_reading
            if value != share_sum:
                yield Violation("wrong-counter", f"the shares have another sum in {transaction.describe()}")
            if not 0 <= value - transaction.escrow_change <= ESCROW_LIMIT:
                yield Violation("oversell", f"the counter is past its bound in {transaction.describe()}")
    if state.escrow_value != expected_value:
        yield Violation("wrong-counter",
                        f"the declared counter ends as {state.escrow_value}, expected {expected_value}")


def check_counters(record: Round, committed_ids: set[int], state: DatabaseState) -> Iterator[Violation]:
    writers: dict[int, list[Transaction]] = defaultdict(list)
    readers: dict[int, list[Transaction]] = defaultdict(list)
    for transaction in record.transactions:
        if transaction.counter_key is not None and transaction.counter_reading:
            readers[transaction.counter_key].append(transaction)
            if transaction.is_increment and transaction.id in committed_ids:
                writers[transaction.counter_key].append(transaction)
    yield from _check_escrow(record, committed_ids, state)
    final_values = dict(state.counters)
    for key in sorted({*readers, *final_values}):
        if (value := final_values.get(key, 0)) != len(writers[key]):
            yield Violation("wrong-counter", f"counter {key} ends as {value}, expected {len(writers[key])}")
        if writers[key]:
            yield from _check_write_order(key, writers[key])
        yield from _check_bounds(record, key, writers[key], readers[key])
