# An archiver that was cut off from the controllers deleted history within the retention

**Found by** the independent test of the operator's tools.

**Cause.** A task ends only with the next one, so the node went on writing images, and expiring objects with a retention that had since been raised. Its ranges also overlapped its successor's, which looked like a gap.

**Fix.** Objects expire when the first task after an image arrives, with the retention of that task. A lease would need a timeout, and still use a retention of that age. Overlapping ranges are merged.

**Test.** `ArchiverTest.TheClockOfOneNodeExpiresNoObject`.
