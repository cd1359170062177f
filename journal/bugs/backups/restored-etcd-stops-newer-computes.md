# A restored etcd stopped the computes whose storage nodes were stalled

**Found by** the independent test of the operator's tools.

**Symptom.** If four storage nodes missed the new leader's first inventory, the sessions of a database that was newer than the snapshot closed. With an empty etcd, those nodes were
not asked again.

**Cause.** The agent and the gateways were then sent a complete state, which lacked the database.

**Fix.** An agent registers with the generations that it serves. One that is newer than etcd's record, or has none, is retained on the agent and the gateways. The inventory is
repeated every 2 s until it supplies the record, or at most two of the agent's storage nodes are silent.

The test of this fix found two more ways. An agent that has just restarted now lists all of its computes, and a gateway ignores a route that is older than a compute it has a link to.

**Cost.** Two fields in messages. Earlier agents and gateways behave as before. Not measured.

**Test.** `test_a_restore_keeps_the_sessions_of_a_database_with_stalled_nodes`.
