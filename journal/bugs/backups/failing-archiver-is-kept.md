# A storage node that could not use the archive stayed its database's archiver

**Found by** the independent test of the external interfaces, by reading.

**Cause.** The choice considered only whether the node's copy was current, so wrong credentials or a missing mount on one node stopped the backups of its databases.

**Fix.** The next current copy takes over once the archiver has lagged with an error for 15 s while the controller could use the archive. Without that condition, each outage would abandon the images in progress.

**Test.** `test_another_node_takes_over_from_an_archiver_with_wrong_credentials`.
