# The merge of a run with a damaged index read other indexes for each page id

**Found by** the simulator: in seed 2001035 of `random_with_key_rotation` a comparison of the copies timed out after 30 s. Seed 1011203 of `random_on_slices` looked the same.

**Cause.** A merge drops an unreadable entry only if a newer run has an image. A damaged index block stands for every page id in its range, and each was looked up in every newer run anew.
With more such runs than cached blocks, the merge did 600 ids a second. The checkpoint waited for it, and held the store's mutex.

**Fix.** The merge keeps a cursor in each newer run.

**Wrong guess.** That the repair's batches of 4,096 pages, with a checkpoint each, were too small. Larger ones saved a few milliseconds of 300, and were dropped.

**Cost.** One index block of memory for each newer run, during such a merge.

**Test.** `RunFilesTest.ARunWithADamagedIndexOfSparsePagesIsReplacedInTime`.
