# A read error at the journal's end dropped acknowledged batches

**Found by** a review of the code. The simulated disk never failed a read.

**Cause.** Recovery turned a failed read into 1 MiB of zeros. No later batch exposes a loss at the end, so the copies came back as intact.

**Fix.** A failed read is repeated for each block. An unreadable block where the next batch would be, after the last one or at the start of another segment, is damage.
The journal then skips the numbers that may be hidden and starts a new segment. So a second crash still finds the damage, and a block that becomes readable again cannot
pass for a new batch.

**Cost.** A bad first block of a spare segment made the node's copies empty, [until batches announced the end of a segment](spare-segment-empties-node.md).

**Tests.** `CopyIntegrityTest.AnUnreadableJournalBatchIsDamage`, and `SimulationTest.ReadErrorsBreakNoPromise`, which runs random faults on disks that fail the reads of damaged blocks.

## Two faults of that fix

**Found by** a campaign of `random_with_read_errors`: 4 of 3,000 seeds, beyond the 150 that CI runs.

**Causes.** With no readable batch at all, the first write looked at the last live segment, of which there was none, and the node crashed at every start. And a node exited if a further
block became unreadable before its third replay, although the blocks then stayed the same.

**Fix.** The write checks for that case. The replay repeats until three attempts in a row agree, at most twelve times. 12,000 of 12,000 seeds then passed.

**Cost.** A start on a disk whose errors keep moving takes four times as long to give up.

**Tests.** `CopyIntegrityTest.ANodeWithoutAReadableBatchIsRebuilt`. The second showed only in seed 51 of that commit.
