# A storage node's slow clock put later commits into a restore

**Found by** a review of the restore's choice of an image.

**Cause.** An image has the time of the node that wrote it. If that clock was behind the compute's, a restore could start from an image that already held later commits.

**Fix.** An image is skipped if the last archived commit before it is later than the requested time.

A compute's clock that is ahead is [another bug](restore-trusts-compute-clock.md).

**Cost.** None.

**Test.** `RestorePointTest.SkipsAnImageThatFollowsALaterCommit`.
