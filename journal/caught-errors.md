# What a transaction learns outside its queries

## Problem

The read set recorded queries. A transaction with a savepoint also learns from errors, and loses the locks that kept other
knowledge true. Applications lost an update after a table rewrite, and committed `UPDATE 0` after a duplicate key. The random
tests missed all of it: the simulator compared a duplicate key with the latest state instead of the snapshot, and neither it nor
the history checker ran DDL beside a savepoint. `src/transaction/README.md` now lists every source of knowledge.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| A read of a replaced tree | A list of retired trees with their transactions, which an advance consults | Keeping table locks after a rollback to a savepoint differs from PostgreSQL. A stamp at the commit leaves a moment in which an advance passes the commit unnoticed. The garbage tree lacks an index that `DROP INDEX CONCURRENTLY` has only stopped maintaining. |
| A duplicate that is newer than the snapshot | Advance, or 40001, only if there is a savepoint | Doing so always would turn 23505 into 40001 for transactions that end anyway. |
| `FOR UPDATE`, then a change of other columns | A flag in the version | A stamp for every claimed seat would evict the exact stamps about four times a second during an on-sale. |
| A deferred foreign key | Queue the key, and lock the latest parent at commit | Locking at once deadlocked 86% of transactions that then took `FOR UPDATE` on the parent. |
| Session state after discarded output | An undo record that lives beside the held output | A pointer in the session made an idle connection 264 bytes, and so the next size class. An unlock cannot be undone, and delaying it would cost every lock holder a flush. |
| DDL that is not durable | Plain readers use the durable catalog | The same for writers is wrong: they must see changes whose locks do not conflict with theirs. |
| The age of an outcome | 27 hours of one process's monotonic clock | Any rule on stored wall times fails when the clock jumps. A compute that never runs for 27 hours keeps 8 KiB for each start and each 65,000 transactions. |

## The widened tests

Random simulator seeds that report a violation with one fix reverted, of seeds 1 to 3,000. All 3,000 pass with the fixes.

| Mutation | Seeds |
| --- | --- |
| `duplicate_is_no_read` | 70 |
| `version_omits_update_lock` | 6 |
| `advance_past_retired_tree` | 4 |
| `keep_discarded_session_lock` | 2 |

The last is in the simulator's own stand-in for the session layer. The history checker covers the real one: in 34 s with two
losses of the quorum, release 0.1.0 gave 13 `non-repeatable-read`, 2 `failed-statement-effect` and 2 `stalled-reads`, and the
fixed build gave no violation.
