# Shortcuts assumed that no routine runs inside a statement

**Found by** the independent tests of transactions and of SQL results.

| Shortcut | Symptom | Fix |
| --- | --- | --- |
| Batched inserts | Triggers and functions in constraints did not see the earlier rows: orphans, index entries without rows, an oversell. The decision was made from the first row. | No batch if a `BEFORE ROW` trigger, or a routine in any expression of the table or statement, can run. |
| The open lookup of a parent | It read the old tree after a trigger had rewritten the parent, and an orphan was committed. | It is reopened when a routine has changed the catalog. So is the list of foreign keys to a table. |
| Stable calls, cached for a statement | `current_setting` kept the first row's value, also in defaults and cursors. | The cache is bypassed once a setting or the catalog has changed. A routine's own `SET` clause does not count. |
| Pending increments | An `UPDATE` silently skipped a row that its function had incremented. | The increment's command is reported like that of a version, which gives 27000. |
| Increments | A volatile function in a `CHECK` ran several times, on rows that were never stored. | Such a table has ordinary updates. |
| Increments | After `RESET (counter)` or `DROP COLUMN` of a counter with a pending increment, the next one spun until the compute was killed. | Without a newer commit to advance to, it is an ordinary update. Every advance checks for an interruption. |
| Early replies | `UPDATE 1` and notices revealed a commit that a function had read before it was durable. | No early reply if the statement or the table calls a routine. |

Flushing a batch when a routine starts its first query would keep more loads fast. It was rejected: the routine may be an index
expression, which runs between a row's table entry and its index entries.

**Cost.** Bulk loads into tables with such triggers or routines insert row by row; not measured.

**Tests.** `tests/differential/scripts/nested_statements.sql`, `tests/isolation/scripts/reruns.txt`, `tests/isolation/test_quorum_loss.py`,
and `tests/integration/sql/test_copy_with_routines.py`.
