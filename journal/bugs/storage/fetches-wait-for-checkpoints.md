# A copy's fetches waited for each write and removal of its peer's retained log

**Found by** the simulator: 2 of 12,000 seeds of `random_on_slices` (1002028 and 1008918) did not catch up in time, both with slow disks and small fetches. [An earlier seed](../../encryption.md) had shown it too.

**Cause.** One mutex covered a volume's retained log, and was held during I/O. A fetch took it twice, each time behind the checkpoint, the trimming and the other readers. In a traced seed, a fetch of 8 KiB took 25 ms on a disk of 1 ms.

**Fix.** The range and an indexed chunk are read without the mutex. The chunk's checksums include its LSN, so a file that was removed or recycled meanwhile only fails the read, which is then repeated under the mutex.

**Result.** In 900 seeds with those options forced, recovery took over 1.5 s in 9 instead of 16, and over 3 s in none instead of 3.

**Cost.** A read of a damaged chunk is tried once more.

**Test.** `CatchUpTest.AFetchDoesNotWaitForChangesOfTheRetainedLog`. `ACopyGainsOnTheLimitWithSmallFilesOfRetainedLog` runs a load with files of 8 KiB.
