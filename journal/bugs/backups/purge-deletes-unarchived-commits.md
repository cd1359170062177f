# A purge deleted unarchived commits after 10 minutes

**Found by** the review of the purge's wait for the archive.

**Symptom.** If the archive or the storage quorum was unavailable for 10 minutes, a purge deleted the only copies of the last commits. `db restore --at latest` then
gave an earlier state without a warning.

**Cause.** The wait had a timeout, so that a purge always ended.

**Fix.** The wait has none. After 15 s `db list` shows the database again, with the reason and with the command that discards the commits, `db drop NAME.ID --purge
--accept-data-loss`. The timeout had also ended two waits that nothing else would:

- A restored etcd lists a database whose volume is gone. The purge now goes on if the archive's catalog has it as purged, or when every storage node is removed or answers that it has no copy, and the archive shows an earlier purge.
  The first version trusted empty copies alone, so a failed mount ended the wait.
- The storage nodes do not know the last commit, as after a drop by an earlier release. The controller now opens the volume again.

A restore to `latest` of a dropped or purged database warns unless the volume or a purge marker proves that it has the last commit. The absence of that marker is the
mark of a forced purge, because an archive that is down cannot take one.

**Cost.** A purge frees no disk space while the archive is down or full, unless it is forced. Not measured.

**Test.** `test_a_purge_waits_for_the_archive_unless_the_loss_is_accepted`. It does not wait for 10 minutes; it checks the state that replaces the timeout.

## A repeated purge waited if the archive had expired

**Found by** the independent test of this fix. After a restore of etcd from before a purge, the database is listed again. If its archive had expired too, the repeated purge waited for copies that no longer existed.

**Attempt that was undone.** Ending the purge whenever the archive has no object and no node has a copy passed the test. But an archive that was never reachable and six unmounted data directories look the same, and the purge
would then delete unarchived commits. A narrower form of that rule, for an archive without an entry, had the same fault.

**Fix.** Absence is no evidence any more. The expiry of an archive leaves an empty object, `databases/expired/ID`. The purge goes on if that exists and at most two nodes may have a copy.
The same holds for a purge marker, which used to require that no node has one: the repeated drop can replace the catalog's entry first, and one leftover copy then made the purge wait.

**Cost.** One empty file for each purged database, for good. An archive that an earlier release expired, or that expired on a full disk, may have none; `--accept-data-loss` then ends the wait.

**Tests.** `test_a_repeated_purge_ends_if_the_archive_has_expired` and `test_a_purge_does_not_take_an_empty_archive_for_an_expired_one`.
