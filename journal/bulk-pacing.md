# Pacing bulk writers

## Problem

A commit waits for all earlier log. The only backpressure was the size of the log buffer, which is the same for every writer and grows with the
database: 30 MiB at 40 small units, and 1.5 GiB at 64 real ones. Beside an on-sale, a `COPY` took the worst second's p99 to 1.2 s, and with real
units one insert delayed another session's commit by 11.5 s.

## Options

| Option | Verdict |
| --- | --- |
| A fixed window of 256 KiB of uncommitted log | Built earlier. It cut the p99 to 15 to 44 ms, but slows an idle database too, and a count of one statement's writes misses purge and concurrent index builds. |
| Let commits pass bulk log | The log is one sequence, and a page's records depend on their predecessors. Not built. |
| A window on all uncommitted log | Small transactions that saturate storage would starve the bulk writer. Not built. |
| **A window on the bulk writers' own log, and a rate that follows the commit latency** | Chosen. The window reacts to a stall at once. The rate keeps the queues short. |

## Choices

- **Who is a bulk writer.** A session that has written 256 KiB without waiting for a commit. One hook in `Transaction` thus covers every statement. A concurrent
  index build commits each 256 rows without waiting, so the count carries over to the next transaction. An idle connection had seven bits to spare for it.
- **The target** is 1.5 times the undisturbed latency plus 2 ms, not a constant, because disks and networks differ by a factor of 50. The undisturbed latency rises only
  while the rate is near its minimum. So latency with another cause, such as stolen CPU, slows a bulk writer only until it has become the new baseline.
- **The minimum rate** is 8 MiB/s or the small transactions' own rate, so that purge keeps up with them.
- **Locks.** Writers sleep between mini-transactions, without a latch. One whose lock is awaited skips the rate and keeps a window of 1 MiB. Without any window it would
  delay every other commit for the sake of one waiter.
- **A lagging copy** limits bulk writers to three quarters of what it flushes. The minimum is 4 MiB/s, because a quorum exists to mask a failing disk.
- **Clones and restores** write on the storage nodes. The same controller runs there on the journal's latency.

The nodes' limits of 40 MiB/s for shared log and catching up remain as ceilings. They also bind computes of earlier releases, and many small transactions.

## Results

One statement inserts 800 MB at 32 units of 512 MiB, while another session and a neighbor database commit single rows. Storage is on tmpfs, and the machine's load average is about 200.

| Code | Slowest single-row commit | The large insert |
| --- | --- | --- |
| Without pacing | 5.4, 7.3 s | 19, 19 s |
| With pacing | Under 50 ms twice, then 26 and 19 ms | 34, 37, 34, 26 s |

The first two runs of each alternated. An earlier pair ran while another process probably exhausted the machine's memory: 25 s without pacing and 29 s with it, and plain reads stalled too.

`onsale --variant bulk` at 10,000 transactions/s, 40 units and 768 MiB, with run files, on an overloaded development machine. One run each, and they are not
comparable in detail: the first had a disk and a load average of 40, the second tmpfs and one of up to 137. The parts were not measured separately.

| Step | Worst second's p99 without pacing, ms | With pacing | Its time over that on an idle database |
| --- | --- | --- | --- |
| `copy` | 1,475 | 17 | 1.9 |
| `index` | 49 | 15 | 1.0 |
| `concurrent_index` | 36 | 20 | 0.7 |
| `backfill` | 1,049 | 106 | 4.6 |
| `delete` | 106 | **11,272** | 5.2 |

During that `delete`, reads were as slow as writes, and no commit in its last 80 s took more than 74 ms. So its queue was not in the log. The likely cause is the
machine's load, but that is not shown: pacing also lengthens the statement's snapshot. On a quiet machine at 40,000 transactions/s, neither version ended within the 230 s that its run was given.

## Why the `DELETE` did not end

Wait events showed it in `DataFileRead`, not in pacing or purge. Beside a sale of 8,000/s it wrote 0.6 MiB of undo a second for half a minute, and 10 MiB once an index was cached.
Its table has an index on a random token, which the sale had evicted, so each row waited for one leaf. A write prefetched only its own row's entries. The statement took 136 s, against 26 on an idle database.

| Option | Verdict |
| --- | --- |
| Collect the entries, sort them, and erase them at the statement's end | Reads each leaf once, even with a small pool. But triggers, cascades and unique checks would see stale entries meanwhile. Not built. |
| Prefetch inside the miss callback, as scans do | The write has changed the scan's leaf by then, so the cursor can no longer look at it. |
| **After a miss, prefetch the entries of the rest of the scan's leaf, before the next write** | Chosen. The cached path tests one flag. |

The following rows are not filtered, so a selective statement would read many leaves in vain. The scan therefore offers them only while it accepts over a third of its rows.

With 600,000 rows, two indexes and a pool of 2 units, old and new code alternately, on a busy machine with storage on tmpfs:

| Statement | Before | After |
| --- | --- | --- |
| Deletes 45,000 of 50,000 rows | 10.8, 16.7, 17.3 s; 37,000 to 39,000 waits | 4.2, 4.0, 3.9 s; 3,000 waits |
| Deletes 1,500 of 150,000 rows | 1.2, 1.0, 1.3 s | 1.7, 1.3, 1.1 s; it reads nothing ahead |

It covers scans of the table's own tree. Rows that come from a secondary index or a join, and the new entries of an `UPDATE`, still wait one row at a time.

## Independent updates

`write-scaling --scale full --peak-seconds 6`, with run files on a quiet machine, gave 456,000, 569,000 and 686,000 rows/s at 16, 32 and 64 units (one run). In a profiled run at 64 units (530,000 rows/s):

| Threads | Cores used | Cores in run queues | Top of the profile |
| --- | --- | --- | --- |
| 16 workers on 16 CPUs | 5.7 | 1.2 | Spinning 5%, looking up settings 5%, `Append` 3% |
| Six storage nodes on 6 CPUs | 4.2 | 4.0 | Background threads: `ReadRecord` 21%, `CollectRecordsAfter` 15%, `IndexFrame` 12% |

So contention in the compute is not the limit. Storage costs 7 to 8 us of CPU and 1.6 KB of writes for each row, which is up to 1.1 GB/s on the one disk. Parsing each record fewer times
there is the next step. A hash table for the settings gained nothing measurable in a PL/pgSQL loop (2.6, 2.0 and 2.1 s of CPU against 2.4, 1.8 and 2.6), and was not kept.

## Slow commits

The pacer already times each batch, so keeping the slow ones costs nothing more. Each acknowledgement carries the node's latest wait and journal writes, which
saves matching the logs of seven machines. The first version reported the reason with which a node's wait began. In the simulator it then misnamed a wait for
the rate limit, so the node now reports the reason that lasted longest.

On a development machine with a load average above 100, the 40 latest entries took 20 to 74 ms. In 36 of them most of the time was `send_wait_ms` and `compute_pause_ms`:
the volume's thread was not running. Every commit needs that one thread twice, whereas a quorum masks two slow nodes.
