# A restart made slices forget a recovery, and damaged unreleased log was never repaired

**Found by** a review of the manual, which listed both as limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `db recover`, a slice was unreadable. | A copy's promise not to checkpoint abandoned commits was in memory. After a restart it could take them from a log member that the recovery had not reached. | The node stores the recovery's history before it answers. |
| Damage to the log that slices still need accumulated over the log members. | Nothing read that log except its users, and they only turned to another member. | A scrub reads it, and a failed read starts the same repair. Each fetched chunk becomes a file of its own, which hides the damaged one from its LSN on. |

**Rejected.** Refusing the promise on a full disk, which would prevent the recovery. The node answers, and stores it once there is room. Putting it in each slice's record would wait for a fetch of pages.

**Cost.** One small file for each node of a recovery. A scrub also reads the unreleased log.

**Tests.** The scenarios `restart_slices_during_recovery`, with its mutation, and `damage_required_log_in_turn`.
