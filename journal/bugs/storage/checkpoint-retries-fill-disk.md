# Each retry of a failed checkpoint took more disk space

**Found by** the independent test of storage and by a review. One damaged page that no peer could supply made a page file of 9 MiB grow to 128 MiB in a minute.

**Cause.** A page whose redo starts with a format, or that came from a peer, was written without comparing LSNs. Its previous slot stays reserved until a checkpoint succeeds.

**Fix.** Such a page is skipped if the stored one is as new and is not damaged. It costs nothing.

**Test.** `NodeLimitsTest.RetriesOfACheckpointTakeNoFurtherSpace`.
