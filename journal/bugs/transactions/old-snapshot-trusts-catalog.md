# An older snapshot trusted newer constraints, indexes and names

**Found by** the independent test of transactions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A `LEFT JOIN` lost duplicates after `ADD UNIQUE`. | The join was left out, so no scan of the new index made the plan unusable. | A plan needs every unique index of its tables to be readable. |
| `ORDER BY ... NULLS FIRST` was wrong after `SET NOT NULL`. | The binder and the planner trust the flag. | It excludes older snapshots, as a rewrite does. |
| A table looked empty after `DROP` and `CREATE`, or a swap of schemas. | Neither excluded older snapshots. | Both do. Every new table does, because a name or a view may have meant other rows at any earlier time. |
| A stable function read its transaction's new index as empty. | Its statement was older than the index's entries. | The index records its command. |
| An upsert looped forever after the transaction's own `CREATE UNIQUE INDEX`. | The index named a row that the snapshot did not see. | The snapshot advances to that row. |
| A new foreign key accepted or refused a key against what the snapshot showed. | Its new index was read at the latest commit. | The snapshot advances to the parent, or on a miss to the index. |
| A transaction deleted a parent and still saw its child, or wrote a deferrable key and saw it twice. | The check read the latest rows only. | The snapshot advances past the removal of such rows. |

**Cost.** A transaction whose reads have changed gets 40001 for a table that was created, or got a `NOT NULL`, after its snapshot. Deleting
a parent scans its children's range twice if anything has committed since the snapshot. Not measured.

**Tests.** `tests/isolation/scripts/unseen_commits.txt`.
