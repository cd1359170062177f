# Exclusion checks beside a deletion or a long key

**Found by** the independent test of transactions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A lone function that catches `exclusion_violation` got 40001. | The conflicting row was deleted between the check and the advance to it. | The check is repeated. So are those of deferrable keys and of children. |
| With a key of 2 KB, `ON CONFLICT DO NOTHING` did not wait for an uncommitted conflict, and `COMMIT` failed. | Entries with an overflow value were skipped, because a rollback can free it during the read. | It is read under the leaf's latch. |

**Rejected.** Waiting for the writer of every long entry in the gap lets two transactions without a conflict deadlock.

**Tests.** `tests/integration/sql/test_exclusion_constraints.py`.
