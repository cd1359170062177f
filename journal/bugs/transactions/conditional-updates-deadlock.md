# Conditional updates in one order deadlock

Found by the independent test of the fix for a rerun's row locks.

- **Symptom.** 22 of 12,328 updates of overlapping ranges with `WHERE v > 0` got 40P01. None of 9,294 did at `READ COMMITTED`.
- **Cause.** A rerun keeps the locks of later rows. At its newer snapshot an earlier row matches, which it then locks out of order.
- **Fix.** The deadlock detector prefers a waiter that keeps unclaimed locks of an undone attempt. That one releases them and waits again, without an error. If the cycle has another
  cause, the new wait closes it and gets 40P01.
- **Rejected.** Freeing the locks at every rerun, because other writers could then starve the statement.
- **Test.** `tests/isolation/test_ordered_inserts.py`.

## The fix caused a livelock

- **Symptom.** Under TSan, seed 0 of `StressTest` took 100 to 398 s, against 8 to 11 s before.
- **Cause.** A transaction with spilled locks counts as keeping unclaimed ones after any rerun, including that of a stackless wait. Releasing them wakes all waiters for the
  transaction. In a real deadlock of two such transactions, each release made the other rerun and become the next victim, so neither got 40P01.
- **Fix.** Spilled locks justify at most two releases for each statement. A rerun for any reason other than a stackless wait resets the count.
- **Rejected.** Parking the victim, which bypasses the limit on stacks. A count that a conflict does not reset, with which long ordered writers could get 40P01 again.
- **Result.** Three TSan runs of each seed and version, all at once at a load average near 200. Seed 0 took 48 to 60 s and seed 4 took 46 to 58 s, against 45 to 56 s and
  51 to 56 s for c96bea4.
- **Remaining.** Undoing writes also wakes a transaction's waiters, as in c96bea4. Stackless waiters in a deadlock therefore rerun each other until a check finds all of them
  waiting. The longest statements of two traced runs had 41 and 83 attempts. At the attempt limit a waiter parks.
- **Test.** `LockTest.DeadlockOnSpilledLocksFailsAfterFewAttempts`, which fails without the limit.
