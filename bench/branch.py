#!/usr/bin/python3
"""Times `tusker db clone` until the clone answers a query, and measures the disk space that it adds.

It grows one database to each size in turn, and clones it while idle and while pgbench updates it.

    bench/branch.py --data-dir /var/tmp/tusker-branch --sizes-mib 400 4000 -- --storage-nodes 9
"""

import argparse
import concurrent.futures
import contextlib
import json
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg

DEFAULT_PROGRAM = Path(__file__).resolve().parent.parent / "build/release/bin/tusker"
TABLE_COUNT = 8
ROWS_PER_MIB = 3400
INSERT_SQL = """INSERT INTO items_{} SELECT n, 0, repeat(md5(n::text), 4) || md5((-n)::text) ||
                repeat('x', 90) FROM generate_series(%s::int, %s::int) n"""
UPDATE_SCRIPT = "\\set id random(1, {})\nUPDATE items_0 SET version = version + 1 WHERE id = :id;\n"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data-dir", type=Path, required=True, help="a new directory, deleted at the end")
    parser.add_argument("--program", type=Path, default=DEFAULT_PROGRAM)
    parser.add_argument("--sizes-mib", type=int, nargs="+", default=[400, 4000])
    parser.add_argument("--update-rate", type=int, default=10000, help="transactions a second")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--full-copy", action="store_true")
    parser.add_argument("up_flags", nargs="*", help="for `tusker up`")
    return parser.parse_args()


class Benchmark:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._row_count = 0  # Of each table.
        self._clone_count = 0
        self._url = ""

    def run_command(self, *arguments: str) -> str:
        command = [str(self._arguments.program), f"--data-dir={self._arguments.data_dir}", *arguments]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def create_source(self) -> None:
        self._url = self.run_command("db", "create", "source", "--min-units=16")
        with psycopg.connect(self._url, autocommit=True) as connection:
            for index in range(TABLE_COUNT):
                connection.execute(f"CREATE TABLE items_{index} (id int PRIMARY KEY, version int, body text)")

    def grow_source(self, size_mib: int) -> None:
        row_count = size_mib * ROWS_PER_MIB // TABLE_COUNT

        def insert_rows(index: int) -> None:
            with psycopg.connect(self._url, autocommit=True) as connection:
                for first_id in range(self._row_count + 1, row_count + 1, 50000):
                    connection.execute(INSERT_SQL.format(index), (first_id, min(row_count, first_id + 49999)))

        with concurrent.futures.ThreadPoolExecutor(TABLE_COUNT) as executor:
            list(executor.map(insert_rows, range(TABLE_COUNT)))
        self._row_count = row_count

    @contextlib.contextmanager
    def run_updates(self) -> Iterator[None]:
        script_path = self._arguments.data_dir / "update.sql"
        script_path.write_text(UPDATE_SCRIPT.format(self._row_count))
        command = ["pgbench", "--no-vacuum", f"--file={script_path}", "--client=64", "--jobs=4", "--time=600",
                   f"--rate={self._arguments.update_rate}", self._url]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                time.sleep(2)
                yield
                if process.poll() is not None:
                    raise RuntimeError("pgbench has ended early")
            finally:
                process.kill()

    def measure_clone(self) -> str:
        """Returns the seconds, and the share of the run files that the clone has added."""
        self._clone_count += 1
        name = f"clone_{self._clone_count}"
        flags = ["--full-copy"] if self._arguments.full_copy else []
        earlier_names = {path.name.partition("-")[0] for path in self._list_run_files()}
        start_time = time.monotonic()
        url = self.run_command("db", "clone", "source", name, "--min-units=1", *flags)
        with psycopg.connect(url) as connection:
            row = connection.execute("SELECT max(id) FROM items_0").fetchone()
        seconds = time.monotonic() - start_time
        if row != (self._row_count,):
            raise RuntimeError(f"the clone's highest id is {row}, but {self._row_count} is expected")
        sizes: dict[bool, dict[int, int]] = {False: {}, True: {}}
        for path in self._list_run_files():
            with contextlib.suppress(FileNotFoundError):
                attributes = path.stat()
                is_new = path.name.partition("-")[0] not in earlier_names
                sizes[is_new][attributes.st_ino] = attributes.st_blocks * 512
        added_bytes = sum(size for inode, size in sizes[True].items() if inode not in sizes[False])
        self.run_command("db", "resize", name, "--archive-retention=0", "--yes")
        self.run_command("db", "drop", name, "--purge", "--yes")
        return f"{seconds:.2f} s {100 * added_bytes / sum(sizes[False].values()):.2f}%"

    def _list_run_files(self) -> list[Path]:
        return list(self._arguments.data_dir.glob("nodes/storage-*/data/pages/*.run"))

    def wait_for_slices(self) -> dict[str, object]:
        """Returns the source's status."""
        expects_slices = any("--slice-above-mib" in flag for flag in self._arguments.up_flags)
        for _ in range(1200):
            status = json.loads(self.run_command("db", "status", "source", "--json"))
            if not expects_slices or status.get("slices", {}).get("state") == "current":
                return status
            time.sleep(0.5)
        raise TimeoutError("the source has not been sliced within 600 s")

    def measure_size(self, size_mib: int) -> None:
        self.grow_source(size_mib)
        kind = "sliced" if "slices" in self.wait_for_slices() else "whole"
        with psycopg.connect(self._url) as connection:
            [(byte_count,)] = connection.execute("SELECT pg_database_size(current_database())").fetchall()
        for load_name, load in [("no load", contextlib.nullcontext()), ("updates", self.run_updates())]:
            with load:
                results = [self.measure_clone() for _ in range(self._arguments.repeats)]
            print(f"{byte_count >> 20} MiB, {kind}, {load_name}: {', '.join(results)}", flush=True)


def main() -> None:
    arguments = parse_arguments()
    arguments.data_dir.mkdir(parents=True)
    benchmark = Benchmark(arguments)
    try:
        benchmark.run_command("up", *arguments.up_flags)
        benchmark.create_source()
        for size_mib in sorted(arguments.sizes_mib):
            benchmark.measure_size(size_mib)
    finally:
        benchmark.run_command("down")
        shutil.rmtree(arguments.data_dir)


if __name__ == "__main__":
    main()
