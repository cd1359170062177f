# A read error of half a second lost pages on all six copies

**Found by** the independent test of the core, with a shared device that failed for 0.5 s. 1,024 pages were unreadable for good.

**Cause.** A failed read of a block of the page map counted as a failed checksum. The node replaced its only pointer to the block with "lost", and the next checkpoint
stored that. The compute's retries took the same read to every node.

**Fix.** After a read error, the block's pages look lost to that caller only. They are fetched from a peer, and the pointer is given up only when a checkpoint has such a
page to store, which shows that a peer could read its own block. While part of the map is unreadable, a scrub rewrites none of it and frees no slot.

**Rejected.** Stopping the node, as after a failed write, would turn one bad sector into a loop of crashes. Retrying for a fixed time only moves the limit.

**Cost.** After a bad sector under the map, one more checkpoint precedes the repair.

**Tests.** `DiskOutageTest.FailedReadsOfThePageMapLoseNoPage`. `SimulationTest.ReadErrorsBreakNoPromise` covers the bad sectors.

## With writes during the fault, the blocks were still lost

**Found by** the independent test of the storage fixes: reads failed on all six nodes for 15 s while a client inserted rows, and an untouched table became unreadable.

**Cause.** A supplied page did not show that the peer could read its block: a newly formatted page is built from redo in memory. The nodes supplied such pages to each other, and each discarded its leaf.

**Fix.** A node supplies pages only from a leaf that has no lost entry, and only after it has read that leaf and its directories from the disk, past the cache.

**Rejected.** Keeping a block until peers have supplied all its pages would hold up to 2 GiB in memory for a directory.

**Cost.** Up to four more block reads for each leaf in a reply; not measured. A leaf with a lost entry on all peers supplies none of its pages. A node of the previous release does not make the check.

**Test.** `DiskOutageTest.PagesFormattedDuringFailedReadsDiscardNoMapBlock`.

## With errors that come and go, all six still discarded the same block

**Found by** the independent test of that second fix, as a lead from the code. On real processes it saw discards on two nodes at most. The simulator then lost a leaf on all six, at the 406th seed of a new
scenario.

**Cause.** A peer's page showed only that the peer could read its block a moment ago. The nodes supplied each other while some reads succeeded, and each discarded its own when none did.

**Fix.** A node also discards a block only after twelve rounds in which the block fails and the file's header, written just before, is read. That separates a bad sector from a failing device.

**Rejected.** Refusing to supply pages while a discard may be pending would be exact, but six nodes that all need pages would refuse each other.

**Cost.** 24 more reads and one write before the repair of a bad sector under the map.

**Test.** `DiskOutageTest.IntermittentReadErrorsLoseNoPage`, which also fails on any discard. It passed 1,500 seeds.
