# The round trip of a commit

## Problem

A commit took about 1.4 ms under load, against 0.24 to 0.5 ms for a direct write and its flush. That bounds a hot row, and is
most of the latency of a write transaction.

All figures are from an 8-core virtual machine with six nodes on one virtio disk. Its host made everything up to twice as fast
or slow from one minute to the next, so only alternating runs compare, and differences under 15% mean little.

## The limit

A program that only wakes threads, which each write 4 KiB durably, took this long until the fourth had finished. Two runs, in us.

| Method | One thread | Six threads |
| --- | --- | --- |
| `pwritev2` with `RWF_DSYNC` | 157, 161 | 345, 449 |
| io_uring with `RWF_DSYNC`, as the journal does | 187, 218 | 426, 435 |
| io_uring, a write linked to an fsync | 271, 292 | 437, 473 |
| An io_uring write, then `fdatasync` | 166, 198 | 316, 379 |

The disk has no FUA, so a durable write is two requests. The kernel runs one flush at a time, and one CPU takes every interrupt.
The size matters little: 64 KiB took as long as 4. With three wake-ups of 40 us, the limit for a commit is about 0.5 ms.

## Where the time went

Temporary probes recorded each step for the fourth node to acknowledge, under `pgbench` on one row. Medians of three runs' means,
in us.

| Step | One client | 32 clients | Interval of 100 us | And the volume's thread polls |
| --- | --- | --- | --- | --- |
| From the request to the batch's release | 37 | 261 | 83 | 54 |
| Until the node has the frame | 95 | 108 | 102 | 80 |
| Waiting for the node's previous write | 3 | 35 | 183 | 146 |
| The write | 392 | 433 | 405 | 323 |
| Until the commit point moves | 32 | 51 | 52 | 20 |
| Total, and its range | 564 (543-636) | 938 (783-940) | 854 (704-854) | 638 (627-745) |
| Transactions a second | 1,132 | 22,200 | 24,100 | 34,100 |

Both changes were kept. A batch costs the writer about 120 us of CPU time, so the interval follows the database's size
([commit-batching.md](commit-batching.md)).

## What did not help

| Design | Commit, us | Compared with | Where it is |
| --- | --- | --- | --- |
| Two journal writes in flight. The wait fell from 194 to 115 us, and the write rose from 406 to 505. It would also need a recovery that accepts two torn batches. | 812 (656-906) | 799 (674-864) | 0f6c2b1 |
| Sending at once to only the four fastest nodes, and to the others each millisecond | 811 (778-884) | 799 (674-864) | `immediate_copy_count` in 667b1b8 |
| Both | 760 (682-873) | 799 (674-864) | |
| A blocking write on the loop, without io_uring. It would also hold up reads. | 778 (744-995) | 854 (704-854) | Not committed: one line |
| Polling on the storage nodes. On 32 cores at 100,000 transactions/s, the median COMMIT was 1.31 ms against 1.34, for 1.7 more cores. | 682 (657-820) | 638 (627-745) | `--poll-us` |

Two writes in flight might pay where each node has its own disk. That was not measured.

## Page reads

With 50,000 reads/s beside the commits, a trace of the block device showed 21,000 reads, 9,200 writes and 5,700 flushes a
second, with a median of 0.13 ms and a p99 of 0.45 ms for a read. Reads alone take 0.06 and 0.16 ms. So a commit's two requests
slow down with the disk's load, whatever the node does.

It also showed 1,200 inode writes a second. This ext4 has no journal, and `fdatasync` then writes the inode whenever the
modification time has changed, which is every 4 ms. A program cannot turn that off. Mounting with `lazytime` was not tried.

## Old against new

`volume_benchmark`, 99ec2c4 against b62a996, medians of three alternating runs in a fast period, in ms. Its volume thread does
not poll, and eight busy threads share seven cores.

| Load | Commit p50 | Commit p99 | Read p99 | Read p99 of the worst second |
| --- | --- | --- | --- | --- |
| One commit at a time | 0.33, 0.33 | 0.77, 0.74 | | |
| 17,000 commits/s | 0.52, 0.49 | 0.98, 0.93 | | |
| The same with 50,000 reads/s | 0.60, 0.55 | 1.15, 1.12 | 0.51, 0.45 | 4.9 (1.1-4.9), 0.55 (0.55-1.7) |
| 40,000 commits/s | 0.64, 0.60 | 1.6 (1.6-2.0), **2.0** (1.8-2.4) | | |

The last p99 got worse, and the cause was not found. Four more runs gave 1.8 (1.4-2.2) for the old code, 2.4 (2.2-2.6) for the
new, and 2.1 (1.7-2.4) once background work waited for an iteration without foreground work; the medians were 0.65, 0.67 and
0.67. On another machine, the old batch interval, no preallocation, one checkpoint write at a time and more free slots each
changed it by less than the noise (4.8 to 8.0 ms). The shorter interval without polling is the likeliest cause: it takes 0.35
more cores.

Through SQL, with all processes and the clients on seven cores, 2 GiB of data and caches of 64 MiB, `growth --variant misses`
made 50,000 misses/s at a p99 of 2.4 and 2.8 ms. The writes' p99 went from 0.85 and 1.2 ms to 3.5.
