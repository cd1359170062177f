"""Tenants that share a table under a policy, and whose bookings an exclusion constraint keeps apart."""

import contextlib
import time
from collections.abc import Callable

import psycopg

from history.schema import ROLE_NAME, ROUND_STRIDE
from history.workload import Client

BOOKING_CLIENT_COUNT = 4
TENANT_COUNT = 2
HALLS_PER_SECOND = 5
INSERT_BOOKING = "insert into history_bookings values (%s, %s, %s, int4range(%s::int, %s::int))"


class BookingClient(Client):
    """A session serves either tenant in turn, with the same prepared statements."""

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        if self._unresolved_xid is not None:
            return super()._choose_transaction()
        return "booking", self._book_hall

    def _book_hall(self) -> None:
        transaction, session = self._transaction, self._session
        tenant, start = self._random.randrange(TENANT_COUNT), self._random.randrange(20)
        # The contended hall changes with time, so that not every insert is refused.
        hall = (self._round_number * ROUND_STRIDE
                + int((time.monotonic() - self._round_start) * HALLS_PER_SECOND))
        booking = (tenant, hall, start, start + self._random.randint(1, 5))
        self._begin()
        session.execute(f"set local role {ROLE_NAME}; set local history.tenant = {tenant}")
        rows = session.execute("select id from history_bookings where hall = %s", [hall])
        transaction.booking_reading = (tenant, hall, [booking_id for booking_id, in rows])
        if self._random.random() < 0.1:
            with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                session.execute(INSERT_BOOKING, [transaction.id, (tenant + 1) % TENANT_COUNT, -hall, 0, 0])
                transaction.has_written_for_other_tenant = True
            return
        try:
            session.execute(INSERT_BOOKING, [transaction.id, *booking])
        except psycopg.errors.ExclusionViolation:
            transaction.booking, transaction.booking_refusal_time = booking, time.monotonic()
            return
        transaction.booking = booking
        time.sleep(self._random.uniform(0, 0.03))
        self._finish_writes()
