# 40001 on a row that nobody else had locked

**Found by** the independent test of transactions. A transaction read a table, others ran 20,000 foreign key checks, and its lock on an untouched parent row failed.

**Cause.** The lock table had 5,120 slots for stamps, at every size. An evicted stamp became a maximum for its whole table.

**Fix.** A stamp that loses its slot moves to `OverflowStamps` while an older snapshot is open. That takes only free memory, is charged to the accountant, and gives
way like a cache. The purge worker drops stamps as the oldest snapshot advances.

**What remains.** Beyond 1/32 of the cap, under a shortage, and for a holder whose locks have spilled to pages, the table's maximum still applies. An exact stamp for every row
that was ever locked is unbounded, and ignoring one would let a lock holder miss its predecessor's commit. Storing the stamps in pages was rejected without a trial: every release
beside a long report would write redo.

**Cost.** 24 KiB for each compute, and a binary search for each lock beside an old snapshot. Not measured by itself.

**Tests.** `tests/isolation/test_lock_stamps.py`, `LockTest.StampsOfOtherLocksDoNotFailAnOldTransaction` and `StampSurvivesTheReclaimOfItsMemory`.
