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

**The gain on real hardware is not measured yet.** On a machine with three times as many runnable threads as cores, four `COPY` streams beside a committing neighbor ran at 21 MiB/s before compression, 19 with it, and
23 with these limits. The neighbor's p99 was 4.7 ms before the last load and 4.9 ms during it. All three are below the old limit, so the writer's own pacing probably set the rate, taking the machine's noise for congestion.
On a quiet machine, look there first if a load stays below 200 MiB/s.
