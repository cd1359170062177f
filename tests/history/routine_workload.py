"""Clients that write through a function and a trigger, one that listens, and one with a temporary table."""

import time
from collections.abc import Callable

from history.schema import CHANNEL_NAME, ROLE_NAME
from history.session import Session
from history.workload import Client

ROUTINE_CLIENT_COUNT = 2
POLL_INTERVAL_SECONDS = 0.05


class RoutineClient(Client):
    """Shares the main clients' lists. Its function is the only statement, so it never gets 40001."""

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "routine", self._call_function

    def _call_function(self) -> None:
        transaction, key = self._transaction, self._choose_key()
        read, undone_write, write = self._add_statement(), self._add_statement(key), self._add_statement(key)
        assert undone_write.append and write.append
        undone_write.is_undone = transaction.has_receipt = True
        transaction.commit_request_time = time.monotonic()
        [(elements,)] = self._session.execute(
            "select history_append(%s::bigint, %s::bigint, %s::bigint, %s::bigint)",
            [transaction.id, key, undone_write.append[1], write.append[1]])
        read.reads = [(key, elements)]
        read.end = undone_write.end = write.end = time.monotonic()
        transaction.outcome = "acknowledged"


class ListenerClient(Client):
    """Receives the id of each transaction of a RoutineClient, and then looks for its receipt."""

    _listening_session: Session | None = None

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "listen", self._read_receipts if self._session is self._listening_session else self._listen

    def _listen(self) -> None:
        self._session.execute(f"listen {CHANNEL_NAME}")
        self._listening_session, self._listen_time = self._session, time.monotonic()
        self._notifications: list[tuple[float, int]] = []
        self._session.connection.add_notify_handler(
            lambda notification: self._notifications.append((time.monotonic(), int(notification.payload))))

    def _read_receipts(self) -> None:
        """The notifications that arrive during the query go into the next record."""
        transaction = self._transaction
        transaction.listen_time = self._listen_time
        transaction.notifications, self._notifications = self._notifications, []
        ids = {sender_id for _, sender_id in transaction.notifications}
        if not ids:
            time.sleep(POLL_INTERVAL_SECONDS)
        id_list = ", ".join(map(str, ids or [0]))
        rows = self._session.execute(f"select id from history_receipts where id in ({id_list})")
        transaction.invisible_receipt_ids = sorted(ids - {receipt_id for receipt_id, in rows})


class TemporaryTableClient(Client):
    """Has a restricted role, and inserts a row into a temporary table with each of its receipts."""

    _prepared_session: Session | None = None

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return "temporary", self._insert_row if self._session is self._prepared_session else self._set_up

    def _set_up(self) -> None:
        self._transaction.changes_session = True
        self._commit(f"set role {ROLE_NAME}; create temp table if not exists history_scratch (id bigint)")
        self._prepared_session, self._first_id = self._session, self._transaction.id

    def _insert_row(self) -> None:
        transaction, session = self._transaction, self._session
        time.sleep(POLL_INTERVAL_SECONDS)
        self._begin()
        [(receipt_count, *state)] = session.execute(
            "select (select count(*) from history_receipts where id between %s and %s), current_user::text, "
            "has_table_privilege('history_accounts', 'select')::int, count(*) from history_scratch",
            [self._first_id, transaction.id])
        transaction.session_states = ((ROLE_NAME, 0, receipt_count), (state[0], state[1], state[2]))
        session.execute("insert into history_scratch values (%s)", [transaction.id])
        self._finish_writes()
