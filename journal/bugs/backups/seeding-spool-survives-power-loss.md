# A power loss brought the source's later log into a clone

**Found by** a review of the code, and reproduced with a library that undid unsynced removals. Two copies of a restored database differed from the others.

**Cause.** A seeding spools the source's log under the names of the new volume's retained log, and past the end LSN. It removed those files without syncing the
directory. After a power loss the node adopted them, and replayed or served them. No simulated schedule had a seeding.

**Fix.** Deleting a retained log syncs its directory before the volume is journaled or created again, and a failed removal stops the node. The same holds for a
deleted copy and for the orphans that a start removes.

**Cost.** One directory sync for each seeding, deletion and start.

**Test.** `CopyIntegrityTest.PowerLossAtEveryStepOfASeedingLeavesNoLogOfTheSource`.
