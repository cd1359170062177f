"""Checks a compute's real memory, from outside, against the cap that it reports."""

import bisect
import threading
import time
from collections import deque
from collections.abc import Callable

import psycopg

from support.cluster import Cluster, read_memory_bytes

SAMPLE_INTERVAL_SECONDS = 0.01
MAX_UNCHECKED_COUNT = 500


class CapMonitor:
    """Samples every 10 ms while its `with` block runs, and then fails if a sample was above the cap.

    The cap of a sample is that of the size which the resize history gives for its time. Polling alone would
    miss a size: while memory is short, the query may wait from before a growth until after the next shrink.
    """

    def __init__(self, cluster: Cluster, database_name: str, url: str) -> None:
        self._pid = cluster.get_database_status(database_name)["pid"]
        self._connection = psycopg.connect(url, autocommit=True)
        self._has_ended = threading.Event()
        self._threads = [
            threading.Thread(target=self._repeat_until_stopped, args=(step,))
            for step in (self._sample_cap, self._sample_memory)
        ]
        self._units = self._unit_bytes = 0
        # The times before and after each sample, and its bytes.
        self._samples: deque[tuple[float, float, int]] = deque()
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
        with self._connection:
            if not self.violations:
                self._check_samples()
        assert not self.violations, self.violations[:5]

    def _get_cap_bytes(self, units: int) -> int:
        return (16 << 20) + max(2, units) * self._unit_bytes + units * self._unit_bytes // 4

    def _sample_cap(self) -> None:
        [(self._units, pool_bytes, cap_bytes)] = self._connection.execute(
            "SELECT units, buffer_pool_limit_bytes, memory_cap_bytes FROM tusker_status")
        self._unit_bytes = self._unit_bytes or pool_bytes // max(2, self._units)
        if cap_bytes != self._get_cap_bytes(self._units):
            self.violations.append(f"a cap of {cap_bytes} bytes at {self._units} units")
        if self._samples and (self._samples[-1][2] > cap_bytes or len(self._samples) > MAX_UNCHECKED_COUNT):
            self._check_samples()

    def _sample_memory(self) -> None:
        start_time = time.time()
        memory_bytes = read_memory_bytes(self._pid)
        self._samples.append((start_time, time.time(), memory_bytes))

    def _check_samples(self) -> None:
        samples = [self._samples.popleft() for _ in range(len(self._samples))]
        events = self._connection.execute(
            "SELECT resized_at, old_units, new_units FROM tusker_resize_history").fetchall()
        times = [resized_at.timestamp() for resized_at, _, _ in events]
        # sizes[index] ends at times[index].
        sizes = [events[0][1] if events else self._units] + [units for _, _, units in events]
        for start_time, end_time, memory_bytes in samples:
            units = max(sizes[bisect.bisect(times, start_time):bisect.bisect(times, end_time) + 1])
            if memory_bytes > (cap_bytes := self._get_cap_bytes(units)):
                self.violations.append(f"{memory_bytes} bytes at a cap of {cap_bytes} at {start_time:.3f}")

    def _repeat_until_stopped(self, take_sample: Callable[[], None]) -> None:
        try:
            take_sample()
            while not self._has_ended.wait(SAMPLE_INTERVAL_SECONDS):
                take_sample()
        except (OSError, psycopg.Error) as error:
            self.violations.append(f"sampling failed: {error}")
