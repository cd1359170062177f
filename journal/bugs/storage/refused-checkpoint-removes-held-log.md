# A checkpoint on a full disk removes its volume's unarchived log (open)

**Found by** the independent test of the core. While the archive was full, all six storage disks were full for 30 s. A database with 4 MiB of unarchived log and recent commits then had a gap, and no node had logged a warning.

**Cause.** When the disk refuses an append to the retained log, the volume removes all of that log, archived or not. An idle volume checkpoints 15 to 30 s after its last commit, on all six nodes. 0.2.0 has the same rule.

**Not attempted.** Leaving unarchived files to [the node's rule](full-disks-remove-unarchived-log.md) is one condition. But this removal is also what lets a bulk load go on when its own unarchived log has filled every disk,
so its commits would wait up to 150 s for that log to expire. The gain would be limited to log younger than that, since a node without room removes older log anyway. A fix must tell a disk that the log has filled
from one that something else has, or keep space for the held log.

**Test.** `ArchiverTest.FullDisksKeepHeldLogOnlyIfTheyRefuseNoCheckpointOfItsVolume` expects the failure.
