# Where an on-sale's time goes

Commit cc8352ab, with 20,000 sessions, 40,000 transactions/s and 3,740 MiB. **The largest size at hand was one virtual machine** with 32 AMD EPYC cores, so the clients, gateways, compute and all six storage nodes
share its CPUs and one disk. The ramp and the peak were shortened to 60 s each, and the decay was left out. No heavier load was tried.

```sh
bench/run_case.py --data-dir /var/tmp/tusker --breakdown --threads --slow-seconds 3 -- onsale --scale full --variant peak-only --ramp-seconds 60 --peak-seconds 60
```

The three runs [alternated with 0.2.0](cost-of-0.2.1.md), and passed every check. They are ordered by the CPU time that the machine's host took away.

| | Run 3 | Run 2 | Run 1 |
| --- | --- | --- | --- |
| Stolen CPU, s | 3 | 44 | 277 |
| **Time beside the limit, ms** | | | |
| A checkout: p50, p99 | 1.79, 4.86 | 2.02, 6.78 | 3.90, 21.0 |
| Its limit: six round trips and one durable write | 1.23 | 1.44 | 2.81 |
| A seat map: p50, p99 | 0.16, 0.80 | 0.20, 1.44 | 0.42, 5.50 |
| Its limit: one round trip | 0.12 | 0.16 | 0.37 |
| A `COMMIT`: p50, p99 | 1.09, 3.90 | 1.15, 3.97 | 1.89, 8.96 |
| Its limit: one round trip and one durable write | 0.61 | 0.62 | 0.97 |
| **Each phase, ms** | | | |
| The ramp's transactions: p50, p99 | 0.24, 3.01 | 0.39, 5.63 | 1.47, 17.4 |
| The peak's transactions: p50, p99 | 0.22, 3.33 | 0.25, 3.33 | 0.58, 9.47 |
| At the peak, a node's durable write is done: half, 90%, 99%, all | 0.5, 1, 2, 32 | 0.5, 1, 2, 16 | 0.5, 2, 4, 16 |
| At the peak, a commit has its quorum: half, 90%, 99%, all | 1, 2, 4, 32 | 1, 2, 4, 16 | 2, 4, 8, 16 |
| The mean write of the fastest and the slowest node | 0.48, 0.50 | 0.44, 0.47 | 0.59, 0.61 |
| **Active sessions' time at the peak, %** | | | |
| Waiting for the quorum | 79.6 | 78.1 | 63.8 |
| Computing | 11.6 | 10.6 | 5.5 |
| Waiting for a worker thread | 6.2 | 6.0 | 26.9 |
| Waiting for a page | 2.5 | 5.4 | 3.7 |
| **The machine at the peak, %** | | | |
| CPUs in programs, in the kernel, idle, stolen | 18.5, 43.2, 38.2, 0.0 | 18.5, 41.9, 39.4, 0.3 | 17.1, 33.4, 44.1, 5.4 |
| The disk is busy | 95 | 95 | 93 |
| Cores: clients, gateways, compute, storage | 6.0, 6.0, 4.5, 2.5 | 6.0, 6.0, 4.5, 2.2 | 5.1, 5.0, 4.2, 2.3 |
| **The slowest second** | | | |
| Its p99, and that of its reads, ms | 12.8, 1.2 | 9.0, 4.5 | 30.2, 15.1 |
| The clients' own delay in it, p99, ms | 0.07 | 1.1 | 3.7 |

**How the limit is counted.** The load is open-loop, so its duration is fixed, and the limit is that of one transaction. A round trip is the median of a trivial query in the same run, and a durable write is the mean
of the nodes' journal writes at the peak. Both include some of Tusker's own work, so the hardware's true limit is lower. A transaction cannot be faster than the write alone: 0.5 to 0.6 ms.

The rows of shares that are done are upper bounds of histogram buckets, which double. The sessions' waits are sampled, and cover the slow requests too. Sending was not measured by itself: it is part of the kernel's time, as is the polling of gateways, workers and clients.

## What it shows

- The median is within 1.5 times that limit for a checkout, and twice for a commit.
- Sessions mostly wait for the quorum. In the two quiet runs, that takes 1.0 to 1.1 ms on average, or 2.3 of one node's writes. A node has one write in flight, which a new commit waits for before its own, and one disk serves all six.
- No node is slower than the others.
- In runs 1 and 2, the slowest seconds are those of a slower machine: the worst 5 s had 38 and 10 s of stolen CPU, and reads and the clients themselves were late too.
- In run 3 only writes were late in the slowest second, and single journal writes took up to 32 ms. That points to the disk, but the two were not matched in time.

What stands in the way of a lower latency is the disk, which is busy 95% of the time. Separate disks and machines are [measured elsewhere](separate-machines.md), on earlier code.
