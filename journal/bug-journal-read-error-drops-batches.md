# A read error at the journal's end dropped acknowledged batches

**Found by** a review of the code. The simulated disk never failed a read.

**Cause.** Recovery turned a failed read into 1 MiB of zeros. No later batch exposes a loss at the end, so the copies came back as intact.

**Fix.** A failed read is repeated for each block. An unreadable block where the next batch would be, after the last one or at the start of another segment, is damage.
The journal then skips the numbers that may be hidden and starts a new segment. So a second crash still finds the damage, and a block that becomes readable again cannot
pass for a new batch.

**Cost.** A bad first block of a spare segment makes the node's copies empty, although it may hide nothing.

**Tests.** `CopyIntegrityTest.AnUnreadableJournalBatchIsDamage`, and `SimulationTest.ReadErrorsBreakNoPromise`, which runs random faults on disks that fail the reads of damaged blocks.
