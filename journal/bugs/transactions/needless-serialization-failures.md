# Statements got 40001 where a rerun was safe

Found by the independent tests of routines and of the promises.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A lone function failed on a conflict after `nextval` and `setval` of one sequence | A rerun would have drawn from the position that it had set itself, so it was forbidden | `SetvalLog` gives the rerun the first 64 values again. A `setval` that moves the sequence back after them still forbids it. |
| It failed after releasing an earlier statement's advisory lock | A rerun would have lacked the lock | The rerun takes it back, if it is free and its stamp is still that of the release. |
| A large write failed in its eighth attempt | Past 512 rows only the written versions carry the locks. Each undo lost them, so the attempts did not converge. | After a second conflict, an `UPDATE` or `DELETE` runs once only to lock its rows. Other statements are limited by their repeated writes, as short ones are. |

Beside eight clients that increment random rows, or insert a row and update it, 16 of 20 writes of 50,000 rows failed before. None of 20 fails now.

**Two failed attempts,** both found by the independent test of this fix.

- Giving the values again after any `setval`. A rerun that skipped a `setval(s, value, false)` kept a value that the sequence then issued again.
- Putting the earlier position back by a compare-and-set, for a rerun that draws more values. That undid another session's `setval` of the same position.

**Rejected.**

- Waiting for the advisory lock before the rerun. Another holder may have changed what the earlier statement read under it.
- No limit on attempts. Rows that are inserted and then updated at once can conflict with every attempt, and the statement would hold its locks forever.
- A table lock for the last attempt. It deadlocks with the writers that wait for the statement's rows.

**Cost.** A contended large write now takes longer instead of failing: 0.5 to 3.2 s above. Its lock pass writes the locks to pages, and stamps the table.
After `setval` or such a release, a statement keeps its stack during a lock wait. The cost of logging `nextval` was not measured.

**Tests.** `tests/integration/sql/test_long_reruns.py`, and the last six cases of `tests/isolation/scripts/reruns.txt`.
