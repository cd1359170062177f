# The conversion of page files paused after a repair

**Found by** the independent test of storage, as pauses of 60 to 80 s after the last damaged page had been repaired.

**Cause.** A repaired page stays in memory until a checkpoint stores it, and the conversion reads only the store. A repair starts a checkpoint at its end, but not while one is running, which is usual after a large repair.
A volume that is in use but has little redo then checkpoints only by age: after 34 to 56 s, plus up to two checks that are 15 s apart. The cause was found by reading, and confirmed in the simulator.

**Fix.** Before each attempt, the migrator starts checkpoints until the repaired pages are stored. It waits at most 2 s for them, because on a full disk only the conversion may make room.

**Rejected.** Letting the repair wait for the running checkpoint. That checkpoint can fail for further damage, which only the waiting task would repair.

**Cost.** One more checkpoint. After a long repair, the next attempt can still be up to 15 s away.

**Test.** `StoredStateTest.TheConversionResumesAfterARepairThatEndsDuringACheckpoint`. Its first version passed without the fix: it damaged exactly as many pages as one checkpoint of a repair stores.
