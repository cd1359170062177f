# The collapse above the highest rate

## Problem

With 20,000 sessions at 64 units, the on-sale held a p99 of 10 ms up to 110,000 transactions/s. Offered 140,000, it served 123,000 with a worst p99 of 1.9 s, and the workers' CPU time for
a transaction rose from 54 to 75 µs. Storage in memory collapsed at the same rate. A profile and two prototypes showed a chain:

1. The compute ran 16 workers on 16 CPUs, of which the gateways used five. Workers spent 5.4 cores' time in run queues, together with their links.
2. Round trips grew, so the hottest row queued, and its waiters kept old snapshots.
3. The ring of 8,192 transactions overflowed. Each recently written row then cost a scan a search in one map under one spin lock: 9% of the workers' time.

## Each change by itself

These are prototypes with fixed values, one run each, with storage in memory and 150,000/s offered. Without them, 110,000/s were served.

| Change | Result |
| --- | --- |
| At most 9 workers | 151,000/s, and no cost at 110,000/s |
| A ring of 262,144 transactions | 139,000/s |
| Time slices of 200 µs, with nice 10 for storage's background threads | Writes' p99 was 15 to 45% lower in four runs on a busy machine. |

## Choices

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How many workers | The idle time of the compute's CPUs in `/proc/stat`, plus its workers' own CPU time, every 300 ms. A compute whose size needs at most half of the CPUs never reads it. | A flag, or the number of gateways on the host: gateways use five cores in an on-sale and almost none under `write-scaling`, and may be elsewhere. |
| The lowest limit | Half of the CPUs | None: the kernel divides a saturated host by threads, so a compute that yields to everything would lose its size. |
| The ring's size | 4,096 slots for each unit, as a power of two from 8,192 to 262,144 (4 MiB) | The largest for all: 12 GB for 3,000 databases. |
| Resizing it under lock-free readers | The address range is mapped once. A resize evicts the unsettled transactions into the overflow map and changes the mask, so a reader with the old mask takes the path of an ordinary eviction. | A second array needs epochs before the first can be freed. |
| The overflow map | 16 shards by id. Its gain was not measured apart from the ring's. | A lock-free table: with the larger ring, entries are seconds old and rarely read. |
| Storage's background threads | They keep the default slice, so a waking loop preempts them. | Nice 10 leaves them a tenth of a share on a busy host, and nothing showed that checkpoints keep up then. |

## Results

62751cab against 4529818d, alternating on a quiet machine with 32 EPYC vCPUs, pinned as in docs/performance.md, on disk and without TLS. `onsale --variant step --units 64 --data-mib 1024 --rate 150000`
with a cold peak of 8 s. Only 17,300 to 18,400 of the 20,000 sessions had opened when it began.

| | Before | After |
| --- | --- | --- |
| Served a second | 114,800, 109,300, 106,400 | 147,200, 136,000, 151,000 |
| Worst window's p99, ms | 2,690, 2,820, 3,340 | 803, 1,180, 262 |
| `COMMIT` p50, ms | 20, 20, 20 | 104, 125, 86 |
| Compute's CPU for a transaction, µs | 85, 86, 90 | 65, 64, 62 |
| Stolen CPU, s | 2.5, 6.2, 4.7 | 1.3, 10.2, 0.3 |
| `write-scaling --units 64`, 5 s, rows/s | 484,000, 507,000, 455,000 | 468,000, 457,000, 478,000 |

The collapse is gone, but 150,000/s still queue, so 10 ms is missed at that rate. The queue has moved from the workers to the commit, whose cause was not traced. The highest rate that holds 10 ms was not searched for.
The median of `write-scaling` is 3% lower, inside the earlier range.

At 40,000/s, while sessions logged in and a standby warmed, `COMMIT` had a p99 of 11.0, 12.8 and 11.5 ms instead of 9.0, 6.4 and 9.7, at a similar p50. So the time slices showed no gain there, and may cost. They need a run by themselves.
[Later runs](moves-from-copies.md#results) against 0.2.1 did not decide it: 25.1 against 28.2 ms with about 290 s of stolen CPU each, and 8.7 ms in the only quiet run, which 0.2.1 lacks.
