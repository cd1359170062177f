# A change of the data key unlinked the live journal segment

**Found by** the independent test of storage, with the manual's procedure and no fault. All six nodes acknowledged commits from an unlinked file. After a restart the cluster did not start, or
served without 219 to 270 of about 2,350 commits. The simulator had shown it as "damage without a disk fault" and as nodes that stayed down, in 10 of 4,000 seeds that CI does not run.

**Cause.** The journal took its next file number from its live and free segments, after it had left out the free ones with an old key and queued their removal. The first batch needs a new segment,
which got such a number, and was opened without `O_EXCL`. The removal then unlinked it, and the space reclaimer truncated it. If the removal came first, the new file kept the path that
`tusker_storage_files_with_old_key` watches, which was the rotation that did not finish.

**Fix.**

- The next number is above that of every file that the start has found. Segments, run files and retained log are created with `O_EXCL`.
- After each batch the journal checks the link count of its segment, and of all live ones every 10 ms of writing and at each poll of the controller. It copies an unlinked segment back before it acknowledges.
  Run files and retained log are checked after their sync, and written again or copied back.
- The reclaimer truncates only a file that has no name left.
- The simulated disk fails a run that removes a file that is open for writing, or writes to a removed one. `RemovalChecker` replays the durable journal and slice records, and fails a run that
  removes a listed run file or a live segment. On the old code, all ten seeds then failed at the removal itself.

The audit of the other creations and removals found two more. The reserve file could be removed during its allocation, and then counted as present. A slice copy removed run files
without syncing the directory of a record whose rename or removal had failed halfway.

A running node of 0.2.0 still has the only copy of such commits. The new `tusker down` and `tusker node stop` pause it and copy the file back from `/proc`, and the manual has the procedure for other clusters.
That procedure was tested on 0.2.0 with all six nodes affected, and a database that existed only in the unlinked files.

**Rejected.** Exiting when the segment is unlinked. The open descriptor is then the only copy of the earlier batches, and the exit destroys it.

**What the first fix lacked,** by the independent test of it: an idle node noticed nothing, a copy that a crash cut short passed for a shorter journal, and the checkpoint ignored the loss of retained log.
A marker file now makes a start fail until the copy is durable. Renaming a finished copy instead lost both names in the simulator, whose renames are not atomic in a power loss.

**Cost.** One `statx` for each batch, and one for each live segment every 10 ms. It asks only for the link count. The first version used `fstat`, whose query of the file's times makes the next write update the inode.
On Linux 7.3 and ext4, on a loaded machine, the median synchronous direct write of 4 KiB took 116, 141 and 202 µs without a check, 194, 173 and 238 µs with `fstat`, and 114, 126 and 158 µs with `statx`, in alternating runs of 2,000 writes.

**Tests.** `FileLifetimeTest.AKeyChangeGivesNoSegmentTheNameOfOneThatIsBeingRemoved` and `AJournalThatAnotherProgramHasRemovedIsRestoredBeforeTheNextAcknowledgement`, and
`test_commits_survive_the_removal_of_every_journal_segment`, `test_down_keeps_the_commits_in_unlinked_segments`.
