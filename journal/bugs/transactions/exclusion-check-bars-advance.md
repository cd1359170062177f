# After any savepoint, an exclusion check barred the snapshot advance

**Found by** the independent test of transactions.

**Symptom.** Two buyers booked disjoint ranges and incremented one row. The one that had made a savepoint got 40001.

**Cause.** With a savepoint, the check recorded the whole gap between its neighbors, in case a rollback removed its entry.

**Fix.** The record has the scope `kProtected`, which no comparison looks at. A rollback to a savepoint makes all such records ordinary ones.

**Cost.** None. A rollback also activates the checks from before its savepoint, since merged records have no position.

**Tests.** The first two cases of `tests/isolation/scripts/exclusions.txt`.
