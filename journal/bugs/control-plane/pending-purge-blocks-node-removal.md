# A pending purge blocked the removal of lost nodes

**Found by** the independent test of the controller's fixes. It is a regression of the purge's wait for the archive.

**Symptom.** After four storage nodes were lost and their database was purged, `node remove` said for 10 minutes that a node still held the database, which
`db list` did not show.

**Cause.** The record stays dropped until its last commits are archived, which needs a quorum, or until the timeout. A dropped database holds its nodes.

**Fix.** A pending purge holds only the nodes that are up, because only those can archive its commits. The error for those names the purge and its timeout.

**Cost.** None known; not measured.

**Test.** `test_a_pending_purge_blocks_only_the_removal_of_a_running_node`.
