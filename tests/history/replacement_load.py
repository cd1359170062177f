"""Clients that commit beside a restore in place, and the checks of the two histories that it leaves."""

import contextlib
import itertools
import math
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from history.session import run_with_retries
from support.cluster import wait_until

CLIENT_COUNT = 4
TIMEOUT_SECONDS = 60
# Row 0 is written after the restored time, so only the replaced database has it.
INSERT_ROW = """insert into history_replacement values (%s)
    returning exists (select from history_replacement where id = 0)"""


@dataclass(frozen=True)
class Commit:
    row_id: int
    start: float
    end: float
    is_in_replaced_database: bool


def create_table(url: str) -> None:
    """Call it before any time that is restored."""
    with psycopg.connect(url) as connection:
        connection.execute("create table history_replacement (id int primary key)")


def read_row_ids(url: str) -> set[int]:
    rows = run_with_retries([url], lambda session: session.execute("select id from history_replacement"),
                            TIMEOUT_SECONDS)
    return {row_id for row_id, in rows}


def check_histories(commits: list[Commit], replaced_ids: set[int], restored_ids: set[int]) -> Iterator[str]:
    """`commits` are the acknowledged ones."""
    if shared_ids := replaced_ids & restored_ids:
        yield f"both databases have rows {sorted(shared_ids)[:10]}"
    switch_time = min((commit.end for commit in commits if not commit.is_in_replaced_database),
                      default=math.inf)
    for commit in commits:
        if commit.row_id not in (replaced_ids if commit.is_in_replaced_database else restored_ids):
            yield f"{commit} is lost"
        if commit.is_in_replaced_database and commit.start > switch_time:
            yield f"{commit} began after a commit of the restored database"


class ReplacementLoad:
    def __init__(self, url: str) -> None:
        self.commits: list[Commit] = []
        self._url = url
        self._row_ids = itertools.count(1)
        self._is_stopping = threading.Event()

    def clear_table(self) -> None:
        run_with_retries([self._url], lambda session: session.execute("delete from history_replacement"),
                         TIMEOUT_SECONDS)

    def _run_client(self) -> None:
        while not self._is_stopping.wait(0.01):
            with (contextlib.suppress(psycopg.OperationalError),
                  psycopg.connect(self._url, autocommit=True, connect_timeout=10) as connection):
                while not self._is_stopping.wait(0.005):
                    row_id, start = next(self._row_ids), time.monotonic()
                    [(has_row_zero,)] = connection.execute(INSERT_ROW, [row_id])
                    self.commits.append(Commit(row_id, start, time.monotonic(), has_row_zero))

    def wait_for_commit(self, is_in_replaced_database: bool) -> None:
        wait_until(lambda: any(commit.is_in_replaced_database == is_in_replaced_database
                               for commit in self.commits), TIMEOUT_SECONDS)

    @contextlib.contextmanager
    def run_clients(self) -> Iterator[None]:
        statement = "insert into history_replacement values (0) on conflict do nothing"
        run_with_retries([self._url], lambda session: session.execute(statement), TIMEOUT_SECONDS)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures = [executor.submit(self._run_client) for _ in range(CLIENT_COUNT)]
            try:
                self.wait_for_commit(is_in_replaced_database=True)
                yield
            finally:
                self._is_stopping.set()
        for future in futures:
            future.result()
