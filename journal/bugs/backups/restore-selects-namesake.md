# A restore selected another database of the name

**Found by** the independent test of backups.

**Symptoms.** `db restore` exited with 0 and the rows of a purged copy, of a rehearsal's copy, or of a clone that took the name later. Nothing could
reach the real database.

**Cause.** The archive knew only each database's last name, and the newest creation won.

**Fix.** A record has the intervals of its names, and the archive has them in `databases/names/ID`. The source is the database that had the name at the
time. Overlapping intervals mean that clusters share the archive: a cluster's own holder wins, and otherwise the restore fails and lists `NAME.ID`
for each. An old record or entry is certain of its name only since its last change, whose time is its version. Preferring a sole holder was wrong in a first
draft: once production's database was dropped, the rehearsal's was the only one.

The intervals are a separate object because an older controller rejects an entry with another name or content.

**Two defects of that fix,** found by the independent test of the controller's fixes. Both restored wrong rows with exit status 0.

- An etcd snapshot from before a purge brings back a record whose interval is still open. It overrode the archive's history, and the first holder with a
  record won, so the purged database hid its successor. This was a regression. Now a closed interval that only the archive has corrects the record's
  history, also when the history is rewritten, and two holders with records are ambiguous. Making a purged entry immutable was rejected: the archive of
  a database that survived its purge would expire.
- A history that starts after the time made a database a candidate only under its last name. So one that an older release had last changed, and that was
  then renamed, lost to the clone that took its name. Now its first name counts too. And if the only candidate is known to have taken the name later, every
  database whose name at the time is unknown is listed with it. If an older release made both renames, nothing records them, and the last name decides.

**Cost.** One more object read and write for each change of a record. A restore to a time lists the catalog, and reads the history of each database that
changed since (not measured). A recovery after a rehearsal under the same name needs `NAME.ID`.

**Test.** `test_restore_follows_the_name_through_time`, `test_a_rehearsal_does_not_hide_the_real_database`,
`test_restore_ignores_a_purged_database_that_an_etcd_snapshot_lists` and `tests/upgrade/test_restore_upgrade.py`.
