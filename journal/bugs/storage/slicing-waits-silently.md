# Nothing said why a database was not sliced

**Found by** tests of slices that timed out without a reason on a nearly full disk.

**Cause.** The controller skipped the database silently, or logged the reason only at the debug level.

**Fix.** `db status` shows the last round's reason as `slicing_obstacle`.

**Cost.** None.

**Test.** `test_the_status_says_why_a_database_is_not_sliced`.
