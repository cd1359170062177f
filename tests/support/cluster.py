"""A local Tusker cluster, driven through the command line."""

import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from support import evidence
from support.ports import PortBlock

REPOSITORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("TUSKER_BIN_DIR", REPOSITORY / "build/release/bin")).resolve()
CRASH_PATTERN = re.compile(
    r"check failed|Sanitizer|runtime error:|terminate called|ended with signal (4|6|7|8|11)\b"
)
TMPFS_DEVICE_IDS = {
    os.makedev(*map(int, line.split()[2].split(":")))
    for line in Path("/proc/self/mountinfo").read_text().splitlines()
    if " - tmpfs " in line
}

Result = TypeVar("Result")


def wait_until(
    get_result: Callable[[], Result], timeout_seconds: float = 30, description: str = ""
) -> Result:
    """Polls until `get_result` returns something true, and returns that."""
    start_time = time.monotonic()
    deadline = start_time + timeout_seconds
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true within {timeout_seconds} s: {description or get_result}")
        time.sleep(0.05)
    evidence.record_wait(time.monotonic() - start_time, timeout_seconds)
    return result


def measure_directory_mib(directory: Path) -> float:
    """The disk space of its files, which a running node may remove at any time."""
    block_count = 0
    for path in directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            block_count += path.stat().st_blocks
    return block_count / 2048


def read_memory_bytes(pid: int) -> int:
    """What a compute's memory cap bounds: RssAnon + page tables. It maps no shared memory."""
    status = Path(f"/proc/{pid}/status").read_text()
    # On tmpfs, RssShmem is the mapped program.
    is_on_tmpfs = os.stat(BIN_DIRECTORY).st_dev in TMPFS_DEVICE_IDS
    names = "RssAnon|VmPTE" if is_on_tmpfs else "RssAnon|RssShmem|VmPTE"
    return 1024 * sum(map(int, re.findall(rf"(?:{names}):\s*(\d+)", status)))


class Cluster:
    """Starts with `tusker up *up_arguments`. `close` stops it, and fails if a process crashed."""

    def __init__(
        self,
        *up_arguments: str,
        ports: PortBlock | None = None,
        archive: Path | None = None,
        bin_directory: Path = BIN_DIRECTORY,
    ) -> None:
        """`archive` is a tar file with the initial contents of the data directory."""
        self.bin_directory = bin_directory
        self._ports = ports or PortBlock()
        self._database_numbers = itertools.count(1)
        self.port = self._ports.first_port
        self.data_directory = Path(tempfile.mkdtemp(prefix="tusker-test-"))
        self.crash_reports: list[str] = []
        evidence.data_directories.add(self.data_directory)
        budget = [] if "--host-units" in up_arguments else ["--host-units", "1024"]
        try:
            if archive:
                subprocess.run(["tar", "-xof", archive, "-C", self.data_directory], check=True)
            self.run("up", "--port", self.port, *budget, *up_arguments)
        except BaseException:
            evidence.save_logs(self.data_directory)
            self.close()
            raise

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type:
            evidence.save_logs(self.data_directory)
        self.close()

    def make_command(self, *arguments: object) -> list[str]:
        return list(map(str, [self.bin_directory / "tusker", "--data-dir", self.data_directory, *arguments]))

    def run(
        self, *arguments: object, check: bool = True, timeout: float = 300
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            self.make_command(*arguments), capture_output=True, text=True, timeout=timeout
        )
        if check and result.returncode != 0:
            raise RuntimeError(f"tusker {arguments} failed:\n{result.stdout[-4000:]}{result.stderr[-4000:]}")
        return result

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def make_database_name(self) -> str:
        return f"test_{next(self._database_numbers)}"

    def create_database(self, name: str, min_units: int = 1, max_units: int = 64) -> str:
        """Returns the URL."""
        return self.run(
            "db", "create", name, "--min-units", min_units, "--max-units", max_units
        ).stdout.strip()

    def drop_database(self, name: str) -> None:
        self._collect_crash_reports()  # The drop deletes the compute's log.
        # The programs may be those of a release that asks for no confirmation.
        has_yes_flag = "--yes" in self.run("db", "drop", "--help").stdout
        self.run("db", "drop", name, "--purge", *["--yes"] * has_yes_flag)

    def resize_database(self, name: str, min_units: int, max_units: int, wait: bool = True) -> None:
        self.run("db", "resize", name, "--min-units", min_units, "--max-units", max_units, *["--wait"] * wait)

    def get_database_status(self, name: str) -> Any:
        return self.run_json("db", "status", name)

    def get_nodes(self, role: str | None = None) -> list[Any]:
        """Names are ROLE-N. storage-1 to storage-6 are in the zones a, a, b, b, c and c."""
        return [node for node in self.run_json("status")["nodes"] if role in (None, node["role"])]

    def get_node(self, name: str) -> Any:
        return next(node for node in self.get_nodes() if node["name"] == name)

    def signal_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        os.kill(self.get_node(name)["pid"], signal_number)

    def signal_compute(self, database_name: str, signal_number: int = signal.SIGKILL) -> int:
        """Returns the pid that was signalled."""
        pid = wait_until(lambda: int(self.get_database_status(database_name)["pid"] or 0))
        os.kill(pid, signal_number)
        return pid

    def _collect_crash_reports(self) -> None:
        for pattern in evidence.LOG_PATTERNS:
            for path in self.data_directory.glob(pattern):
                try:
                    text = path.read_text(errors="replace")
                except FileNotFoundError:
                    continue
                if match := CRASH_PATTERN.search(text):
                    report = f"{path}:\n{text[max(0, match.start() - 500):match.start() + 4000]}"
                    if not any(known.startswith(f"{path}:") for known in self.crash_reports):
                        self.crash_reports.append(report)

    def close(self) -> None:
        self.run("down", check=False)
        self._collect_crash_reports()
        if self.crash_reports:
            evidence.save_logs(self.data_directory)
        evidence.data_directories.discard(self.data_directory)
        if not os.environ.get("TUSKER_KEEP_DATA"):
            shutil.rmtree(self.data_directory)
        self._ports.release()
        assert not self.crash_reports, "a process crashed:\n" + "\n".join(self.crash_reports)
