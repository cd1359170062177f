# A locking subquery was joined before its rows were locked

**Found by** the independent test of clients.

**Symptom.** At `READ COMMITTED`, `SELECT ... FROM (SELECT ... FOR UPDATE) a JOIN b` returned no row after it had waited for a change of the join column. At both levels, a row
that the join discarded was not locked.

**Cause.** The planner merged the subquery into the outer join, or pushed the join's condition into it, so the lock ran above the join.

**Fix.** A subquery with its own locking clause is not merged, and takes no join condition.

**Cost.** Such a subquery locks all the rows that its own condition selects, as in PostgreSQL. Not measured.

**Test.** The last three cases of `tests/isolation/scripts/changed_rows.txt`.
