"""Runs the clients in several processes, one round at a time."""

import contextlib
import gzip
import multiprocessing
import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Barrier, Event
from pathlib import Path

import psycopg

from history import schema
from history.booking_workload import BOOKING_CLIENT_COUNT, BookingClient
from history.counter_workload import (COUNTER_CLIENT_COUNT, DECLARED_COUNTER_CLIENT_COUNT, CounterClient,
                                      DeclaredCounterClient)
from history.error_workload import ERROR_CLIENT_COUNT, ErrorClient
from history.escrow_workload import ESCROW_CLIENT_COUNT, EscrowClient
from history.message_workload import LONG_MESSAGE_CLIENT_COUNT, LongMessageClient
from history.onsale import OnSale
from history.records import Round, get_history_path, read_transactions, write_round
from history.routine_workload import ROUTINE_CLIENT_COUNT, ListenerClient, RoutineClient, TemporaryTableClient
from history.session import run_with_retries
from history.workload import REPLICA_CLIENT_COUNT, Client, ReplicaClient, WorkloadOptions

SAMPLED_XID_COUNT = 2000


def _run_clients(options: WorkloadOptions, round_number: int, process_index: int, round_directory: Path,
                 start_barrier: Barrier, stop_event: Event) -> None:
    parent_pid = os.getppid()
    start_barrier.wait(60)
    round_start = time.monotonic()
    client_types = [*[Client] * options.client_count, *[CounterClient] * COUNTER_CLIENT_COUNT,
                    *[ErrorClient] * ERROR_CLIENT_COUNT, *[EscrowClient] * ESCROW_CLIENT_COUNT,
                    *[DeclaredCounterClient] * DECLARED_COUNTER_CLIENT_COUNT,
                    *[RoutineClient] * ROUTINE_CLIENT_COUNT, ListenerClient, TemporaryTableClient,
                    *[LongMessageClient] * LONG_MESSAGE_CLIENT_COUNT,
                    *[ReplicaClient] * (REPLICA_CLIENT_COUNT if options.read_only_url else 0),
                    *[BookingClient] * (BOOKING_CLIENT_COUNT if options.has_bookings else 0)]

    def run_client(index: int) -> None:
        with gzip.open(get_history_path(round_directory, index), "wt", compresslevel=1) as output:
            client = client_types[index](options, round_number, index, round_start)
            client.run(output, lambda: stop_event.is_set() or os.getppid() != parent_pid)

    client_count = len(client_types)
    with ThreadPoolExecutor(client_count) as executor:
        list(executor.map(run_client, range(process_index, client_count, options.process_count)))


class Recorder:
    """Replaces the `history_*` tables. `recovery_timeout_seconds` bounds each step between rounds."""

    def __init__(self, options: WorkloadOptions, output_directory: Path,
                 recovery_timeout_seconds: float) -> None:
        self._options = options
        self._output_directory = output_directory
        self._recovery_timeout_seconds = recovery_timeout_seconds
        self._round_count = 0
        self._balances = [(account, 0) for account in range(options.account_count)]
        self._digests: dict[str, str] = {}
        output_directory.mkdir(parents=True, exist_ok=True)
        if any(output_directory.glob("round-*")):
            raise FileExistsError(f"output_directory {output_directory} already holds a history")
        run_with_retries(
            options.urls,
            lambda session: schema.create_tables(session, options.account_count, options.has_bookings),
            recovery_timeout_seconds)

    def record_round(self, run_faults: Callable[[Round], None], onsale_seconds: float = 60,
                     finish_record: Callable[[Round], None] = lambda _: None) -> tuple[Path, bool]:
        """Runs the clients until `run_faults` returns, and any on-sale for `onsale_seconds`.

        Returns the round's directory, and whether the database was available afterwards.
        """
        options = self._options
        self._round_count += 1
        number = self._round_count
        round_directory = self._output_directory / f"round-{number:04}"
        round_directory.mkdir()
        run_with_retries(options.urls, lambda session: schema.prepare_round(session, number),
                         self._recovery_timeout_seconds)
        retained_digests = {name: digest for name, digest in self._digests.items()
                            if int(name.split()[1]) >= number - schema.RETAINED_ROUND_COUNT}
        record = Round(number, options.seed, options.account_count, initial_balances=self._balances,
                       initial_digests=retained_digests, wall_clock_offset=time.time() - time.monotonic())
        with contextlib.ExitStack() as stack:
            if options.onsale_rate:
                stack.enter_context(OnSale(options.urls[0], options.onsale_rate, options.onsale_session_count,
                                           onsale_seconds, record, round_directory))
            self._run_load(record, round_directory, run_faults)
        xids = self._choose_xids(round_directory)
        try:
            record.final_state = run_with_retries(
                options.urls, lambda session: schema.read_state(session, number, xids),
                self._recovery_timeout_seconds)
            self._balances, self._digests = record.final_state.balances, record.final_state.digests
            finish_record(record)
        except (TimeoutError, psycopg.Error) as error:
            print(f"round {number}: cannot read the final state: {error}", flush=True)
        finally:
            write_round(round_directory, record)
        return round_directory, record.final_state is not None

    def _run_load(self, record: Round, round_directory: Path, run_faults: Callable[[Round], None]) -> None:
        context = multiprocessing.get_context("spawn")
        start_barrier, stop_event = context.Barrier(self._options.process_count + 1), context.Event()
        processes = [context.Process(target=_run_clients, args=[self._options, record.number, index,
                                                                round_directory, start_barrier, stop_event])
                     for index in range(self._options.process_count)]
        for process in processes:
            process.start()
        try:
            start_barrier.wait(60)
            record.start = time.monotonic()
            run_faults(record)
            record.end = time.monotonic()
        finally:
            stop_event.set()
            for process in processes:
                process.join()
        if exit_codes := [process.exitcode for process in processes if process.exitcode]:
            raise RuntimeError(f"client processes failed with exit codes {exit_codes}")

    def _choose_xids(self, round_directory: Path) -> list[int]:
        """Returns the xids of all transactions that failed, and a sample of the others."""
        failed_xids: list[int] = []
        other_xids: list[int] = []
        for transaction in read_transactions(round_directory):
            if transaction.xid is not None:
                (failed_xids if transaction.error else other_xids).append(transaction.xid)
        sample_size = min(len(other_xids), SAMPLED_XID_COUNT)
        return failed_xids + random.Random(self._options.seed).sample(other_xids, sample_size)
