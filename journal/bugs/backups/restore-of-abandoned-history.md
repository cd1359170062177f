# `--at latest` restored the history that a recovery had abandoned

**Found by** the review of restores after `db recover --accept-data-loss`.

**Symptom.** Until the recovered database had a new image, `db restore --at latest` exited with 0 and had commits that its source had given up.

**Cause.** `latest` was the end of the last restorable range, and nothing compared that end with the volume's history.

**Fix.** The controller asks the copies whether their history continues the restore's end. If not, it waits for the new image, or fails and prints the time that restores
the abandoned commits on purpose. The archiver writes an `abandoned` marker, which gives the same error after the loss of the cluster.

**Cost.** One call to each storage node for such a restore, and a new empty object that earlier releases ignore. Not measured.

**Test.** `test_latest_is_not_the_history_that_a_recovery_abandoned`.
