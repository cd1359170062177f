# A repair on a nearly full disk filled it, because its folds failed together

**Found by** a rerun of the independent test of a repair's memory, whose `db verify` failed. A copy of 300 MiB repaired every page with 60 MiB free, and stayed full and damaged:
in 1 of 12 runs before [the changes to the disk reserve](restart-in-loan-keeps-node-full.md), and in 5 of 12 after them. Why it became more frequent is not known.

**Cause.** A checkpoint starts merges before the repair tells the store that space is low. Two folds and a merge of runs then ran at once, and took each other's space. The compactor leaves out a merge that has failed,
so the fold that would have fit alone was not repeated. The repair stored the next 9 MiB, and after two such rounds no fold of 30 MiB fit any more.

**Fix.** While space is low, only a merge that has failed alone is left out.

**Wrong guess.** Failing folds report damaged pages all over the volume, which seemed to scatter the repair. A log of each merge, with the free space, showed that the repair was in order.

**Cost.** A merge that fails for damage may be tried once more. With the fix, 8 of 8 runs passed.

**Test.** `NodeLimitsTest.FoldsThatHaveFailedTogetherAreRepeatedInTurn`. Two of its eight seeds fail without the fix.
