"""Samples a compute's memory and CPU time from /proc, beside the sizes that it reports through SQL."""

import contextlib
import itertools
import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg

from history.records import ResourceSample
from history.session import Session
from support.cluster import read_memory_bytes

MEMORY_INTERVAL_SECONDS = 0.01
STATUS_INTERVAL_SECONDS = 0.1
# Raised while the compute or the controller is down.
OUTAGE_ERRORS = (psycopg.Error, RuntimeError, subprocess.TimeoutExpired, OSError, KeyError)
# The history has the sizes that came and went between two queries.
STATUS_QUERY = """
    select units, unit_seconds::float8, now(),
           (select max(greatest(old_units, new_units)) from tusker_resize_history
            where resized_at >= coalesce(%s::timestamptz, now()))
    from tusker_status
"""


def _read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class ResourceMonitor:
    """Appends to `samples` while its `with` block runs. `get_status` returns `tusker db status --json`."""

    def __init__(self, url: str, get_status: Callable[[], Any], samples: list[ResourceSample]) -> None:
        self._url = url
        self._get_status = get_status
        self._samples = samples
        self._stop_event = threading.Event()
        self._lock = threading.Lock()
        self._pid: int | None = None
        self._max_memory_bytes = 0
        self._threads = [threading.Thread(target=self._sample_memory),
                         threading.Thread(target=self._follow_computes)]

    def __enter__(self) -> None:
        for thread in self._threads:
            thread.start()

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def _sample_memory(self) -> None:
        while not self._stop_event.wait(MEMORY_INTERVAL_SECONDS):
            with self._lock, contextlib.suppress(OSError):
                if self._pid is not None:
                    self._max_memory_bytes = max(self._max_memory_bytes, read_memory_bytes(self._pid))

    def _take_max_memory_bytes(self, pid: int | None) -> int:
        with self._lock:
            max_memory_bytes, self._max_memory_bytes, self._pid = self._max_memory_bytes, 0, pid
        return max_memory_bytes

    def _follow_computes(self) -> None:
        for series in itertools.count():
            if self._stop_event.wait(STATUS_INTERVAL_SECONDS):
                return
            with contextlib.suppress(*OUTAGE_ERRORS):
                with contextlib.closing(Session(self._url, "history", 15)) as session:
                    self._follow_compute(session, series)
            self._take_max_memory_bytes(None)

    def _follow_compute(self, session: Session, series: int) -> None:
        """Returns when the session has reached another process, as after a move."""
        [(_, earlier_unit_seconds, _, _)] = session.execute(STATUS_QUERY, [None])
        status = self._get_status()
        [(units, unit_seconds, query_time, _)] = session.execute(STATUS_QUERY, [None])
        pid = status["pid"]
        if not pid or not earlier_unit_seconds - 0.01 <= status["unit_seconds"] <= unit_seconds + 0.01:
            return  # The status is of another compute than the session's.
        self._take_max_memory_bytes(pid)
        # Memory that was sampled while a query ran is covered by that query and the next one.
        earlier_max_units = units
        while not self._stop_event.wait(STATUS_INTERVAL_SECONDS):
            earlier_units, earlier_unit_seconds = units, unit_seconds
            max_memory_bytes = self._take_max_memory_bytes(pid)
            cpu_seconds_before = _read_cpu_seconds(pid)
            [(units, unit_seconds, query_time, changed_units)] = session.execute(STATUS_QUERY, [query_time])
            if unit_seconds < earlier_unit_seconds:
                return
            max_units = max(earlier_units, units, changed_units or 0)
            self._samples.append(ResourceSample(
                time.monotonic(), series, max(max_units, earlier_max_units), max_memory_bytes, unit_seconds,
                cpu_seconds_before, _read_cpu_seconds(pid)))
            earlier_max_units = max_units
