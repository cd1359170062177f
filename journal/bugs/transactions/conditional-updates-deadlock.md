# Conditional updates in one order deadlock

Found by the independent test of the fix for a rerun's row locks.

- **Symptom.** 22 of 12,328 updates of overlapping ranges with `WHERE v > 0` got 40P01. None of 9,294 did at `READ COMMITTED`.
- **Cause.** A rerun keeps the locks of later rows. At its newer snapshot an earlier row matches, which it then locks out of order.
- **Fix.** The deadlock detector prefers a waiter that keeps unclaimed locks of an undone attempt. That one releases them and waits again, without an error. If the cycle has another
  cause, the new wait closes it and gets 40P01.
- **Rejected.** Freeing the locks at every rerun, because other writers could then starve the statement.
- **Test.** `tests/isolation/test_ordered_inserts.py`.
