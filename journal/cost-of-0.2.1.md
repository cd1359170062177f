# What the fixes of 0.2.1 cost

## At 4cd01454, after the last fix

It ran alternately with 0.2.0 (3571bf99), three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores: 3,740 MiB, 20,000 sessions, a 60 s ramp and the whole 180 s peak. The idle start and the decay were left out.

```sh
bench/run_case.py --data-dir /var/tmp/tusker -- onsale --scale full --variant peak-only
```

Every run passed its nine checks, without an error or a disconnect. The figures are in the order of the runs. Those of commits, reads and the worst window include the ramp.

| | 0.2.0 | 4cd01454 |
| --- | --- | --- |
| Stolen CPU, s | 3.7, 34.3, 5.5 | 53.4, 2.0, 7.9 |
| Of that at the peak, s | 1.1, 3.7, 2.9 | 25.6, 1.2, 3.2 |
| Transactions/s at the peak | 39,989, 39,977, 39,977 | 39,994, 39,984, 39,998 |
| Commit p50, ms | 0.96, 1.02, 1.01 | 1.12, 0.99, 1.01 |
| Read p50, ms | 0.140, 0.152, 0.148 | 0.188, 0.148, 0.152 |
| p50 at the peak, ms | 0.176, 0.188, 0.188 | 0.240, 0.192, 0.192 |
| p99 at the peak, ms | 2.56, 2.75, 2.82 | 3.58, 2.88, 2.88 |
| p99 of the worst window, ms | 21.5, 7.8, 5.0 | 7.6, 4.5, 4.5 |
| Stolen CPU in that window, s | 0.06, 9.22, 0.04 | 7.58, 0.04, 0.35 |
| The compute's cores at the peak | 4.55, 4.70, 4.57 | 4.61, 4.59, 4.59 |
| Mean units at the peak | 23.5, 22.5, 23.8 | 23.1, 23.7, 23.8 |

The medians of the peak's p99 and p50 are 5% and 2% higher, and all three runs lie above 0.2.0's range. The rate, the commits, the reads and the CPU show no cost beyond the spread. The cause of 0.2.0's 21.5 ms, at the start of its ramp, was not examined.

## At cc8352ab

It ran alternately with 0.2.0 (3571bf99), three times each, with [a 60 s peak on 3,740 MiB](onsale-time-breakdown.md). Every run passed its checks, without an error or a disconnect. The figures are in the order of the runs.

| | 0.2.0 | cc8352ab |
| --- | --- | --- |
| Stolen CPU, s | 357, 13, 17 | 277, 44, 3 |
| Transactions/s at the peak | 39,973, 39,936, 39,930 | 39,976, 39,944, 39,980 |
| Commit p50, ms | 2.43, 1.12, 1.15 | 1.89, 1.15, 1.09 |
| Read p50, ms | 0.67, 0.18, 0.19 | 0.49, 0.22, 0.18 |
| p99 at the peak, ms | 15.6, 3.3, 3.5 | 9.5, 3.3, 3.3 |
| p99 of the worst window, ms | 34.8, 4.7, 5.3 | 25.1, 7.9, 5.3 |
| The compute's cores at the peak | 3.8, 4.5, 4.4 | 4.2, 4.5, 4.5 |

No cost shows beyond the spread. The 0.25 ms below are gone. In between, `statx` replaced the `fstat`, but that change was not timed alone in an on-sale.

## At 92f33fc9

0.2.0 (3571bf99) and 92f33fc9 ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores:

```sh
tusker up && tusker bench onsale --scale full --variant peak-only --data-mib 768 --peak-seconds 30
```

Every run exited with 0, so its answers passed the checks, and had no error. Each figure is the median, with the range.

| At the peak | 0.2.0 | 92f33fc9 |
| --- | --- | --- |
| Transactions/s | 39,933 (39,911 to 39,970) | 39,952 (39,922 to 39,967) |
| Commit p50, ms | 1.09 (1.06 to 1.12) | 1.34 (1.31 to 1.34) |
| Read p50, ms | 0.27 (0.26 to 0.28) | 0.28 (0.28 to 0.29) |
| p99, ms | 3.3 (3.2 to 3.3) | 3.6 (3.5 to 6.4) |
| p99 of the worst window, ms | 7.0 (6.9 to 7.3) | 9.2 (7.8 to 12.8) |
| CPU that the host took in that window, s | 0.03 (0.02 to 0.05) | 0.29 (0.11 to 0.41) |
| Mean units | 21.2 (21.1 to 23.0) | 22.0 (21.5 to 22.0) |

A commit takes about 0.25 ms longer. The worst window was also the more disturbed one in each run of 92f33fc9, so its difference may not be the code's.

No single fix was timed. One candidate is the [`fstat` after each journal batch](bugs/storage/key-change-unlinks-live-journal.md): on recent Linux kernels, reading a file's times makes its next write update the inode.
