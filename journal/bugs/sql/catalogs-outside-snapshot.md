# The system catalogs showed schema changes after the snapshot

Found by the review of the manual against its promises.

- **Symptom.** Two queries of `pg_class` in one `REPEATABLE READ` transaction disagreed, unless it was `READ ONLY`.
- **Cause.** Only the latest versions of the catalog are kept in memory.
- **Fix.** The catalog's tree is versioned like any other. A scan of a system table takes the latest version, and puts back the entries that have changed since the snapshot. The transaction keeps the result until its snapshot advances.
- **Rejected.** Keeping old versions in memory, which grows with all DDL beside one long transaction. Counting the listing as a read: a migration that checks the catalog, takes its lock and checks again would get 40001.
- **Cost.** After a concurrent schema change, the first such scan reads the catalog's tree. Not measured. After its own schema change, a transaction reads it again.
- **Own changes.** The first fix listed the latest schema once the transaction had changed it: its changes may refer to objects that its snapshot lacks, and the producers of rows rely on every reference.
  `catalog/listed_version.cc` now takes back every other commit, except to the objects that an own change refers to, and those whose old version refers to something that an own change has removed.
  PostgreSQL lists dangling references there instead. A generator of concurrent random DDL, which read every system table after each batch, found one crash before the fix was committed:
  `information_schema.columns` looked a dropped view up by a name that the transaction had reused.
  The independent test then found an own view listed as not updatable, because it called a newer function. The objects that own views and policies name now stay too.
- **Test.** `tests/isolation/scripts/system_catalogs.txt`, which also runs on PostgreSQL.
