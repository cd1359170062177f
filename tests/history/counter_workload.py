"""Clients that contend for one row or one lock, in patterns that docs/transactions.md says never abort."""

import contextlib
import time
from collections.abc import Callable

import psycopg

from history.records import TICKET_QUOTA
from history.schema import FIRST_EVENT_KEY, LOCK_ROW_COUNT, ROUND_STRIDE
from history.workload import Client

# They run beside those of WorkloadOptions.client_count.
COUNTER_CLIENT_COUNT = 8
DECLARED_COUNTER_CLIENT_COUNT = 3
# All sellers of an event use the same one. The last is taken before the transaction begins.
LOCK_STATEMENTS = [
    "select pg_advisory_xact_lock({event})",
    f"select id from history_locks where id = {{event}} % {LOCK_ROW_COUNT} for update",
    "select 1; lock table history_table_lock in exclusive mode",
    "select pg_advisory_lock({event})",
]


class CounterClient(Client):
    """Those with an even index increment the round's counter. The others sell one event after another."""

    _counter_table = "history_counters"
    _counter_index = 0
    _threshold_offsets = [1, 1, 1, 2]
    _comparisons = [">=", ">=", "<"]
    _event_index = 0
    _may_hold_session_lock = False

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        if self._may_hold_session_lock:
            return "unlock", self._unlock
        if self._unresolved_xid is not None:
            return super()._choose_transaction()
        return ("sale", self._sell_ticket) if self._index % 2 else ("counter", self._increment_counter)

    def _make_increment(self, condition: str) -> str:
        # A WHERE that the snapshot's version fails does not wait for the row, but a CHECK always does.
        check, where = self._random.choice([(condition, "true"), (condition, "true"), ("true", condition)])
        return (f"update history_counters set value = value + 1, is_allowed = {check} "
                f"where key = %(key)s and {where}")

    def _increment_counter(self) -> None:
        """Learns from a command tag or a CHECK whether the counter has reached a threshold.

        The threshold is just above the durable value, so that a commit in flight decides the reply.
        """
        transaction, session = self._transaction, self._session
        key = transaction.counter_key = self._round_number * ROUND_STRIDE + self._counter_index
        [(value,)] = session.execute(f"select value from {self._counter_table} where key = %s", [key])
        threshold = value + self._random.choice(self._threshold_offsets)
        comparison = self._random.choice(self._comparisons)
        increment = self._make_increment(f"value {comparison} %(threshold)s")
        self._begin()
        with contextlib.suppress(psycopg.errors.CheckViolation):
            session.execute(increment, {"key": key, "threshold": threshold})
            transaction.is_increment = session.get_command_tag() == "UPDATE 1"
        if transaction.is_increment == (comparison == ">="):
            transaction.counter_reading = (time.monotonic(), threshold, None)
        else:
            transaction.counter_reading = (time.monotonic(), value, threshold - 1)
        if transaction.is_increment:
            if self._random.random() < 0.1:  # So that a fault often finds a holder, and waiters behind it.
                time.sleep(self._random.uniform(0.1, 0.4))
            self._finish_writes()

    def _sell_ticket(self) -> None:
        """Takes a lock, counts, and inserts. A seller that finds the event sold out rolls back."""
        transaction, session = self._transaction, self._session
        event = self._round_number * ROUND_STRIDE + FIRST_EVENT_KEY + self._event_index
        transaction.counter_key = event
        lock_statement = LOCK_STATEMENTS[self._event_index % len(LOCK_STATEMENTS)]
        if lock_statement == LOCK_STATEMENTS[-1]:
            self._may_hold_session_lock = True
            session.execute(lock_statement.format(event=event))
            self._begin()
        else:
            self._begin()
            session.execute(lock_statement.format(event=event))
        [(count,)] = session.execute("select count(*) from history_tickets where event = %s", [event])
        transaction.counter_reading = (time.monotonic(), count, count)
        if count >= TICKET_QUOTA:
            self._event_index += 1
            return
        session.execute("insert into history_tickets values (%s, %s)", [event, transaction.id])
        transaction.is_increment = True
        self._finish_writes()

    def _unlock(self) -> None:
        self._session.execute("select pg_advisory_unlock_all()")
        self._may_hold_session_lock = False


class DeclaredCounterClient(CounterClient):
    """Its increments overlap, and their command tags must still agree with one order of durable commits."""

    _counter_table = "history_declared_counters"
    _counter_index = 1
    _threshold_offsets = [1, 1, 2, 3, 8]
    _comparisons = ["<", "<", "<", ">="]

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "declared-counter", self._increment_counter

    def _make_increment(self, condition: str) -> str:
        return f"update {self._counter_table} set value = value + 1 where key = %(key)s and {condition}"
