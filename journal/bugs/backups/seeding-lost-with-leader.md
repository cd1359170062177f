# A clone or restore failed if the leader died before it had called the storage nodes

**Found by** the review of [an earlier fix](restores-fail-after-faults.md). It was a known issue.

**Symptom.** "the seeding was lost when the leading controller changed", also for each clone that waited for its turn, and for nodes that restarted together with the leader.

**Cause.** Only the leader's memory had the origin: the image of a restore, or the start of a clone. The next leader could poll a node's seeding, but not start one.

| Option | Verdict |
| --- | --- |
| The command repeats its request | It does not cover an interrupted command, which the manual says goes on. |
| The next leader plans again | Copies with different origins could mix two histories of the source. A restore of `latest` would change the time that it had reported. |
| Store the origin in the record | Chosen. |

**Fix.** The record has the origin, and says whether any node may have been called. Until then a clone is planned again after a wait. Afterwards every leader sends the same origin.

A record from an etcd snapshot looks the same, although its database may since have been used and purged, or have moved to nodes that do not answer. Building it again would bring back old data, or repeat a restore in place.
So the end of each seeding raises the version that the agents and storage nodes keep of etcd, and a new leader sends the origin only if they show no rollback since the request.

**Cost.** One more write to etcd before each clone and restore, and at most one a second after them. Not measured.

**The test's data.** Commit 18377fd8, whose message is about channel binding, also doubled the source's data in `test_a_new_database_survives_a_change_of_leader`.
It added back the assertion that the database is still `creating` when the nodes are killed. The copy runs at 1 MiB a second, and twice the data keeps it from ending before the kill on a loaded machine. No assertion or timeout was loosened.

**Tests.** `test_a_new_database_survives_a_change_of_leader`, `test_clones_beyond_the_limit_of_a_node_wait_for_their_turn` and `test_a_restore_of_etcd_does_not_repeat_a_clone_that_has_ended`.
