# Constraint checks took quadratic time after deletes

**Found by** the independent test of transactions.

**Symptom.** Deleting a hall's 20,000 bookings and inserting them again took 17 s. The commit of 150,000 rows that had shared one placeholder in a deferred key did not end within 51 s. Deleted children of a missing parent did the same.

**Cause.** Each check stepped over all deleted entries beside its key. The cache of dead ranges held only committed deletes, and served only forward scans.

**Fix.**

- A dead range can have an owner, whose uncommitted deletes it includes. Only the owner uses it, and its undo or end removes it.
- Backward scans and the search for active writers jump too. A check that has stepped far backward scans that gap forward, which builds the range.
- The forward search of an exclusion check ends at the range's upper bound. An insert at the low end of a dead range removes that range, so the cache alone would not help ascending inserts.

**Rejected.** Dropping repeated events helps only the deferred key. Stopping at the first deleted neighbor is wrong: an own new range can start before it and extend past it.

**What remains.** The cache has four ranges for each tree, and keys of up to 128 bytes. Descending inserts that alternate among more halls, or have longer keys, still step over their gaps.

**Cost.** A scan over own deletes takes the cache's spin lock for every 32 entries. Time was not measured.

**Tests.** `DeletedEntriesTest` counts page visits at 2,000 and 20,000 rows. `tests/isolation/scripts/exclusions.txt` has the rollback.
