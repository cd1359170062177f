"""Runs `tusker bench onsale` beside a round, and checks its report."""

import json
import math
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

from history.check_availability import FAULT_SQLSTATES
from history.records import Round, Violation
from support.cluster import BIN_DIRECTORY, wait_until

STARTUP_TIMEOUT_SECONDS = 600
RESULT_TIMEOUT_SECONDS = 300
# Faults and small sizes make these fail. The errors behind them are checked by code instead.
AVAILABILITY_CHECKS = {"no connection closed", "no transaction failed", "every session opened",
                       "at least 80% of the holds and checkouts succeeded"}
REQUIRED_CHECKS = {"every answer was right", "no seat was sold twice",
                   "sold counters match the tickets and the sold seats",
                   "the stored orders are exactly the acknowledged ones"}
# An arrival that found no free session in time. It was never sent.
CLIENT_ERROR_CODES = {"not_started"}


class OnSale:
    """Enters its `with` block at the peak, and afterwards stores its report in `record`.

    The benchmark's main process is paused meanwhile, so that its final queries run after the last fault.
    Its clients are other processes.
    """

    def __init__(self, url: str, rate: float, session_count: int, seconds: float, record: Round,
                 round_directory: Path) -> None:
        self._command = [str(BIN_DIRECTORY / "tusker"), "bench", "onsale", "--url", url, "--json",
                         "--variant=peak-only", "--ramp-seconds=4", f"--rate={rate}",
                         f"--sessions={session_count}", f"--peak-seconds={math.ceil(seconds) + 3}"]
        self._record = record
        self._log_path = round_directory / "onsale.log"

    def __enter__(self) -> None:
        with self._log_path.open("w") as log:
            self._process = subprocess.Popen(self._command, stdout=subprocess.PIPE, stderr=log, text=True)
        try:
            wait_until(lambda: " peak " in self._log_path.read_text() or self._process.poll() is not None,
                       STARTUP_TIMEOUT_SECONDS, "the on-sale has reached its peak")
        except BaseException:
            self._process.kill()
            raise
        self._process.send_signal(signal.SIGSTOP)

    def __exit__(self, *_: object) -> None:
        self._process.send_signal(signal.SIGCONT)
        try:
            report = json.loads(self._process.communicate(timeout=RESULT_TIMEOUT_SECONDS)[0])
            self._record.onsale_report = {"figures": report["figures"], "checks": report["checks"]}
        except (subprocess.TimeoutExpired, ValueError):
            self._record.onsale_report = {"failure": self._log_path.read_text()[-1000:]}
        finally:
            self._process.kill()
            self._process.wait()


def check_onsale(record: Round) -> Iterator[Violation]:
    if (report := record.onsale_report) is None:
        return
    if REQUIRED_CHECKS - {check["name"] for check in report.get("checks", [])}:
        yield Violation("onsale-unchecked", str(report)[:3000])
        return
    for check in report["checks"]:
        if not check["passed"] and check["name"] not in AVAILABILITY_CHECKS:
            yield Violation("onsale-wrong", f"not true: {check['name']} ({check['detail']})")
    are_errors_allowed = record.faults is None or any(fault.impact != "none" for fault in record.faults)
    allowed_codes = {*CLIENT_ERROR_CODES, "wrong_answer", *(FAULT_SQLSTATES if are_errors_allowed else [])}
    crash_impacts = ("compute-crash", "unavailability")
    if record.faults is None or any(fault.impact in crash_impacts for fault in record.faults):
        allowed_codes.add("crash_rollback")
    for code, error in report["figures"]["errors"].items():
        if code not in allowed_codes:
            yield Violation("onsale-error", f"{code}: {error}")
    if report["figures"]["disconnects"] and not are_errors_allowed:
        yield Violation("onsale-error", f"{report['figures']['disconnects']} connections closed")
