# Spilled row locks of an earlier run outlast an exception block

Open. Found by reading the code, and shown by `tests/known_issues/test_locks.py`.

**Symptom.** A function locks 2,000 rows in a block, runs again after a conflict, and then leaves the block by an exception. Most rows stay locked until the
transaction ends. No answer is wrong.

**Cause.** A rerun renumbers a lock in memory when it claims it. One in pages keeps its first number, which is below the new run's savepoint.

**Considered, not built.**

- Dropping the spilled locks at each rerun, or at the first rollback after it, would undo a [lock pass](bug-needless-serialization-failures.md), and bring back its 40001.
- Letting `SpilledRowLocks::Add` replace a number from an undone run is not enough. A lock that the block holds only in memory, or through a written version,
  leaves the old entry too. So every lock of such a rerun must get a spill key, and be added before the rollback.
