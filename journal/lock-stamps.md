# Lock stamps

## Problem

A stamp that is too low oversells. One that is too high makes a transaction advance without need, which fails with
40001 if anything that it read has changed. The first version only guarded against the first error.

A million generated statements in eight sessions with separate schemas produced one 40001. The first guess was a
collision in the hashed array of evicted stamps. The seed then failed just as well beside one unrelated `UPDATE` loop,
which leaves no stamps at all. The cause was the transaction's own rollback to a savepoint: it stamped the rows that
it released with the newest commit of any session, and the transaction's next update of such a row honored that.

## Changes

| Source of a needless stamp | Now |
| --- | --- |
| A rollback to a savepoint | Adds none. |
| An aborted update | Adds none. PostgreSQL lets the waiter proceed there too. |
| Evicted stamps of other tables in the same bucket | A second array keeps maxima by table, and the lower bound applies. Stamps below every snapshot are dropped. |
| Table locks and spilled row locks, hashed over 256 and 64 slots | Exact for the 192 or more most recently stamped tables. |

The first two are safe because stamps only rise. In "T1 sells the last ticket, T2 rolls back, T3 counts", T1's stamp is
still there for T3. Explicit locks are still stamped by a rollback of the whole transaction and by an unlock, since
the protected work may have been committed on another connection.

## What remains

Stamps of rows are exact only for the last 5,000 or so releases. An old transaction that deletes a row from a table
whose other rows pass thousands of foreign key checks can still be made to advance.

## Deadlock detection

A background fiber searches for cycles, so that 20,000 waiters cost nothing when they arrive. With a fixed delay of
50 ms, 32 clients that update two of 50 rows in random order spent nearly all their time in deadlocks (58 in 3 s).
The delay is now 5 ms, plus 2 µs for each lock that the last search visited. One run each gave 1,522 and 2,422 transactions/s.
