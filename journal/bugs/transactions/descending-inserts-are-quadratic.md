# Descending inserts after a delete took quadratic time for long keys or many halls

Found by the review of [the first fix](checks-step-over-deleted-entries.md).

- **Symptom.** Each exclusion check stepped over all deleted entries below its key, if keys had over 128 bytes or the inserts alternated among more than four gaps.
- **Cause.** The cache of dead ranges had four entries for each tree, which it searched linearly, and short keys.
- **Fix.** It is an ordered map that is charged by bytes, up to 1/64 of the memory cap, and evicts its smaller ranges. A scan or an insert looks only at the four ranges before its key. Erasing a range changes the version of those before it, because they have not learned of every insert.
  A scan that jumps four times in one run erases a range, so that concurrent scans cannot split a queue's head without bound.
- **Failed.** The first version checked its share only when it added a range, and only in that tree's slot. The independent test of the fix shrank a database from 64 units to 1, where a dropped table's
  ranges kept 17 of 52 MiB. The cache is now a reclaimer, and every slot gives way.
- **Cost.** Up to that share of memory while deleted runs are scanned. Time was not measured.
- **Test.** `DeletedEntriesTest` counts page visits at two sizes. `DeadRangesCacheTest` has the bound and random interleavings.
