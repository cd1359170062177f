"""Checks what a listener received against the transactions that sent notifications."""

from collections import defaultdict
from collections.abc import Iterator

from history.check_availability import MAX_STALL_SECONDS
from history.records import Round, Transaction, Violation


def _check_delivery(polls: list[Transaction], senders: dict[int, Transaction]) -> Iterator[Violation]:
    """`polls` are the records of one session, in order, and `senders` are those that committed."""
    received_ids: set[int] = set()
    latest_request_time = 0.0
    for poll in polls:
        for sender in (senders[sender_id] for _, sender_id in poll.notifications if sender_id in senders):
            is_reordered = sender.outcome == "acknowledged" and sender.end < latest_request_time
            if is_reordered or sender.id in received_ids:
                yield Violation("wrong-notification",
                                f"{sender.id} is repeated or out of order in {poll.describe()}")
            received_ids.add(sender.id)
            latest_request_time = max(latest_request_time, sender.commit_request_time or 0)
    # What arrived during the session's last poll is not recorded.
    last_poll_time = max((poll.start for poll in polls[:-1] if not poll.error), default=0)
    for sender in senders.values():
        is_skipped = sender.end < latest_request_time and not sender.is_disconnected
        is_overdue = sender.end < last_poll_time - MAX_STALL_SECONDS and sender.outcome == "acknowledged"
        is_expected = sender.start > (polls[0].listen_time or 0) and (is_skipped or is_overdue)
        if is_expected and sender.id not in received_ids:
            yield Violation("lost-notification", f"the session that listened from {polls[0].listen_time} to "
                            f"{polls[-1].end} got none from {sender.describe()}")


def check_notifications(record: Round, committed_ids: set[int]) -> Iterator[Violation]:
    senders = {transaction.id: transaction for transaction in record.transactions
               if transaction.workload == "routine" and transaction.id in committed_ids}
    sessions: dict[float, list[Transaction]] = defaultdict(list)
    for poll in record.transactions:
        if poll.listen_time is None:
            continue
        sessions[poll.listen_time].append(poll)
        if poll.invisible_receipt_ids:
            yield Violation("stale-read", f"a notified row is invisible in {poll.describe()}")
        for time, sender_id in poll.notifications:
            if (sender := senders.get(sender_id)) is None:
                yield Violation("wrong-notification", f"{sender_id} did not commit, in {poll.describe()}")
            elif (sender.commit_request_time or 0) > record.get_durability_horizon(time):
                yield Violation("undurable-read", f"{poll.describe()}\nsender: {sender.describe()}")
    for polls in sessions.values():
        yield from _check_delivery(polls, senders)
