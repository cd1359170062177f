# Replying to an UPDATE before the previous commit is durable

## Problem

At 100,000 transactions/s the on-sale's hottest `sections` row takes 540 interactive checkouts a second. The next holder got
the lock when the previous commit was appended, but the reply to its `UPDATE` waited for that commit's flush. It then held
the lock for a round trip more, until its `COMMIT` arrived. With a commit at 1.95 ms and a round trip of 0.33 ms, the row
could serve 1 / 2.3 ms = 440 a second. The queue was unstable, and the statement's p99 was 100 ms.

## Options

| Option | Verdict |
| --- | --- |
| Never hold the tag of an `UPDATE` without `RETURNING` | Wrong. With `CHECK (sold <= capacity)` or `WHERE sold < capacity`, `UPDATE 1` reveals a refund that may be lost. |
| Only for statements without such conditions | Real counters have them, and overflow is a condition too. |
| Apply increments at commit, without the lock | Changes when errors are raised and what others wait for. Not built. |
| **Evaluate the statement on the durable version too** | If it also succeeds there, the reply is a function of durable data alone. Chosen. |
| The same for `pg_advisory_xact_lock`, whose reply has no data | Rejected. Applications take such a lock on one connection and read on another, which would then miss the previous holder's commit. The first read under the lock has to wait anyway. |

The session's dependency LSN still rises, so its next statement, error or commit waits. The search for the durable
version gives up after 16 versions: pipelined transactions have hundreds in flight and gain nothing. That also bounds the
commits in flight on one row.

## Result

One row, 32 pgbench clients, everything on one 8-vCPU machine; three alternating runs of 2 s, in transactions a second.
`RETURNING` turns the early reply off, so the third and fourth rows show its gain by itself. PostgreSQL 18 has a
single copy.

| Transaction | Tusker | PostgreSQL | Limit |
| --- | --- | --- | --- |
| Autocommit | 21,283 / 24,740 / 26,242 | 2,514 / 2,977 / 2,840 | 32 clients for each commit round trip |
| Pipelined | 20,878 / 25,208 / 24,308 | 2,248 / 2,728 / 3,148 | The same |
| Interactive | 2,937 / 5,018 / 5,305 | 1,852 / 2,035 / 1,868 | A wake-up and a client round trip |
| Interactive with `RETURNING` | 1,003 / 1,246 / 1,104 | 1,679 / 2,044 / 1,936 | A flush and a round trip |
| Advisory lock, then the update | 881 / 849 / 825 | 1,534 / 1,581 / 1,454 | A flush and two round trips |

On 32 cores the on-sale's worst 5-second p99 at 100,000 transactions/s and 2,000 sessions went from 72 ms to 6.8 ms
between two commits that differ by this and by other changes, such as polling.

## Overload in the same commit

None of these was measured by itself.

- `SpinLock` called `sched_yield` forever. It now sleeps for 20 to 320 us after about 30 us of spinning. A futex would
  wake sooner, but makes every unlock an atomic exchange and the lock four bytes.
- `FindOrAddHead` led the profile because 1,024 fixed buckets held the locks of thousands of queued transactions. A bucket
  now becomes a hash table past eight locks.
- The deadlock detector locked every bucket every 5 ms. It now skips those without a waiter.
