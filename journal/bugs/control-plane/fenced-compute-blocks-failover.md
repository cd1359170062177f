# A compute that a rebuild had fenced kept its database down

**Found by** a new test of `db rebuild` beside a writer that still reaches the three missing nodes.

**Symptom.** If that writer's agent was down, the rebuild finished, but the database stayed `starting` and the command never returned. The old compute went on answering its sessions' reads.

**Cause.** The controller keeps a database on a silent host while its compute answers a probe. It probed the last known address, although the rebuild had fenced that generation.

**Fix.** A probe ignores an address whose generation is below that of the controller's own last opening. The database fails over, and the gateways leave the old compute. It costs nothing.
A writer that neither the controller nor its sessions' gateways can be told about remains an [assumption](../../../docs/promises.md#assumptions).

**Test.** `test_a_rebuild_ends_the_reads_of_a_writer_beside_the_missing_nodes`, with the agent running and paused.
