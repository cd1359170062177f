# A purged database's copy stayed on a removed node that returned after a week

**Found by** the review of the fix that deletes purged copies.

**Cause.** A tombstone expired after 7 days if every registered node had answered. Without it, nothing proves that a copy may be deleted.

**Fix.** A record lists the nodes that were down when they ceased to be members, and its tombstone adds the members that had been removed. The tombstone stays until all of those have answered.

**Rejected.** Deleting any copy that etcd does not know: after the loss of etcd, that may be the last one. Keeping every tombstone: their number has no bound.

**Cost.** A node that never returns keeps one tombstone for each database that it held.

**Test.** `test_a_purged_copy_is_deleted_on_a_removed_node_that_returns_after_a_week`.
