# The journal outgrew its size while a checkpoint was slow

**Found by** `QuorumVolumeTest.AnIdleVolumeDoesNotPinTheJournal`, which failed about 1 run in 15 with a journal of 5 MiB, against a target size of 2 MiB.

**Cause.** The first guess was the idle volume that the test is named for. A trace of each review cleared it: it was copied forward on time. The busy volume
held the oldest batch, because its checkpoint took 100 ms or more. Nothing but the redo memory stopped its appends, so the journal grew to that
memory's size, plus padding, plus three spare segments. With small commits the padding dominates, so `--journal-mib` bounded neither the space nor the replay.

**Fix.** A volume that needs a batch more than 1.5 times the target size old takes no frames until a checkpoint has released it. Other volumes go on. The
uncommitted tail of a volume that is checkpointing no longer raises the size at which idle volumes are copied forward.

**Failed attempt.** Appends first resumed when the checkpoint ended. The segments are released by the next review, and three more were filled in between.

**Cost.** Such a volume's commits wait for its checkpoint. Not measured.

**Tests.** That one, unchanged, and `NodeLimitsTest.TheJournalStaysBoundedWhileACheckpointIsSlow`.
