# Sharing a storage node among volumes

## Problem

A journal batch was divided equally among volumes, but nobody had measured a neighbor. `volume_benchmark
--benchmark_filter=Neighbor` now does: one volume makes 1,000 commits and 1,000 reads a second, while another on the same six
nodes loads, reads or is deleted. Beside a bulk load, the neighbor's median commit took ten times as long.

An equal share of a batch is not enough, because the disk serves requests about in order. A commit is a write and a flush,
and it waits for the batch before it, so it passes through the disk's queue about four times. What matters is how much the
busy volume keeps in that queue.

## Results

An 8-core virtual machine, six nodes on one disk. Medians of three alternating runs, with the range of the p99, in ms. Old is
99ec2c4 and new is b62a996.

| Other volume | Code | Its rate | Commit p50 | Commit p99 | Read p99 |
| --- | --- | --- | --- | --- | --- |
| Idle | New | | 0.37 | 0.67 (0.56-0.69) | 0.51 (0.33-0.52) |
| Bulk load | Old | 256 MiB/s | 3.75 | 8.7 (8.6-10.1) | 3.5 (3.4-4.3) |
| | New | 197 MiB/s | 1.63 | 4.1 (4.1-4.3) | 1.4 (1.3-1.4) |
| Read storm | Old | 199,000/s | 3.04 | 4.5 (4.4-4.8) | 1.8 (1.8-1.9) |
| | New | 127,000/s | 0.86 | 1.3 (1.3-1.3) | 0.74 (0.71-0.75) |
| Deletion of 1 GiB | Old | | 0.37 | 1.8 (1.8-2.3) | 1.5 (1.4-1.8) |
| | New | | 0.38 | 0.96 (0.84-0.98) | 0.77 (0.68-0.77) |

A read storm and a deletion now at most double the neighbor's p99. A bulk load still multiplies that of its commits by six,
because six nodes fill the one disk's bandwidth. Avoiding that would take a limit on the load's rate, which was not built.

## Each change

These are single runs, from a period in which the machine's host made everything about twice as slow.

| Change | Neighbor's commit p50 / p99, ms | Busy volume |
| --- | --- | --- |
| Bulk load, batches of 1 MiB | 12.2 / 78, and 12.4 / 43 | 92 MiB/s |
| At most 128 KiB of one volume in a batch (chosen) | 3.3 / 7.3 | 103 MiB/s |
| 64 KiB, and checkpoint writes of 64 KiB | 3.4 / 12.1 | 62 MiB/s |
| Read storm, 16 reads on each node | 5.6 / 10.0, and 5.9 / 9.4 | 101,000 and 89,000/s |
| 4 reads (chosen while the node is shared) | 2.0 / 3.5 | 67,000/s |
| 2 reads | 1.5 / 3.8 | 45,000/s |

Both limits cost a volume that is alone. With 4 reads, the p99 of its own 50,000 reads/s went from 2.1 to 6.5 ms, and in the
faster period the batch limit took a fifth of a load's rate. So each applies only after another volume has been active: for
20 ms for reads, and 10 s for batches.

A trace of the block device showed 13 discards a second under a bulk load, of 1.2 to 6 ms each. They were journal segments
beyond the target size, which were deleted and created again. A segment is now deleted only after 10 s without use. This was
not timed by itself.

## Memory

At the limit of redo memory, every volume above 384 KiB used to wait, so a bulk load could stop an on-sale. A volume may now
hold four times the memory that is free, as network switches divide a shared buffer. That needs no count of the active volumes,
and always leaves room for a smaller one. The simulator exercises it; it was not timed.

## Left as it is

A bulk load turns the journal over every few seconds, and each turn forces a checkpoint of every other volume that has written.
Copying their frames forward would write less, but would queue in front of their own commits.

## A rate limit for bulk loads

A volume's log is now limited to 40 MiB/s while another volume writes. On the 32-core machine, with 64 MiB for each of six nodes on
one disk, three alternating runs of `Neighbor/disturbance:1` gave:

| Code | Load, MiB/s | Neighbor's commit p50, ms | Commit p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- | --- |
| Before the retained log | 79-106 | 3.1-3.7 | 6.9-9.5 | 8-14 |
| Limit of 48 MiB/s; checkpoint progress counted in map leaves (another machine) | 52-53 | 1.9-2.0 | 8.4-10.5 | 12-17 |
| Limit of 40 MiB/s; progress counted in pages (e65965d) | 47-48 | 1.3-1.8 | 6.5-8.6 | 13-25 |

The median halved, but the tail did not improve. Each byte is now written three times on each of six nodes, so the limited load still takes
0.9 GB/s of that one disk, about what the old load took. The load exceeds its limit because log that has already committed is never held back.
A limit low enough for a shared disk would also throttle an on-sale of 150,000 transactions/s. Telling the two apart by their bytes
for each commit was not tried.
