"""Clients that raise and lower a declared counter, which stays near its bounds."""

import time
from collections.abc import Callable

import psycopg

from history.records import ESCROW_LIMIT
from history.workload import Client

ESCROW_CLIENT_COUNT = 4
READ_COUNTER = ("select value, (select coalesce(sum(amount), 0)::int from history_shares) "
                "from history_escrow where key = 1")


class EscrowClient(Client):
    """Each change of the counter also changes the client's share, so the two agree in every snapshot."""

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        if self._unresolved_xid is not None:
            return super()._choose_transaction()
        return self._random.choices([("escrow", self._read_counter), ("escrow", self._change_counter),
                                     ("escrow-upgrade", self._change_counter)], [3, 6, 1])[0]

    def _read_counter(self) -> None:
        [self._transaction.escrow_reading] = self._session.execute(READ_COUNTER)

    def _add_to_counter(self, amount: int) -> bool:
        """Either the statement's condition or the table's CHECK keeps the bounds."""
        condition = self._random.choice(["true", f"value + %(amount)s between 0 and {ESCROW_LIMIT}"])
        try:
            self._session.execute("update history_escrow set value = value + %(amount)s "
                                  f"where key = 1 and {condition}", {"amount": amount})
        except psycopg.errors.CheckViolation:
            return False
        return self._session.get_command_tag() == "UPDATE 1"

    def _change_counter(self) -> None:
        transaction, session = self._transaction, self._session
        amount = self._random.randint(-4, 4)
        self._begin()
        if not self._add_to_counter(amount):
            return
        transaction.escrow_change = amount
        session.execute("insert into history_shares values (%s, %s) on conflict (client) do update "
                        "set amount = history_shares.amount + excluded.amount", [self._index, amount])
        time.sleep(self._random.uniform(0, 0.03))
        if transaction.workload == "escrow-upgrade":  # A second update of the row may deadlock.
            session.execute("savepoint before_update")
            if self._random.random() < 0.5:
                self._add_to_counter(self._random.randint(-4, 4))
                session.execute("rollback to before_update")
            else:
                session.execute("update history_escrow set value = value * 1"
                                + self._random.choice(["", "; rollback to before_update"]))
        if self._random.random() < 0.5:
            self._read_counter()
        self._finish_writes()
