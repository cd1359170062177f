# The commit of a bulk load blocked all other bookings

**Found by** the independent test of transactions.

**Symptom.** While 1,500,000 rows committed under an exclusion constraint, inserts for another hall failed at a `lock_timeout` of 0.5 s.

**Cause.** Every commit checked its rows again under one exclusive lock for the constraint.

**Fix.** If the constraint is not deferrable, writers have already waited for each other's entries, so they share that lock. The exception is a transaction whose undo has restored an entry that it had written and deleted: others saw no conflict meanwhile. It takes the lock exclusively.

**Rejected.** Waiting for active writers at the commit, without a lock: it can meet the entry that another writer stores before its own check, and both then wait. A lock for each hash of the `=` keys: a bulk load holds all of them.

**What remains.** Under a deferrable constraint nobody waits, so its commits still exclude each other.

**Cost.** None.

**Tests.** `test_commit_of_a_bulk_load_does_not_block_other_bookings`, and `restored-booking-is-checked-again` in `tests/isolation/scripts/exclusions.txt`.
