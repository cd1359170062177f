# A read error of half a second lost pages on all six copies

**Found by** the independent test of the core, with a shared device that failed for 0.5 s. 1,024 pages were unreadable for good.

**Cause.** A failed read of a block of the page map counted as a failed checksum. The node replaced its only pointer to the block with "lost", and the next checkpoint
stored that. The compute's retries took the same read to every node.

**Fix.** After a read error, the block's pages look lost to that caller only. They are fetched from a peer, and the pointer is given up only when a checkpoint has such a
page to store, which shows that a peer could read its own block. While part of the map is unreadable, a scrub rewrites none of it and frees no slot.

**Rejected.** Stopping the node, as after a failed write, would turn one bad sector into a loop of crashes. Retrying for a fixed time only moves the limit.

**Cost.** After a bad sector under the map, one more checkpoint precedes the repair.

**Tests.** `DiskOutageTest.FailedReadsOfThePageMapLoseNoPage`. `SimulationTest.ReadErrorsBreakNoPromise` covers the bad sectors.
