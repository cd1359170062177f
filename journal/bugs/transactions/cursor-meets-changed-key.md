# `READ COMMITTED` gave 40001 for a changed primary key or join column

Found by the independent test of transactions.

**Symptom.** A locking cursor, or a locking query past 64 KiB of output, met a row whose primary key, or whose column in an outer, anti or lateral join, had
changed since its snapshot. It failed with 40001. PostgreSQL never does at this level.

**Cause.** Both cases were handled by running the statement again, which a statement that has sent rows cannot do. A changed key is a delete and an insert, and
nothing led from one to the other.

**Fix.**

- `Transaction::Move` inserts first, always with an undo record, and then deletes. So the delete's undo record points to one that has the new key. A lock follows
  that, past any other rows that have had either key since. Every statement does so now, as in PostgreSQL.
- A statement that cannot run again rechecks its joins as PostgreSQL does, with the partners that the old version had: a left join whose condition fails gives
  nulls, and an anti-join keeps the row. Conditions that were pushed into a subquery are rechecked too. Other statements still run again, and find the new partners.

**Rejected.** The new key in the deleted entry, or in its undo record: two keys of 4,056 bytes do not fit, and it changes the format.

**Cost.** One more undo record for each row of a bulk update of keys, and a walk of the row's new versions before a wait for its lock. Not measured. No format change.

**Test.** `tests/isolation/scripts/changed_rows.txt`, which also runs on PostgreSQL.
