# A restart undid a reset of the isolation level

**Found by** a review of the control plane, and then reproduced: after `db create --isolation`, an `ALTER DATABASE ... RESET` and a compute's restart within
about a second brought the level back.

**Cause.** A compute stores the assignment's `initial_isolation` if the database has no such setting, and the controller clears the field only in its next round.

**Fix.** After the compute has stored the level, it sets `kInitializationCounter` in the volume, and serves only once that is durable. A compute that finds
the counter ignores the field.

**Rejected.** Storing the level only in an empty volume, since a crash after the first commit would lose it. The first fix was only that the agent leaves the
field out once the compute has served, which a restarted agent does not know.

**Cost.** None.

**Test.** `test_a_restart_does_not_undo_a_reset_of_the_initial_isolation_level` and `test_reset_isolation_level_survives_a_restart_of_the_agent`.
