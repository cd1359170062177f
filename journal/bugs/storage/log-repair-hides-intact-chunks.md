# A repair of unreleased log hid the intact rest of its file

**Found by** a review of [that repair](slices-forget-promise-and-damage.md), and confirmed in the simulator.

**Cause.** A fetched chunk becomes a file that hides the damaged one from its LSN on, or replaces it. The later chunks of that file were then fetched too. If this member had the only intact copy of one, the slices could never get it.

**Fix.** The later intact chunks first get files of their own, from the last one on. A file whose write fails is removed, since it would hide chunks too.

**Cost.** None: those files were written before too, from a peer's data.

**Test.** `SlicesTest.ARepairOfRequiredLogKeepsTheRestOfItsFile`.
