# Writers in one order deadlocked after a rerun

Found by the independent test of earlier lock fixes. It is older than they are.

- **Symptom.** At the default level, two `UPDATE`s of ascending ranges got 40P01 if one had written over 512 rows and ran again.
- **Cause.** The locks of written rows are dropped, since their versions stand for them. A rerun undid those versions, but kept the locks of the last rows.
  A waiter took the freed rows and waited for the last ones, and the rerun waited for it.
- **Fix.** Before a rerun undoes such a version, it adds the lock to its tree of spilled locks, as an unclaimed one. `RowLocker` reads the version before those trees, so it
  cannot miss a lock that moves between them. Memory grows by one number for each table. Inserted keys are [still freed](ordered-inserts-deadlock.md).
- **Rejected.** Spilling the lock of every written row, which each large write would pay for. Releasing the later locks too, after which reruns make no progress.
- **Result.** Four clients updated ranges of 451 to 2,500 rows, and three single rows, for 12 s. Before, 942 range updates succeeded and 55 statements got 40P01. After, 1,408 and none.
- **Cost.** The undo and rerun of 400,000 rows took 2.01, 1.75 and 1.62 s, against 1.93, 1.37 and 0.99 s before, alternately on a busy machine.
- **Test.** `tests/isolation/test_ordered_writers.py`.
