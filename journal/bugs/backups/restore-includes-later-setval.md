# A restore kept a later `setval`

**Found by** the independent test of the operator's tools. A restore to just before `BEGIN; DELETE ...; SELECT setval(..., 1, false); COMMIT` had
the rows, but the sequence was at 1 and issued their ids again.

**Cause.** A restore ends before the first commit after its time. A sequence changes without a commit, so its redo had no time.

**Fix.** A record with the shape and the time of a commit precedes each `setval` and each new range of a sequence. Archivers of the previous release read it too.

**Rejected.** Ending right after the last earlier commit would lose a `SELECT setval(...)` that followed a load, with the same effect.

**Cost.** One small log record for each `setval` and for each range of 32 to 32,768 values; not measured. Log that an older compute wrote has no such records.

**Test.** `test_a_restore_has_the_sequence_changes_before_its_time_only`.
