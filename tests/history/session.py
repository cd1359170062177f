"""A psycopg connection whose requests time out."""

import contextlib
import os
import socket
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any, TypeVar

import psycopg

CONNECT_TIMEOUT_SECONDS = 5
# Longer than any fault of the nemesis, so that a timeout in its runs indicates a hang.
REQUEST_TIMEOUT_SECONDS = 45

Parameters = Sequence[object] | Mapping[str, object]
Result = TypeVar("Result")


class Session:
    """In autocommit mode. A request that times out closes the socket, and raises OperationalError."""

    def __init__(self, url: str, application_name: str,
                 timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> None:
        self.connection = psycopg.connect(url, autocommit=True, application_name=application_name,
                                          connect_timeout=int(min(CONNECT_TIMEOUT_SECONDS, timeout_seconds)))
        self.is_timed_out = False
        self.was_in_block = False  # When the last request was sent.
        self.last_request_time = self.last_reply_time = time.monotonic()
        self._timeout_seconds = timeout_seconds
        self._cursor = self.connection.cursor()
        self._is_waiting = False
        self._is_closed = threading.Event()
        duplicate_socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        threading.Thread(target=self._enforce_timeout, args=[duplicate_socket], daemon=True).start()

    def _enforce_timeout(self, duplicate_socket: socket.socket) -> None:
        with duplicate_socket, contextlib.suppress(OSError):
            while not self._is_closed.wait(0.5):
                if self._is_waiting and time.monotonic() - self.last_request_time > self._timeout_seconds:
                    self.is_timed_out = True
                    duplicate_socket.shutdown(socket.SHUT_RDWR)

    def execute(self, text: str, parameters: Parameters | None = None) -> list[Any]:
        """Returns the rows. `text` may hold several statements if there are no `parameters`."""
        self.last_request_time = time.monotonic()
        self.was_in_block = self.connection.info.transaction_status == psycopg.pq.TransactionStatus.INTRANS
        self._is_waiting = True
        try:
            self._cursor.execute(text, parameters, prepare=parameters is not None)
        finally:
            self._is_waiting = False
        self.last_reply_time = time.monotonic()
        result = self._cursor.pgresult
        return self._cursor.fetchall() if result and result.nfields else []

    def get_error_after(self, wait_until_running: Callable[[int], None],
                        inject_fault: Callable[[], None]) -> str | None:
        """Calls `inject_fault` during a long statement, and returns the statement's SQLSTATE.

        This uses libpq directly, because psycopg 3.1 discards a FATAL error when the connection then closes.
        """
        self.connection.pgconn.send_query(b"select pg_sleep(20)")
        wait_until_running(self.connection.info.backend_pid)
        inject_fault()
        self.last_request_time, self._is_waiting = time.monotonic(), True
        result = self.connection.pgconn.get_result()
        sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) if result else None
        return sqlstate.decode() if sqlstate else None

    def get_command_tag(self) -> str | None:
        return self._cursor.statusmessage

    def roll_back(self) -> None:
        """Does nothing outside a transaction, or if the connection is closed."""
        status = self.connection.info.transaction_status
        if status in (psycopg.pq.TransactionStatus.INTRANS, psycopg.pq.TransactionStatus.INERROR):
            self.execute("rollback")

    def close(self) -> None:
        self._is_closed.set()
        self.connection.close()


def run_with_retries(urls: Sequence[str], action: Callable[[Session], Result], timeout_seconds: float,
                     request_timeout_seconds: float = REQUEST_TIMEOUT_SECONDS) -> Result:
    """Repeats the idempotent `action` on new connections. Raises TimeoutError after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    attempt_count = 0
    while True:
        url = urls[attempt_count % len(urls)]
        attempt_count += 1
        try:
            with contextlib.closing(Session(url, "history", request_timeout_seconds)) as session:
                return action(session)
        except psycopg.OperationalError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"no success within {timeout_seconds} s, in {attempt_count} attempts; "
                                   f"the last error was {error.sqlstate} {error}") from error
            time.sleep(0.1)
