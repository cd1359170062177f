# A drop did not free a full node that had no reserve (partly open)

**Found by** the independent tests of storage and of the core. Six databases of 24 MiB stayed `lagging` on a full node after all their tables were dropped. So did one of 130 MiB, if `reserve` had been removed while the node was down.

**Cause.** Freeing pages first writes their blank entries, a fold and a root, and only the reserve pays for those. A node allocated it only after a publication of a volume that alone exceeded 32 MiB.

**Fix.** The volumes count together, and a start allocates the reserve too.

**Still open.**

- The reserve needs 32 MiB of free space, and a repair, a conversion or a start on a full disk gives it up. A disk that fills before it has that much room again has none. Taking a released reserve back piece by piece, like a loan,
  would count the disk as full meanwhile, and compete with the work that needed the space. A node without a free byte would have to remove files before the root that drops them is durable, which [was rejected](full-node-ignores-drop.md).
- A copy borrows the reserve only if that frees more than 16 MiB, so drops of less in each database free nothing. A lower limit was not attempted: each loan pays for the journal's queue, and
  [loans that free too little use the reserve up](restart-in-loan-keeps-node-full.md).

**Cost.** 16 MiB on a node with many small volumes.

**Tests.** `NodeLimitsTest.ADropFreesAFullNodeOnlyIfItCouldReplaceItsMissingReserve` and `DropsFreeAFullNodeWithSmallVolumesOnlyIfEachExceedsTheReserve`. Each also expects the failure of one open case.
