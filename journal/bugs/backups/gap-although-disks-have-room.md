# The archive had gaps although the disks had room

**Found by** the review of the documents, and the independent test of the operator's tools.

**Causes.** The copies held a volume's log only after a controller had relayed that some was unarchived. That took 3 s after an idle period, and never happened without a leader. A restarted node waited for the holds only for 120 s.
By the code, held log also lowered the free space from which a database's limit follows, so an outage of the archive could refuse a large database's writes.

**Fix.** An idle volume has a hold too, at the archive's end. A restarted node whose volumes have a controller's record keeps all log until a controller calls, or its disk is short. Held log beyond the node's limit is reported as free.
Storing the holds in the journal would cost a write for each volume every few seconds, and keep no more log.

**Cost.** 20 bytes each second for each copy. While no controller leads, a restarted node keeps log even if the cluster has no archive.

**Open.** A copy that is rebuilt from pages does not fetch held log, so replacing all six in one outage leaves a gap.

**Tests.** `test_held_log.py`, `ArchiverTest.UnarchivedLogIsHeldWhileTheDiskHasRoom`.
