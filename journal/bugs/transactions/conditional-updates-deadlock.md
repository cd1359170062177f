# Conditional updates in one order deadlock (open)

Found by the independent test of the fix for a rerun's row locks.

- **Symptom.** 22 of 12,328 updates of overlapping ranges with `WHERE v > 0` got 40P01. None of 9,294 did at `READ COMMITTED`.
- **Cause.** A rerun keeps the locks of later rows. At its newer snapshot an earlier row matches, which it then locks out of order.
- **Not fixed.** No fix was tried. A rerun that freed its locks could be starved by other writers.
- **Test.** `tests/known_issues/test_ordered_inserts.py`, expected to fail.
