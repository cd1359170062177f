# The system catalogs showed schema changes after the snapshot

Found by the review of the manual against its promises.

- **Symptom.** Two queries of `pg_class` in one `REPEATABLE READ` transaction disagreed, unless it was `READ ONLY`.
- **Cause.** Only the latest versions of the catalog are kept in memory.
- **Fix.** The catalog's tree is versioned like any other. A scan of a system table takes the latest version, and puts back the entries that have changed since the snapshot. The transaction keeps the result until its snapshot advances.
- **Rejected.** Keeping old versions in memory, which grows with all DDL beside one long transaction. Counting the listing as a read: a migration that checks the catalog, takes its lock and checks again would get 40001.
- **Cost.** After a concurrent schema change, the first such scan reads the catalog's tree. Not measured. A transaction that has changed the schema still lists the latest one: its changes may refer to objects that its snapshot lacks, and the producers of rows rely on every reference.
- **Test.** `tests/isolation/scripts/system_catalogs.txt`, which also runs on PostgreSQL.
