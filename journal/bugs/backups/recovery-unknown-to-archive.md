# `--at latest` had abandoned commits if the archive had missed a `db recover`

**Found by** the review of the fix in [restore-of-abandoned-history.md](restore-of-abandoned-history.md).

**Cause.** The controller stored the recovery first, and then tried for 5 s to write its marker. If the cluster was lost before the archive returned, nothing showed that the archive's end had been given up.

**Fix.** The marker comes first, and without it the command fails and changes nothing. No later reader can learn what was never written, so this order is the only cure. An operator who needs the database more passes `--ignore-archive`.

**Cost.** A recovery during an outage of the archive needs that flag. A controller that dies between the marker and the record leaves a marker without a recovery, until the command is repeated: a restore in a new cluster then asks for the time of the archive's end.

**Test.** `test_a_recovery_begins_only_once_the_archive_has_recorded_it`.
