# A restart undid a reset of the isolation level

**Found by** a review of the control plane, and then reproduced: after `db create --isolation`, an `ALTER DATABASE ... RESET` and a compute's restart within
about a second brought the level back.

**Cause.** A compute stores the assignment's `initial_isolation` if the database has no such setting, and the controller clears the field only in its next round.

**Fix.** The agent leaves the field out once the compute has served. Storing it only in an empty volume was rejected, since a crash after the first commit
would lose it. If the agent restarts too before the controller has cleared the field, the level can still return.

**Cost.** None.

**Test.** `test_a_restart_does_not_undo_a_reset_of_the_initial_isolation_level`.
