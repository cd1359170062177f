# A late PUT erased earlier names, a failed DELETE revived a purged database, and a full archive could not be freed

**Found by** the independent tests of the external interfaces and of backups.

**Causes.** The name history was overwritten in place, and S3 keeps the write that arrives last. A superseded entry was forgotten before its deletion had succeeded. The deletion of an archive needed the write of an entry first.

**Fix.** Each version of a history also has an object of its own. `If-Match` was rejected, because not every store has it, and a directory has none. Superseded entries are deleted until that succeeds, are found again by each listing,
and go before the entry with the expiry. A leftover of an expired database is no candidate for `latest`. The catalog may use the directory's reserve, and an expired archive is deleted even if its entry cannot be written.

**Cost.** One more PUT and DELETE for each change of a database.

**Tests.** `test_delayed_writes_and_failed_deletions_leave_the_catalog_correct`, `test_a_purge_frees_a_full_archive`.
