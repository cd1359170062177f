# Expiring log stalled commits

**Found by** a whole on-sale cycle on 4 GB, which had two seconds with a p99 above 20 ms ([release-measurements.md](../../release-measurements.md)).

**Cause.** The data load's retained log expired 135 s after it was written, and all six nodes unlinked it in one loop. With the mount option `discard`, freeing blocks
occupies the disk for about 0.3 ms for each MiB, and the journal's writes wait.

**Fix.** `SpaceReclaimer` unlinks a file of retained log or of the journal, and truncates it through its descriptor, 512 KiB at a time and at 32 MiB/s. It does not pause while
the disk has less than 5% free, or 128 files wait. A rename into a trash directory was rejected: after a power loss both names can exist.

**Cost.** Up to 128 removed files keep their space for a minute. The cycle was not measured again.

**Test.** `NodeLimitsTest.ExpiredLogIsFreedInSmallSteps`.
