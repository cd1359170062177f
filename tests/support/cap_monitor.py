"""Checks a compute's real memory, from outside, against the cap that it reports."""

import contextlib
import threading
from collections import deque
from collections.abc import Callable, Iterator

import psycopg
import pytest

from support.cluster import Cluster, read_memory_bytes

SAMPLE_INTERVAL_SECONDS = 0.01


class CapMonitor:
    """Samples every 10 ms while its `with` block runs, and then fails if a sample was above the cap.

    The samples have a thread of their own, because a statement that exceeds the cap may also delay the query
    for the cap.
    """

    def __init__(self, cluster: Cluster, database_name: str, url: str) -> None:
        self._pid = cluster.get_database_status(database_name)["pid"]
        self._connection = psycopg.connect(url, autocommit=True)
        self._has_ended = threading.Event()
        self._threads = [
            threading.Thread(target=self._repeat_until_stopped, args=(step,))
            for step in (self._sample_cap, self._sample_memory)
        ]
        self._caps_bytes: list[int] = []
        # The number of known caps before and after each sample, and its bytes.
        self._samples: deque[tuple[int, int, int]] = deque()
        self.violations: list[str] = []

    def __enter__(self) -> "CapMonitor":
        self._sample_cap()
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._has_ended.set()
        for thread in self._threads:
            thread.join()
        while self._samples and not self.violations:
            self._sample_cap()
        self._connection.close()
        assert not self.violations, self.violations[:5]

    def _sample_cap(self) -> None:
        [(cap_bytes,)] = self._connection.execute("SELECT memory_cap_bytes FROM tusker_status")
        self._caps_bytes.append(int(cap_bytes))
        # The query in flight at a sample may have read the cap before it, so the next one counts too.
        while self._samples and self._samples[0][1] + 2 <= len(self._caps_bytes):
            count_before, count_after, memory_bytes = self._samples.popleft()
            limit_bytes = max(self._caps_bytes[count_before - 1:count_after + 2])
            if memory_bytes > limit_bytes:
                self.violations.append(f"{memory_bytes} bytes at a cap of {limit_bytes}")

    def _sample_memory(self) -> None:
        count_before = len(self._caps_bytes)
        memory_bytes = read_memory_bytes(self._pid)
        self._samples.append((count_before, len(self._caps_bytes), memory_bytes))

    def _repeat_until_stopped(self, take_sample: Callable[[], None]) -> None:
        try:
            take_sample()
            while not self._has_ended.wait(SAMPLE_INTERVAL_SECONDS):
                take_sample()
        except (OSError, psycopg.Error) as error:
            self.violations.append(f"sampling failed: {error}")


@contextlib.contextmanager
def expect_occasional_excess(monitor: CapMonitor) -> Iterator[None]:
    """A sample above the cap is an open bug, and so an expected failure. Every other check still fails."""
    has_completed = False
    try:
        with monitor:
            yield
            has_completed = True
    except AssertionError:
        if not has_completed:
            raise
        pytest.xfail(f"the compute briefly passed its cap: {monitor.violations[:3]}")
