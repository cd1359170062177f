#!/usr/bin/python3
"""Occupies some CPUs for a part of every period, as a busy neighbor on the host would.

Each period takes other CPUs of the list, so that the kernel cannot just avoid them.

    bench/occupy_cpus.py --first-cpu 0 --last-cpu 15 --seconds 120 &
"""

import argparse
import multiprocessing
import os
import random
import time


def occupy_cpu(arguments: argparse.Namespace, process_index: int, start_time: float) -> None:
    # The processes draw the same samples, and so never share a CPU.
    generator = random.Random(1)
    for period_index in range(int(arguments.seconds * 1000 / arguments.period_ms)):
        cpus = generator.sample(range(arguments.first_cpu, arguments.last_cpu + 1), arguments.cpu_count)
        os.sched_setaffinity(0, {cpus[process_index]})
        period_start_time = start_time + period_index * arguments.period_ms / 1000
        time.sleep(max(0, period_start_time - time.monotonic()))
        while time.monotonic() < period_start_time + arguments.busy_ms / 1000:
            pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-cpu", type=int, default=0)
    parser.add_argument("--last-cpu", type=int, default=15)
    parser.add_argument("--cpu-count", type=int, default=2)
    parser.add_argument("--busy-ms", type=float, default=20)
    parser.add_argument("--period-ms", type=float, default=100)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--real-time", action="store_true",
                        help="use SCHED_FIFO, so that no other thread gets a share; needs CAP_SYS_NICE")
    arguments = parser.parse_args()
    if arguments.real_time:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    start_time = time.monotonic()
    for process_index in range(arguments.cpu_count):
        multiprocessing.Process(target=occupy_cpu, args=(arguments, process_index, start_time)).start()


if __name__ == "__main__":
    main()
