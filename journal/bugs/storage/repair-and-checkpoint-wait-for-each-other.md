# A repair waited for a checkpoint that needed the repair

**Found by** the simulator at commit 5bd3b383: a page stayed damaged in seeds 8000132 and 8002584 of `random_with_read_errors`, and 8001080 of `random_with_key_rotation`.

**Cause.** A repair pauses while its pages take a quarter of the redo memory, and a checkpoint fails while a page with redo is damaged. Such a checkpoint still stores the repaired pages, but in these seeds that did not free them.
A trace of the stalled checkpoints showed two reasons, each with three pages that took 24,768 bytes against a limit of 24,576:

- Seed 8001080: the frozen redo formats the page at an earlier LSN than its replacement has. The checkpoint stores that older version, so the replacement must stay.
- Seeds 8000132 and 8002584: the page was reported as damaged again while it had a replacement, so the checkpoint skips it. Which read reported it was not traced.

**Fix.** Each checkpoint that fails for damage lets the repair do one more round. A full disk still stops it.

**Cost.** Such pages can exceed the quarter.

**Test.** `RunFilesTest.ARepairContinuesWhileReplacementsAreNewerThanTheFrozenRedo` is a directed schedule for the first reason. Without the fix, 16 of its 32 pages stay damaged. Its first version passed without the fix: it healed the network right after the last commit, probably before the peers knew that commit point.
`RunFilesTest.ARepairDoesNotWaitForACheckpointThatNeedsIt` is one for the second reason: several slow reads of each page fail, some after its repair. Without the fix, 8 of 8 seeds fail.

The fix does not merely change the schedules: the traces of 8000132 and 8001080 are the same with and without it up to a wait of the repair for a checkpoint. With it, seeds 8000000 to 8001999 of both scenarios pass.
