# Spilled row locks of an earlier run outlasted an exception block

Found by reading the code.

**Symptom.** A function locked 2,000 rows in a block, ran again after a conflict, and then left the block by an exception. Most rows stayed locked until the
transaction ended. So did rows past the first 512 that only an undone run of any statement had locked. No answer was wrong.

**Cause.** A rerun renumbers a lock in memory when it claims it, and releases the others at its end. One in pages kept its first number, which is below the new
run's savepoint.

**Fix.** A rerun notes the numbers of the undone run. A spilled lock that has one is renumbered when the new run spills it, or at once if there is a savepoint.
At the statement's end the range is marked as released in memory, because that step must not write pages.

**Rejected.** Dropping the spilled locks at each rerun, or at the first rollback after it. That would undo a [lock pass](../transactions/needless-serialization-failures.md).

**Cost.** A lookup and a write for each spilled lock that a rerun claims after a savepoint. Not measured.

**Test.** `tests/isolation/test_spilled_locks.py`.
