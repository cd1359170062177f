# A rebuild was refused for nodes that the status already showed as down

**Found by** CI, once: `test_a_rebuild_says_that_its_survivors_have_restarted` timed out. It repeated in 1 of 18 runs, where the controller's log had status 409 for the rebuild.

**Cause.** `db status` asks a database's storage nodes when it is called. `db rebuild` counted them by the leader's last poll, which runs every 500 ms.
So it could answer that more than three were up just after the status had shown three as down. It could also take a node that had just returned for destroyed, or choose a newcomer that had just stopped.

**A wrong guess.** That a survivor stayed trusted. `node stop` kills the node, and trust is not stored.

**Fix.** The request polls the storage nodes first. A change of password already did so for its members, and a creation probes those that it chooses.

**Cost.** Up to 2 s for the request, if a storage node is silent.

**Test.** `test_a_rebuild_counts_the_nodes_that_are_up_at_its_request`. Without the fix, it failed 18 of 18 runs.
