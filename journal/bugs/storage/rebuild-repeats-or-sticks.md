# A rebuild ran again after a restore of etcd, or could not end

**Found by** the independent test of the operator's tools (1), and a review of the control plane (2).

**Symptoms.** (1) A snapshot that was saved during `db rebuild` made the next leader rebuild again, which closed every session. (2) If the new nodes died and
the lost ones returned, the rebuild waited for good, and the command refused to run again.

**Cause.** (1) A rebuilding record cannot be audited, so it was exempt, also before the leader's first inventory. (2) The command needed exactly three members up.

**Fix.** (1) Changes of members wait for that inventory, which adopts the newer record. (2) A pending rebuild is planned again with three or more. It is not
cancelled instead, because the survivors' log may already have the forced membership.

**Cost.** None.

**Tests.** `test_a_restored_backup_does_not_repeat_a_finished_rebuild` and `test_a_rebuild_whose_new_nodes_fail_can_use_the_nodes_that_return`.
