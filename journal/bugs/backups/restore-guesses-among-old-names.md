# `db restore NAME` guessed among databases that an earlier release had renamed or purged

**Found by** the review of the name histories.

**Symptoms.** After ce991b7 had swapped two names, a restore to an earlier time took the database that has the name now. After ce991b7 had purged a database and etcd was
restored from before that, the stale record won over the database that had taken its name.

**Cause.** ce991b7 stored only the last name. A single namesake was accepted although another database's name at that time was unknown too, and a record in etcd always
replaced the archive's entry.

**Fix.** Unless one database certainly had the name, each one whose name at that time is unknown is a candidate, and several candidates are an error that lists their ids.
An entry that says "purged" is final. To keep such errors rare, a name counts as certain since the last change of the generation, which every rename and undrop raises to
the wall-clock time, and not only since the last change of the record. A database without an archive counts as the holder of its name too.

**Cost.** A restore to a time before the upgrade needs `NAME.ID` if the earlier release later moved or renamed both that database and another. `--at latest` lists the
archive's catalog. Not measured.

**Test.** The last two tests of `tests/upgrade/test_restore_upgrade.py`.
