"""Clients that catch errors and go on, beside a client that changes their rows and one that runs DDL."""

import time
from collections.abc import Callable

import psycopg

from history.schema import ITEM_COUNT
from history.session import Session
from history.workload import Client

ERROR_CLIENT_COUNT = 6
SESSION_LOCK_KEY = 1
SCHEMA_CHANGES = [
    "alter table history_items alter version type bigint using version + 0",
    "reindex table history_items",
    "alter table history_children alter item type int using item + 0",
]


class ErrorClient(Client):
    """They have tables of their own, so a pending schema change must not stop the other clients' reads."""

    _stateful_session: Session | None = None
    _expected_state: tuple[str, int, int] | None = None  # None while it is unknown.

    def _choose_transaction(self) -> tuple[str, Callable[[], None]]:
        return [("recheck", self._recheck_presence), ("recheck", self._recheck_presence),
                ("toggle", self._toggle_item), ("ddl", self._rewrite_table), ("ddl", self._analyze_table),
                ("session", self._change_session_state)][self._index % ERROR_CLIENT_COUNT]

    def _is_refused(self, text: str) -> bool:
        try:
            self._session.execute(text)
        except psycopg.IntegrityError:
            return True
        return False

    def _recheck_presence(self) -> None:
        """Learns in a savepoint whether a row exists, provokes a snapshot advance, and looks again."""
        session, readings = self._session, self._transaction.presence_readings
        key = self._random.randint(1, ITEM_COUNT)
        query = f"select key from history_items where key = {key}"
        self._begin("repeatable read")
        session.execute("select 1; savepoint before_reading")
        match self._random.randrange(5):
            case 0:
                readings.append(bool(session.execute(query)))
            case 1:
                readings.append(self._is_refused(f"insert into history_items values ({key}, null, 0)"))
            case 2:
                readings.append(self._is_refused(f"insert into history_items values ({-key}, {key}, 0)"))
            case 3:
                readings.append(not self._is_refused(f"insert into history_children values ({key})"))
            case _:
                query = f"select item from history_children where item = {key}"
                readings.append(self._is_refused(f"delete from history_items where key = {key}"))
        session.execute("rollback to before_reading")
        time.sleep(self._random.uniform(0, 0.1))
        session.execute("select version from history_items where key = 0 for share")
        readings.append(bool(session.execute(query)))

    def _toggle_item(self) -> None:
        key = self._random.randint(1, ITEM_COUNT)
        insert = f"insert into history_items values ({key}, {key}, 0) on conflict do nothing"
        delete_children = f"delete from history_children where item = {key}"
        self._transaction.isolation = "read committed"
        change = self._random.choice([
            insert, f"{insert}; insert into history_children values ({key})",
            delete_children, f"{delete_children}; delete from history_items where key = {key}"])
        self._commit(f"begin isolation level read committed; {change}; "
                     "update history_items set version = version + 1 where key = 0; commit")

    def _rewrite_table(self) -> None:
        time.sleep(self._random.uniform(0, 0.5))
        self._commit(self._random.choice(SCHEMA_CHANGES))

    def _analyze_table(self) -> None:
        """Waits for no lock, so every loss of the quorum finds one of these commits in flight."""
        time.sleep(self._random.uniform(0, 0.5))
        self._commit("analyze history_probes")

    def _change_session_state(self) -> None:
        """Checks that the previous attempt left its effects only if it succeeded, and makes another."""
        transaction, session = self._transaction, self._session
        if session is self._stateful_session and self._expected_state is not None:
            [state] = session.execute(
                "select current_setting('history.value'), currval('history_numbers'), count(*) from pg_locks "
                "where locktype = 'advisory' and pid = pg_backend_pid()")
            transaction.session_states = (self._expected_state, state)
        else:
            session.execute("select pg_advisory_unlock_all()")
        [(value, number, _)] = session.execute(
            f"select set_config('history.value', '{transaction.id}', false), nextval('history_numbers'), "
            f"pg_advisory_lock({SESSION_LOCK_KEY})")
        self._expected_state = None
        session.execute("select pg_advisory_unlock_all()")
        self._stateful_session, self._expected_state = session, (value, number, 0)
