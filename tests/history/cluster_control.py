"""The primitive actions of the nemesis, on the processes and directories of one local cluster."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from support.cluster import Cluster, wait_until

COMPUTE = "compute"  # Accepted wherever a node name is.
STANDBY = "standby"  # Likewise, if the database has a minimum of one replica.


def _read_thread_states(pid: int) -> set[str]:
    """Other threads can run for milliseconds after a signal has stopped the first."""
    states = set()
    with contextlib.suppress(OSError):
        for path in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                states.add((path / "stat").read_text().rpartition(")")[2].split()[0])
    return states


class ClusterControl:
    """Works from the pids of the last `refresh`, since the controller may be down during a fault."""

    def __init__(self, cluster: Cluster, database_name: str) -> None:
        self.actions: list[tuple[float, str]] = []
        self.database_status: Any = None
        self.nodes: dict[str, Any] = {}
        self._cluster = cluster
        self._database_name = database_name
        self._paused_pids: list[int] = []

    def refresh(self) -> None:
        self.nodes = {node["name"]: node for node in self._cluster.get_nodes()}
        self.database_status = self._cluster.get_database_status(self._database_name)
        for name in set(self.get_names("storage")) - set(self.database_status["storage_nodes"]):
            self.nodes[name]["role"] = "spare-storage"
        self.nodes[COMPUTE] = {"role": COMPUTE, "pid": self.database_status["pid"]}
        if self.database_status.get("min_replicas"):
            self.nodes[STANDBY] = {"role": STANDBY, "pid": self.get_standby().get("pid")}
        for index, replica in enumerate(self.database_status.get("replicas", [])[1:], 2):
            self.nodes[f"replica-{index}"] = {"role": STANDBY, "pid": replica["pid"]}

    def get_standby(self) -> Any:
        return next(iter(self.database_status["replicas"]), {})

    def try_refresh(self) -> bool:
        try:
            self.refresh()
        except (RuntimeError, subprocess.TimeoutExpired):
            return False
        return True

    def get_names(self, *roles: str) -> list[str]:
        return [name for name, node in self.nodes.items() if node["role"] in roles]

    def run(self, *arguments: object) -> None:
        self._log(" ".join(map(str, arguments)))
        self._cluster.run(*arguments, timeout=120)

    def _log(self, action: str) -> None:
        self.actions.append((time.monotonic(), action))

    def _is_cluster_process(self, pid: int | None) -> bool:
        """Guards against the reuse of a pid by a process that is not this cluster's."""
        try:
            return os.fsencode(self._cluster.data_directory) in Path(f"/proc/{pid}/cmdline").read_bytes()
        except OSError:
            return False

    def _signal(self, names: list[str], signal_number: signal.Signals, expected_states: str) -> list[int]:
        self._log(f"{signal_number.name} {' '.join(names)}")
        pids = [pid for name in names if self._is_cluster_process(pid := self.nodes[name]["pid"])]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)
        wait_until(lambda: all(_read_thread_states(pid) <= set(expected_states) for pid in pids), 60)
        return pids

    def kill(self, names: list[str]) -> None:
        pids = self._signal(names, signal.SIGKILL, "XZ")
        # A zombie's other threads can still hold its files and locks.
        wait_until(lambda: all(len(list(Path(f"/proc/{pid}/task").glob("*"))) <= 1 for pid in pids), 60)

    def pause(self, names: list[str]) -> None:
        self._paused_pids += self._signal(names, signal.SIGSTOP, "TXZ")

    def resume_all(self) -> None:
        if self._paused_pids:
            self._log("SIGCONT")
        for pid in filter(self._is_cluster_process, self._paused_pids):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self._paused_pids = []

    def _get_backup_directory(self, name: str) -> Path:
        return self._cluster.data_directory / "backups" / name

    def get_backup_names(self) -> list[str]:
        return sorted(path.name for path in self._cluster.data_directory.glob("backups/*"))

    def back_up(self, name: str) -> None:
        """The storage node `name` must not be running."""
        self._log(f"back up {name}")
        shutil.copytree(self.nodes[name]["data_dir"], self._get_backup_directory(name))

    def restore(self, name: str) -> None:
        """Consumes the backup. The storage node `name` must not be running."""
        self._log(f"restore {name}")
        shutil.rmtree(self.nodes[name]["data_dir"])
        self._get_backup_directory(name).rename(self.nodes[name]["data_dir"])

    def wipe(self, name: str) -> None:
        """The node `name` must not be running."""
        self._log(f"wipe {name}")
        shutil.rmtree(self.nodes[name]["data_dir"])

    def is_trusted(self, name: str) -> bool:
        """Asks the storage node itself, because the controller's view may predate the fault."""
        return self.has_metric(name, "tusker_storage_trusted_volumes 1")

    def has_metric(self, name: str, sample: str) -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.nodes[name]['metrics_address']}/metrics", timeout=5) as response:
                return f"\n{sample}\n".encode() in response.read()
        except OSError:
            return False
