# Restores failed needlessly after the loss of nodes or of the leader

**Found by** the review of changed tests, and the independent test of backups.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "fewer than 4 storage nodes can build the volume" beside six healthy ones. `db create` failed alike. | A node counts as up for seconds after its death. | The chosen nodes are asked first, and silent ones are replaced. |
| A restore in place failed when the leader changed. | Its record lacked the state of its seeding, and the replaced database's id. | It stores both, and resumes like any other. |
| A clone of a database under `db recover` failed when the leader changed. | The resumed seeding had an empty plan, so the recovery looked new. | The record says that it predates the clone. |

**Rejected.** Choosing other members after the seeding has begun: the members are part of each copy's identity, so the survivors would have to start again too.

**Cost.** In a cluster with more than six storage nodes, a creation takes one more round trip, or 1 s for each round with a hung node.

**Tests.** `test_new_databases_avoid_storage_nodes_that_have_just_died`, `test_a_restore_survives_a_change_of_leader_and_an_interrupted_command` and `test_a_clone_of_a_recovering_source_survives_a_change_of_leader`.
`test_latest_knows_of_a_recovery_while_the_storage_nodes_are_down` no longer waits for the controller to notice its stopped nodes.
