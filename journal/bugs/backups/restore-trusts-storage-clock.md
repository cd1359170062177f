# A storage node's slow clock put later commits into a restore

**Found by** a review of the restore's choice of an image.

**Cause.** An image has the time of the node that wrote it. If that clock was behind the compute's, a restore could start from an image that already held later commits.

**Fix.** An image is skipped if the last archived commit before it is later than the requested time.

**Open.** If the compute's own clock was ahead and was set back, a time between the two readings is refused. The archive cannot tell a step forward from an idle period that a wrong step
back follows, so either choice could restore another moment. Telling them apart needs the archiver's time in each log object. `tests/known_issues/test_restore_after_clock_step.py` shows it.

**Cost.** None.

**Test.** `RestorePointTest.SkipsAnImageThatFollowsALaterCommit`.
