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

**Cost.** One more object write for each change of a record. A recovery after a rehearsal under the same name needs `NAME.ID`.

**Test.** `test_restore_follows_the_name_through_time` and `test_a_rehearsal_does_not_hide_the_real_database`.
