# A drop does not free a full node if the table shares its partitions with a larger one (open)

**Found by** the independent test of [the fix for a full node](restart-in-loan-keeps-node-full.md). Two tables grew together to 100 and 150 MB. After the disk filled and the smaller one was dropped, the copy stayed `lagging` for the 100 s of the run.
The code before that fix behaves alike. With the tables loaded one after the other, or a dropped share of 52%, the node recovers.

**Cause**, by reading. Freed pages make a fold due only once they are half of a partition. A fold also writes the partition's live pages before it frees anything, which here takes about 19 MiB, and a loan of the reserve gives 14 MiB.

**Not attempted.** A lower threshold while space is low would help only where the live pages fit the reserve, and partitions grow to 256 MiB. A fix needs a reserve that follows the largest partition, or folds of a part of one,
which changes what a root records.

**Test.** `NodeLimitsTest.ADropFreesAFullNodeOnlyIfItEmptiesHalfOfAPartition` expects the failure.
