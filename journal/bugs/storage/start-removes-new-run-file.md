# A starting node removed the run file of its own checkpoint

**Found by** the simulator (`random`, seed 512912 of 0.2.0), and then on the real programs: with a slow listing of `pages/`, an upgrade from c96bea4 left a database that did not open.

**Cause.** The recovery journaled the volumes' records before it removed orphaned files. A durable record lets its copy start a checkpoint. The set of used names was computed before the listing
parked, so the checkpoint's new file counted as an orphan, and the next root listed a file that was gone. The retained log was adopted even later, so the same checkpoint could also write beside files that it did not know.

**Fix.** All work on files now uses the replayed records, and ends before the journal and the copies exist. `VolumeTable::StartVolumes` creates them without parking.

**Rejected.** Computing the used names after the listing. A file that is being written is in no root.

**Cost.** None.

**Test.** `FileLifetimeTest.AStartWithASlowListingKeepsTheFilesOfItsFirstCheckpoint`.
