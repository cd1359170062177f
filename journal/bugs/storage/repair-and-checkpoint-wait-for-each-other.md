# A repair waited for a checkpoint that needed the repair

**Found by** the simulator: a page stayed damaged in seeds 8000132 and 8002584 of `random_with_read_errors`, and 8001080 of `random_with_key_rotation`.

**Cause.** A repair pauses while its pages take a quarter of the redo memory, and a checkpoint fails while a page with redo is damaged. Such a checkpoint still stores the repaired pages, but in these seeds that did not free them.
By the code, a repaired page stays in memory if the frozen redo formats it at an earlier LSN, or if it has been reported as damaged again. Which of the two it was is not known.

**Fix.** Each checkpoint that fails for damage lets the repair do one more round. A full disk still stops it.

**Cost.** Such pages can exceed the quarter.

**Test.** `RunFilesTest.ARepairDoesNotWaitForACheckpointThatNeedsIt` replays the first two seeds. It has no directed schedule yet, so a change of the random one can make it miss the bug.
