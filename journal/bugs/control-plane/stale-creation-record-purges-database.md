# A snapshot of etcd from during a clone purged the finished database

**Found by** the independent test of the operator's tools.

**Symptom.** The snapshot had the database as `creating`. Its copies were later drained to new nodes. After the restore, the controller purged the record, and deleted the copies
when it learned of those nodes.

**Cause.** Four members without a used copy were taken as proof that no client had connected. They prove nothing if the members have changed, and the purge's tombstone outranked
every record.

**Fix.** No answer of the old members can be such a proof, so the purge of an unfinished creation is now weak (`is_abandoned_creation`). It deletes only copies that have neither a
record nor a writer's promise, it is not written to the storage nodes or the archive, and any copy's record replaces it. Only `db drop NAME.ID --purge` is final.

At first a purge by name was final too, and later it skipped the check for a confirmed record, so that an operator could cancel a clone with three nodes down.
The independent test of the operator's tools then restored such a snapshot with the storage nodes stopped, and `db drop staging --purge` deleted the finished clone, which had been renamed.
A purge by name now needs three members that show no use of the volume, and is weak.

**Cost.** One more call for each copy of a failed creation, and one field in the record. Not measured.

**Test.** `test_a_snapshot_from_during_a_clone_does_not_purge_the_finished_database`, and `test_a_purge_by_name_spares_a_database_that_a_snapshot_has_as_unfinished`.
