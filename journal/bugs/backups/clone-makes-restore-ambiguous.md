# An unrelated clone made a restore ambiguous

**Found by** the independent test of the operator's tools. It was a regression of [the restore by name](restore-guesses-among-old-names.md).

**Symptom.** The restore of a dropped database to a time at which another was being cloned was refused, and offered the clone.

**Cause.** A database's names are recorded from when it is ready. The time since its creation looked like the unrecorded names of an older release.

**Fix.** The record says whether its history is complete. So does the archive's name history: the independent test of this fix found that a new cluster, which has no record, still refused.

**Rejected.** Starting the first interval at the creation would give a name to a database that has no restore point yet.

**Cost.** One appended field in each.

**Test.** `test_a_clone_in_progress_does_not_make_another_restore_ambiguous`.
