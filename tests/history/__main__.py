"""The command line. Run it from tests/, or with PYTHONPATH=tests."""

import argparse
import math
import sys
import time
from pathlib import Path

from history.campaign import CampaignOptions, run_campaign
from history.checker import Report, check_round
from history.nemesis import ALL_FAULT_WEIGHTS, FAULT_WEIGHTS
from history.recorder import Recorder
from history.workload import WorkloadOptions


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m history", description="Records and checks histories.")
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="record a history while faults are injected externally")
    record.add_argument("--url", action="append", required=True, dest="urls",
                        help="repeat it for each gateway; the database's history_* tables are replaced")
    record.add_argument("--recovery-timeout", type=float, default=600,
                        help="seconds for which the database may be unavailable between rounds")
    run = commands.add_parser("run", help="start a local cluster, inject faults, record and check")
    run.add_argument("--faults", nargs="*", choices=ALL_FAULT_WEIGHTS, default=list(FAULT_WEIGHTS),
                     metavar="NAME",
                     help="default: all but those of replicas and the archive; without names, only resizes")
    run.add_argument("--restores", type=int, default=0,
                     help="after each round, restore so many random moments of it from the archive")
    run.add_argument("--keep-going", action="store_true", help="continue after a violation")
    for command in (record, run):
        command.add_argument("--seconds", type=float, required=True, help="the duration of the run")
        command.add_argument("--output", type=Path, required=True, help="a directory without a history")
        command.add_argument("--round-seconds", type=float, default=60)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--processes", type=int, default=WorkloadOptions.process_count)
        command.add_argument("--clients", type=int, default=WorkloadOptions.client_count)
        command.add_argument("--rate", type=float, default=WorkloadOptions.transactions_per_second,
                             help="the most transactions per second")
        command.add_argument("--onsale-rate", type=float, default=0,
                             help="also run `tusker bench onsale` with so many transactions per second")
        command.add_argument("--onsale-sessions", type=int, default=WorkloadOptions.onsale_session_count)
    check = commands.add_parser("check", help="check a recorded history")
    check.add_argument("directory", type=Path, help="the output directory of record or run")
    return parser.parse_args()


def make_workload_options(arguments: argparse.Namespace, urls: list[str]) -> WorkloadOptions:
    return WorkloadOptions(urls, arguments.seed, process_count=arguments.processes,
                           client_count=arguments.clients, transactions_per_second=arguments.rate,
                           onsale_rate=arguments.onsale_rate, onsale_session_count=arguments.onsale_sessions,
                           has_bookings=True)


def record_history(arguments: argparse.Namespace) -> int:
    recorder = Recorder(make_workload_options(arguments, arguments.urls), arguments.output,
                        arguments.recovery_timeout)
    print("loaded the tables", flush=True)
    round_count = math.ceil(arguments.seconds / arguments.round_seconds)
    seconds = arguments.seconds / round_count
    for _ in range(round_count):
        directory, is_available = recorder.record_round(lambda _: time.sleep(seconds), seconds)
        print(f"recorded {directory}", flush=True)
        if not is_available:
            return 1
    return 0


def check_history(output_directory: Path) -> Report:
    total = Report()
    for path in sorted(output_directory.glob("round-*/round.json.gz")):
        report = check_round(path.parent)
        print(f"{path.parent.name}: {report.format()}", flush=True)
        total.add(report)
    return total


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        return record_history(arguments)
    if arguments.command == "check":
        total = check_history(arguments.directory)
    else:
        total = run_campaign(make_workload_options(arguments, []), CampaignOptions(
            arguments.output, arguments.seconds, arguments.faults, arguments.round_seconds,
            is_continued_after_violation=arguments.keep_going, restores_per_round=arguments.restores))
    print(f"{total.examples}\ntotal: {total.format()}")
    if not total.counts["acknowledged writers"]:
        print("the history has no acknowledged commit", file=sys.stderr)
        return 1
    return 1 if total.violation_counts else 0


if __name__ == "__main__":
    sys.exit(main())
