# `--at latest` had abandoned commits if the archive had missed a `db recover`

**Found by** the review of the fix in [restore-of-abandoned-history.md](restore-of-abandoned-history.md).

**Cause.** The controller stored the recovery first, and then tried for 5 s to write its marker. If the cluster was lost before the archive returned, nothing showed that the archive's end had been given up.

**Fix.** The marker comes first, and without it the command fails and changes nothing. No later reader can learn what was never written, so this order is the only cure.

**Attempt that failed.** The first fix had a flag, `--ignore-archive`, for an operator who needs the database more. The controller wrote the marker as soon as the archive returned, but a loss of the cluster before that still gave the wrong answer.
Nothing in the archive distinguishes that case from an ordinary loss, so the flag was removed. A retention of 0 skipped the marker too, although the objects remain restorable; now every database that has an entry in the archive gets one.

The independent test of the operator's tools found that a refused `db recover` left a marker for each of its retries, so that `latest` failed after a later loss of the cluster. The record is now checked before the marker is written,
and a request that fails afterwards removes its marker (`test_a_refused_recovery_leaves_no_marker`).

**Cost.** No recovery is possible during an outage of the archive, unless the controllers restart with another. A controller that dies between the marker and the record leaves a marker without a recovery, until the command is repeated: a restore in a new cluster then asks for the time of the archive's end.

**Test.** `test_a_recovery_begins_only_once_the_archive_has_recorded_it`.
