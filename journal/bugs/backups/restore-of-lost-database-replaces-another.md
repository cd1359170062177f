# The restore of a lost database replaced the next holder of its name

**Found by** the independent test of the operator's tools. A database was renamed, another took its name, and the first lost its six nodes. After a restore of etcd, the manual's `db restore NAME.ID --in-place`,
with the earlier name, replaced the healthy database with the lost one's rows. `db undrop` could bring it back.

**Cause.** `NAME.ID` has two meanings there: an earlier database as the source for today's `NAME`, and a lost database that is itself to be replaced.

**Fix.** The request is refused if `ID` is a live database of another name whose nodes have not confirmed its record. The error gives the reference that replaces that one.
Refusing every live source was rejected, since it is how a swap of two names is undone.

**Second fix.** A lost database that the snapshot lacks has no record, so it looked like a purged one. The archive tells them apart: the request is refused if its entry has another name and no purge.

**Cost.** None.

**Test.** `test_a_restore_of_a_lost_database_does_not_replace_the_next_holder_of_its_name`.
