# Hot rows

## Lock convoys

One thread updated a row 520,000 times a second, and 16 threads 8,000 times. The lock is held for 2 µs, but handing
it to a sleeping waiter takes 50 to 100 µs. Once a queue has formed, every newcomer joins it, so it never drains.

Two remedies were built:

- **Spinning** for up to 25 µs before queueing, if the holder runs on another thread.
- **Borrowing.** While holds are shorter than 100 µs, a newcomer may take a lock that has been granted to a waiter who
  is not running yet. The waiter stays first, and once it runs nobody passes it. Interactive transactions hold locks
  for longer, so they keep strict order.

`transaction_benchmark`, `UpdateHotRow` on 16 threads, three alternating runs on the shared development machine
(load average 25), in thousands of updates per second:

| Variant | Runs |
| --- | --- |
| Strict handoff | 7, 20, 6 |
| Spinning only | 10, 24, 8 |
| Borrowing only | 279, 383, 330 |
| Both | 383, 327, 426 |

The guess that spinning would keep the queue from forming was wrong: one preempted holder is enough. With borrowing,
spinning took 4 to 9% of the compute's CPU under pgbench, and three alternating runs on a local cluster showed the
same CPU for each transaction either way (24 to 56 µs with it and 26 to 40 µs without, at 256 clients; throughput
varied tenfold with other users of the disk). It was removed. Commit 6be8869 is the last that has it.

## Many waiters

At a fixed 2 units, 9,000 pgbench clients waited for one row. The compute peaked at 29.9 MiB, of which the lock table
had 0.8 and stacks 1.5, and all of them had committed about 0.5 s after the holder did.

## Background work under many waiters

At 1 unit, pgbench's TPC-B ran five times slower with 3,000 sessions than with 50. Purge visited every snapshot twice in each pass (20% of
the CPU), and the deadlock search copied every queue (21%).

Snapshots are now listed in the order in which they were taken, so the horizon is near the end of each list. The deadlock search first
looks for a cycle among the lock table's buckets, which needs only the holders, and copies queues only on such a cycle. Three alternating
runs, in transactions/s:

| Sessions | Before | After |
| --- | --- | --- |
| 50 | 1,213, 1,163, 1,120 | 1,314, 1,132, 1,141 |
| 3,000 | 238, 218, 252 | 666, 705, 462 |

In a profile, purge fell to 0.6%, and the search to 9% before its interval was lengthened. Thread wake-ups lead that profile. The
remaining factor of two is not explained.

## A foreign key check before the update

`INSERT INTO tickets` and then `UPDATE events SET sold = sold + 1`, pipelined from 256 clients, ran at 1,942
transactions/s, with 37% of the CPU in the lock table. Each transaction already held `FOR KEY SHARE` on the row, so
each counted as an upgrade: it went to the front of the queue, which made the order LIFO, and every release compared
every waiter with every holder. A request is now an upgrade only if the session's holds conflict with it or with a
waiter, and grants use counts. The same load then ran at 34,316/s (one run each, load average above 50).

## Versions in flight

A snapshot starts at the commit point, so a hot row has one newer version for each commit in flight. Walking them
under the lock was 12% of the compute's CPU at 256 clients. A locker that will advance anyway now stops after three,
and the walk left the profile. The throughput of the microbenchmark did not change beyond its noise (243 to 444
thousand without, 327 to 426 with). Plain reads and foreign key checks of such a row still walk.

## How far to advance

The first version advanced to the newest appended commit. The reply then waits for that commit's flush, with the hot
lock held, even if the conflicting commit was already durable. An advance now goes to the commit point, or to the
conflicting commit if that is later. For the same reason `SKIP LOCKED` passes up to 24 rows whose newest commit is not
durable, as PostgreSQL would, where they are still locked. Neither gain was measured by itself; unit tests check that
the dependency LSN does not rise.

## Reruns

Unwinding a statement costs about 5 µs. A statement that has read nothing, or only single keys whose columns are
unchanged, advances in place, and an update by primary key rechecks its condition on the new version. Only statements
that have scanned are rerun.
