# Backpressure from purge

## Problem

Purge is one fiber. Each deleted index entry costs it a descent and, in an index larger than the pool, a page read.
Nothing slowed writers that outran it, so the undo logs could grow without bound.

## Options

| Option | Verdict |
| --- | --- |
| Throttle above a fixed backlog | A long report would then stall the writers, although purge is idle and the backlog harmless. |
| Throttle while the undo logs grow and purge is busy | A bulk `UPDATE` during a catch-up would stall small writers. |
| Writers purge their own logs | Scales best, but freeing trees depends on one fiber's view of all logs. Not built. |
| **Throttle while purge is busy and both pages and transactions pile up** | Chosen. `purge_throttle.h` has the rule. |

Purge also reads 32 leaves ahead now. That was not measured by itself.

## Result

200 clients update an indexed column of ten rows each, in a table of a million rows at a fixed 4 units. One run of 90 s each,
on the busy development machine:

| How writers wait | Undo after 9, 45 and 90 s | Transactions/s |
| --- | --- | --- |
| Polling every 1 ms, for at most 100 ms | 20, 38, 83 MiB | 1,141 |
| On a condition variable, for at most 1 s | 20, 20, 18 MiB | 1,629 |

The first version failed twice over: 200 clients that wait 100 ms still commit 2,000 times a second, and their polling
competed with purge for the CPU allowance.

The rule stops growth, but does not hurry a catch-up. After a snapshot of 60 s at 8 units, 329 MiB of undo shrank by only
0.5 MiB/s while the writers went on at nearly full speed.

## On separate machines

The first slack was 8 MiB of undo, about a second of an on-sale. In an overloaded run on separate machines, beside long
snapshots, every commit then took 1.04 s and throughput fell from 50,000 to 13,000 transactions/s. The likely cause is that purge read
evicted undo pages one at a time, from one log.

The slack is now four times the buffer pool, and a pass takes a page from each log in turn, so that their reads overlap. That
run was not repeated with either change alone.
