# `db verify` excused a copy that was being rebuilt, and trusted the cached map

**Found by** a review of the code.

**Cause.** A copy may lack pages that are newer than its LSN, and an empty one has a low LSN. The map's leaves came from the cache, so damage to them on the disk stayed hidden.

**Fix.** An empty copy refuses the comparison, which waits 10 s for it and then fails. Each copy first reads its whole map from the disk, and repairs it.

**Cost.** That read is 0.2 to 0.4% of the data.

**Test.** `CopyIntegrityTest.AComparisonDoesNotExcuseACopyThatIsBeingRebuilt`.
