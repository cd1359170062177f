# Draining or replacing the archiving node left a gap

**Found by** the independent tests of backups and of client histories. The moments before `node drain` or `node replace` could never be restored, although the archive was healthy.

**Cause.** The archiver read only its own copy, and one that is rebuilt from pages has no earlier log. The controller also kept an archiver that was no longer a member for 10 s.

**Fix.** The archiver reads missing log from its peers, and waits up to 15 s for one that may have it. The controller leaves a former member at once. A bulk load that outruns a working archiver is slowed.

**Cost.** That limit on a load's rate; not measured.

**Test.** `test_a_rebuilt_archiving_node_reads_the_log_from_its_peers`, and `ArchiverTest.ABulkLoadIsSlowedOnlyIfItOutrunsTheArchive`.
