# Concurrent loads got 08007, and uncommitted log exceeded the redo memory

**Found by** the independent test of storage. Of 72 loads at once, up to 40 failed on healthy nodes. Without a quorum, 48 databases put 76 MiB into a redo memory of 16.

**Cause.** A node that was short of memory dropped a volume's first waiting frame, which made the others useless. The writer resent its whole window after 1, 2 and 4 s,
whether or not there was room. And a volume with nothing to checkpoint took any frame, because its tail might need a marker before it could commit.

**Fix.** A node drops the last uncommitted frames, and asks for them when it has room. The writer resends four chunks for each such acknowledgement. Beyond its limits, a
volume takes only what a commit needs: one frame past the commit point, or the log through a marker or an admission. A node in that state asks for the commit point.

That alone left 44 of the 72 loads failing: they took 19 s together, and a commit's timeout ran while its log was advancing. The timeout now starts again whenever the commit point comes closer.

**Cost.** Three flags at the end of an acknowledgement. An older writer ignores them, and resends on its timer.

**Tests.** `NodeLimitsTest.ACommitWaitsBeyondItsTimeoutWhileTheLogAdvances` and `UncommittedLogOfManyVolumesStaysWithinTheRedoMemory`.
`ConcurrentLoadsWaitForMemoryWithoutLosingTheirQuorum` runs the resending, but passed before the fix too.
