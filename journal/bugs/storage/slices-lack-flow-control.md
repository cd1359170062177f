# Lagging slices did not slow the log, and `node replace` did not wait for them

**Found by** a review of the manual, which listed both as limits.

**Cause.** Only a log member or the archive could report that it was behind. `node replace` counted a node's trusted volumes, which exclude slices.

**Fix.** A log member reports lag while a slice copy that answers its polls fetches pages, or is an eighth of the redo memory behind. The volume then has the same limit as for a lagging log member.
The list of nodes counts the databases whose slices on a node are not known to be complete in its current boot, and `node replace` waits until there is none.

**Cost.** A sliced database writes at most `--catch-up-log-mib-per-second` while a slice is built or moved. That limit is fixed, so slices that cannot take it still fall behind.

**Tests.** `SlicesTest.TheLogIsLimitedWhileASliceCopyLags` and `test_a_node_with_only_slices_is_replaced`.
