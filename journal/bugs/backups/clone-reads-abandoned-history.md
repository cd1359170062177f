# A clone read pages of an abandoned history

**Found by** the independent test of the operator's tools (1), and a review of the fix (2, 3).

**Symptoms.** (1) After a `db recover` that lost a commit, a clone hung or failed, because it read from the returned copies that held that commit. (2) A recovery during a clone could
replace pages that the clone had read. (3) An image in progress outlived the diverged copy that it was read from.

**Cause.** Readers of pages checked LSNs, but not the history that they belong to.

**Fix.** A clone sends its source's history, which [a diverged copy refuses](../storage/diverged-copy-readmitted.md). A forced recovery of the source ends the clone, and a replaced copy ends its image.

**Cost.** A clone must be repeated after such a recovery, even if that lost nothing.

**Tests.** `test_a_clone_reads_no_copy_of_an_abandoned_history` and `test_a_forced_recovery_of_its_source_ends_a_clone`. `ArchiverTest.AReplacedCopyAbandonsItsImage` covers the replaced copy.
