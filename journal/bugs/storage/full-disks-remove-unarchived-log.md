# Disks that were full for seconds left a gap in the archive

**Found by** the independent test of [the fix for a neighbor's held log](held-log-blocks-neighbor.md), which caused it. While the archive was unavailable, all six disks were full for 4 s. Every node removed
the largest unarchived log, although it was within the retained log's age and size.

**Cause.** Each node decided alone. Giving up the log costs nothing on one small disk, but the same rule on all six removes the last copy.

**Fix.** A node first asks the volume's other members, and removes the log only if three of them have its unarchived part and room to keep it. `FetchLogReply` has one more optional field for that; a peer of an
earlier release sends none, and does not count. A node records its own lack of room before it asks, so two nodes cannot rely on each other, and the last three to notice a full disk keep the log.

**Rejected.** Removing the log only after the disk has been full for some time. That delays the rebuild that the earlier fix was for, and still removes the last copy.

**Changed later.** The [smallest unarchived logs](refused-checkpoint-removes-held-log.md) neither expire nor give way to a refused write.

**Still open.** The independent test of this fix found that a node asks only about its largest log. If just three nodes have that one, it keeps a smaller one that all have, and waits for the expiry, as 0.2.0 did. That has no test.

**Cost.** If fewer than three peers have room, a write that needs the space of a neighbor's unarchived log waits until that expires, as it did in 0.2.0. Meanwhile the node sends five requests every 200 ms.

**Checks.** On real processes, with writes that failed with `ENOSPC` for 4 s beside about 40 MiB of unarchived log, no node kept the log before the fix, and at least three did after it. With one full disk, only that node removed it.

**Test.** `ArchiverTest.AFullDiskRemovesHeldLogOnlyIfThreePeersKeepIt`.
