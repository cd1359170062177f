# A repair of damaged entries filled a nearly full disk (partly open)

**Found by** the independent test of the core. Nearly every page of a copy of 180 MiB was damaged, with its indexes intact and 60 MiB free. The disk filled, no fold succeeded, and `db verify` kept failing.

**Cause.** A repair went in the order of the pages only under a damaged index. A damaged entry is known only once it is read, and a fold stops at its first damage. So reads and failing folds reported a few pages of every partition,
and the disk was full before any was complete. This is the wrong guess of [an earlier bug](folds-fail-together.md), which is right for this damage.

**Fix.** While space is low, and once 4 MiB of a copy have been found damaged, a repair first scrubs the partition of its next damaged page, and then fetches only that partition's pages until they are done.

**Failed attempt.** The scrub alone did not help. It makes the partition's damage one range, so the other 15 concurrent fetches went to other partitions. Scrubbing from the first damaged page on
delayed the repair of a few pages, which `RunFilesTest.ARepairDoesNotWaitForACheckpointThatNeedsIt` showed.

**Still open.** The repaired pages and the fold's output each take the room of one partition, 64 MiB together at the least. With 45 MiB and the reserve, the disk still fills. A fix needs folds of a part of a partition.

**Not covered.** The independent test of this fix still filled the disk when two databases were repaired at once, or the node restarted during the repair. The order belongs to one repair, and is not stored. These cases have no test.

**Cost.** Such a repair of one page first reads its partition, at `--scrub-mib-per-second`: 0.5 to 4 s by calculation. With 60 MiB free, the reproduction passed at its first `db verify`, in one run each for two densities of damage.

**Test.** `NodeLimitsTest.ARepairWithLittleFreeSpaceCompletesOnePartitionAtATime`, which also expects the failure of the open case.
