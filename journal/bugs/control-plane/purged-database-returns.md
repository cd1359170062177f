# A purged database returned, or kept its archive

**Found by** the independent tests of the control plane, of storage and of backups.

**Symptoms.** Copies on nodes that had been replaced while they were down were never deleted, and three of them brought the database back. A purge
directly after `--archive-retention 0`, or directly before a controller's restart, left its archive.

**Cause.** The purge deleted the only record of itself. The auditor may not delete an unknown volume, and the archive's catalog polled the records.

**Fix.** The record becomes a tombstone in the same transaction. The auditor deletes any copy that has one, and the catalog derives the expiry from it.

A restored backup of etcd has no tombstone, so it lists the database again. `tusker up` now reports one that no node has, instead of waiting for it.

**Cost.** One etcd key for each purge, for at least 7 days. A node that is removed and returns later than that keeps its copy.

**Test.** `test_replaced_nodes_do_not_bring_a_purged_database_back` and `test_a_purge_decides_when_its_archive_expires`.
