"""Checks a compute's real memory, from outside, against the cap that it reports."""

import threading
import time

import psycopg

from support.cluster import Cluster, read_memory_bytes


class CapMonitor:
    """Samples every 10 ms while its `with` block runs, and then fails if a sample was above the cap."""

    def __init__(self, cluster: Cluster, database_name: str, url: str) -> None:
        self._pid = cluster.get_database_status(database_name)["pid"]
        self._connection = psycopg.connect(url, autocommit=True)
        self._is_stopping = False
        self._thread = threading.Thread(target=self._sample_until_stopped)
        self.violations: list[str] = []

    def __enter__(self) -> "CapMonitor":
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopping = True
        self._thread.join()
        self._connection.close()
        assert not self.violations, self.violations[:5]

    def _read_cap_bytes(self) -> int:
        [(cap_bytes,)] = self._connection.execute("SELECT memory_cap_bytes FROM tusker_status")
        return int(cap_bytes)

    def _sample_until_stopped(self) -> None:
        try:
            cap_before_bytes = self._read_cap_bytes()
            while not self._is_stopping:
                memory_bytes = read_memory_bytes(self._pid)
                cap_after_bytes = self._read_cap_bytes()
                if memory_bytes > max(cap_before_bytes, cap_after_bytes):
                    self.violations.append(f"{memory_bytes} bytes at a cap of {cap_after_bytes}")
                cap_before_bytes = cap_after_bytes
                time.sleep(0.01)
        except (OSError, psycopg.Error) as error:
            self.violations.append(f"sampling failed: {error}")
