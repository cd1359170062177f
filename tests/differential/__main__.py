"""Compares two running servers: python3 -m tests.differential POSTGRESQL_URL TUSKER_URL [options]."""

import argparse
import concurrent.futures
import sys

from .campaign import SCRIPT_DIRECTORY, Report, run_script, run_seed
from .outcome import ConnectionLostError, Protocol


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.differential", description=__doc__)
    parser.add_argument("reference_url", help="a PostgreSQL 15 database with the C collation and UTF-8")
    parser.add_argument("subject_url", help="a Tusker database")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seeds", type=int, default=10, help="how many random schemas to test")
    parser.add_argument("--statements", type=int, default=1000, help="how many to generate per schema")
    parser.add_argument("--scripts", metavar="GLOB", help="run these files of scripts/ instead, such as '*'")
    parser.add_argument(
        "--protocol", type=Protocol, default=Protocol.SIMPLE, help="for --scripts: simple or extended"
    )
    parser.add_argument("--jobs", type=int, default=4)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    urls = (arguments.reference_url, arguments.subject_url)
    total = Report()
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as executor:
        if arguments.scripts:
            paths = sorted(SCRIPT_DIRECTORY.glob(f"{arguments.scripts}.sql"))
            futures = {
                path.name: executor.submit(run_script, *urls, path, arguments.protocol) for path in paths
            }
        else:
            seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
            futures = {
                f"seed {seed}": executor.submit(run_seed, *urls, seed, arguments.statements) for seed in seeds
            }
        for name, future in futures.items():
            try:
                report = future.result()
            except ConnectionLostError as error:
                report = Report(differences=[f"-- {name}: connection lost: {error}"])
            total.statement_count += report.statement_count
            total.generated_count += report.generated_count
            total.error_count += report.error_count
            total.differences += report.differences
            for difference in report.differences:
                print(difference, flush=True)
    print(
        f"{total.statement_count} statements ({total.generated_count} generated), "
        f"of which {total.error_count} fail on PostgreSQL; {len(total.differences)} differences"
    )
    return 1 if total.differences else 0


if __name__ == "__main__":
    sys.exit(main())
