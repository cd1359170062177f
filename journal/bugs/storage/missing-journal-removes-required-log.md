# A start without a journal removed the log that slices needed

**Found by** reading the start's code, after seed 621615 of `random_with_key_rotation`. There a node with only slices had both of its journal batches damaged, and refused to start.

**Cause.** The refusal tested for any run file. Slices have their own records and do not need the journal, whereas a log member of a sliced volume has no run file. With its journal directory missing,
it started as an empty node, and removed its retained log as orphaned.

**Fix.** A start without a journal is refused for retained log, and for run files that belong to no slice.

**Cost.** None.

**Test.** `SlicesTest.WithoutAJournalOnlyANodeThatHasJustSlicesStarts`.
