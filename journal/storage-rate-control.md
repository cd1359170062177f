# Limits of the log's rate that follow the disk

## Problem

A node limited a volume to 40 MiB/s whenever another volume had committed in the last second, which in a fleet is always, and again whenever a copy, a slice or the archive lagged.
That is 490,000 updated rows or 18,000 random-key transactions a second, and nearly three hours for 400 GB, on any hardware.

## Design

**Beside neighbors.** Each node runs the controller of [bulk pacing](bulk-pacing.md) on the duration of two journal writes, which is what a neighbor's commit waits for.
Its result is one limit for every volume, so a falling limit reaches the heaviest writer first, and never one that writes little. It counts the bytes that the journal stores.
Redo memory above 75% counts as a missed target: a backlog of checkpoints then lowers the limit before the volume stops at 80%. The usual latency is learned while no volume
exceeds half of the guaranteed rate.

**Beside a laggard.** The writer samples the progress of each lagging member every 500 ms. A member whose archive or slices lag reports their LSN instead of its own. The nodes
get three quarters of the slowest one's mean rate. Without a laggard the estimate follows the log, so a new lag first costs a quarter of the rate instead of a drop to 40 MiB/s.

| Option | Verdict |
| --- | --- |
| Let the feedback go below 40 MiB/s | Rejected. An on-sale raises the journal's latency by itself, so one commit a second of a neighbor would throttle it, and so would one slow disk. Bulk writers already go down to 8 and 4 MiB/s, on the writer, which can tell them from commits. The flags stay, as guaranteed rates. |
| At most halve the laggard's estimate in each interval, as for bulk writers | Rejected. The archive advances in bursts. With samples of 2r and 0, the estimate averages 1.5r, and the archive never gains. |
| Slow a lone volume as its redo memory fills | Not built. Commits that arrive at a fixed rate would only begin to wait earlier. |

A copy that fetches pages has no progress to measure, so the guaranteed rate applies until it replays the log.

## Results

In a model of a journal whose latency rises with its utilization, the limit settles between half and nine tenths of disks of 150 to 800 MiB/s. In the simulator, a copy on a slow disk catches up while the log
runs at over eight times the guaranteed rate.

At first, the halving for a copy that hardly gains applied only to the guaranteed rate. One simulated copy then never caught up: the maximum of a floor and a noisy estimate is above the estimate's mean. The halving now applies to both.

On a machine with three times as many runnable threads as cores, four `COPY` streams beside a committing neighbor ran at 21 MiB/s before compression, 19 with it, and
23 with these limits. The neighbor's p99 was 4.7 ms before the last load and 4.9 ms during it. All three are below the old limit, so the writer's own pacing probably set the rate, taking the machine's noise for congestion.

### On a quiet machine

0.2.1 and `ed068482` ran alternately, three times each, on 32 cores and one disk, with the computes on CPUs 0 to 15, the storage nodes on six others, and no scrubbing. The figures include
[compression](storage-compression.md), [lazy folds](storage-read-driven-compaction.md) and every other change between the two, so they do not give each one's gain. Bytes and storage CPU time are sums over six nodes.

The load is eight `COPY` streams of 1 GiB of ticket rows in all, into eight tables with a primary key, at 64 units, with an archive, `--redo-memory-mib=384` and `--page-cache-mib=256`.
A neighbor commits one update, and then pauses for 2 ms. Each run had less than 0.1 s of stolen CPU, and the right row count.

| Load | 0.2.1 | `ed068482` | Target |
| --- | --- | --- | --- |
| MiB/s of pages | 24.7, 31.4, 25.9 | 66.4, 67.4, 53.2 | 200 |
| The neighbor's p99 before the load, ms | 1.8, 1.7, 1.6 | 2.0, 2.1, 1.6 | |
| And during it | 12.8, 10.2, 13.3 | 6.0, 5.5, 4.8 | At most doubled |
| Bytes of log, and written, for a byte of pages | 0.97; 17.7 to 17.9 | 0.45; 9.2 to 9.6 | |
| Disk space of one copy, for a byte of pages | 0.56 | 0.34 to 0.35 | |
| Storage CPU, µs a KiB | 49 to 54 | 28 to 29 | |

The load is 2.6 times as fast, and a third of the target. Its log ran at 24 to 31 MiB/s, which is below the guaranteed 40, so these runs do not show any gain from the limits above.
The disk took 490 to 620 MiB/s, and the nodes used 1.5 to 1.9 cores. The writer's pacing probably set the rate, since the neighbor's p99 was already 2.6 to 3.0 times its usual value. That was not profiled.

The updates are `write-scaling --scale full --units 64 --peak-seconds 9`, without an archive. Nine seconds do not cover a whole cycle of folds, which are now deferred for longer:
a node ended with 17 to 23 runs instead of 6. The new code's third run had 6.8 s of stolen CPU, and the others at most 0.6 s.

| Updates | 0.2.1 | `ed068482` | Target |
| --- | --- | --- | --- |
| Thousands of rows a second | 574, 615, 549 | 707, 671, 653 | 1,000 |
| Bytes written for a row | 1,706 to 1,725 | 960 to 973 | 550 |
| Of these: journal; retained log; runs | 522; 518 to 521; 179 to 181 | 206 to 207; 201 to 203; 183 to 185 | |
| Merges; folds | 202 to 225; 279 to 291 | 109 to 120; 257 to 261 | |
| Storage CPU, and compute CPU, µs a row | 7.5 to 7.8; 10.1 to 10.8 | 7.3 to 7.4; 11.8 to 12.0 | |

At those rates the nodes use 4.8 to 5.2 of their six CPUs, so their time for a row is close to being the limit.
