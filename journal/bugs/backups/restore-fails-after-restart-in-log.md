# A restore failed if three nodes restarted while it applied the log

**Found by** repeating `test_a_new_database_survives_a_change_of_leader` on a loaded machine. Its restore failed in one of six runs: "fewer than 4 storage nodes can build the volume; storage-1: the seeding was interrupted".

**Cause.** A node starts a seeding only for a request without an end LSN, and the controller sends that LSN from the end of the page copy on.
The test usually killed the nodes during the page copy. When the archive's first image preceded the test's rows, that copy was empty, and all the time went into the log.

**Fix.** If fewer than four copies of a restore are left, the controller starts each lost one again, once, with the stored origin, and then sends the same end LSN. The archive's objects never change, so the result is the same.
As for a new leader's first request, the nodes must show that etcd has not been restored.

**Rejected.**

- Letting a node start with an end LSN. A delayed request could then finish a copy that no controller polls, after the first writer has started.
- Restarting every lost copy. The restore would wait for it, although the first writer can rebuild two.
- The same for a clone. Its source may by then have pages from after the end LSN.

**The tests.** That test started the controller before the three nodes, so the leader could find them down, which rightly fails the command. It now kills the controller first and starts it last.
`test_a_restore_of_etcd_does_not_repeat_a_clone_that_has_ended` needed its snapshot within the 4 s of the clone, and now takes it while no controller runs. Neither race was seen, and no assertion changed.

**What remains.** The independent test of this fix found that a copy fails for good once the leader has seen its node as down. So a restore still fails, with an error, if more than two nodes restart beside a running leader, even one at a time. There is no test of that.

**Cost.** None unless the restore would have failed.

**Test.** `test_a_restore_survives_a_restart_of_three_nodes_while_it_applies_the_log`.
