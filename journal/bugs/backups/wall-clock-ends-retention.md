# A step of the wall clock purged dropped databases

**Found by** the independent test of the core.

**Symptom.** With the leading controller's clock 25 hours ahead for a few seconds, or behind during `db drop`, the dropped database was purged at once. By reading, a step also
deleted the archive of a purged database, and one storage node's clock could expire all earlier restore points.

**Cause.** One reading of one wall clock authorized each deletion.

**Fix.** The grace period is measured on the monotonic clock, and saved in the record 24 times, so a new leader continues it. The first version also counted
an outage of etcd or a pause of the controller; now each interval between two rounds counts for at most 2 s. The archive of a purged database is deleted only when
the leader's wall clock, the median of the storage nodes' and a monotonic deadline, which is fixed when the leader first sees the expiry, all say so. Objects of a live database expire by the lower of the storage
node's time and the time of the writer's last commit.

**Cost.** Time without a leader does not count, and each change of leader adds up to an hour. A database that an earlier release dropped starts its day again. 24 writes for each
dropped database. Not measured.

**Test.** `test_a_step_of_the_wall_clock_ends_no_grace_period_or_retention`. `ArchiverTest.TheClockOfOneNodeExpiresNoObject` covers a live database.
