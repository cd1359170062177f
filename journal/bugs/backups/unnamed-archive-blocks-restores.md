# One short-lived database blocked every restore to `latest`

**Found by** the independent test of backups (1), and a failure of `test_restore_of_a_dropped_database_and_into_an_empty_cluster` (2).

**Symptoms.** (1) After a cluster's loss, `--at latest` failed for every name, because one directory had no entry. (2) In a cluster's first second, `db restore` failed with `statvfs .../databases`.

**Cause.** Both raced with the controller's loop that writes the entries and creates their directory.

**Fix.** A purged database gets its entry from its tombstone. A new one is archived only once it has an entry, or after 3 s ([later changed](slow-catalog-blocks-restores.md)). Objects that an archiver writes after its archive has expired are
removed. A restore creates the directory if the loop has not run yet.

**Cost.** A new database's archive starts up to a second later.

**Tests.** The test above, and `test_a_purge_decides_when_its_archive_expires` for the tombstones. Neither race has a deterministic test.
