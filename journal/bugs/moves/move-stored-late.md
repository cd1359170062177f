# A move that etcd stored late closed every session

**Found by** the independent test of the record of clients' requests.

**How it showed.** The controller was killed after it had sent a move's write to etcd. The sessions continued on the old host after 5 s, and opened transactions. The next leader
published the stored record, which fenced that compute. A rename and an upgrade had the same window.

**Cause.** Two parties decided. The agent resumed the sessions after its timeout, and etcd held the new host, and neither knew of the other.

**Fix.** The old agent alone decides. The controller stores the new record as *tentative*, inside the current one, and then asks the agent to commit the handover. The agent removes
the database, unless it has started a compute since or has been sent the assignment again, so every leader gets the same answer. Only then is the record published, and after that
stored for good, with the request's receipt. A new leader resolves tentative records before its inventory, and so before any node gets the state. If the agent does not answer it,
the storage nodes tell whether the new generation has opened the volume.

**Options that were rejected.** An agent that waits for the controller leaves the database down for as long as etcd is. Storing the record after the agent's removal does the same
for a stall of that write.

**Cost.** One more call to the agent in the pause, and one more write to etcd after it; not measured. A leader that finds a tentative record and a dead agent starts up to 1 s later.
The record has one more field, which an older controller ignores. An agent of an older release commits nothing, and keeps the old window.

**Tests.** `test_a_move_that_is_stored_late_keeps_the_sessions`, and the fleet simulator's `controller_fails_during_move`, which fails with the mutation `commit_handover_without_agent`.
