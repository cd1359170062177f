# Table locks missed earlier commits, or waited for unrelated ones

**Found by** the independent test of transactions.

**Symptoms.** `LOCK TABLE` missed the commit of the `ACCESS SHARE` holder that it had waited for, and every commit if `ALTER TABLE` had
taken the same mode before. `TRUNCATE` and `DROP TABLE` removed a commit that their snapshot had not seen. During a quorum loss, a
refused schema change stopped all reads of its table. A rewrite failed with 40001 under a cursor or inside a scan, with no other session.

**Causes.** `ACCESS SHARE` left no stamp, and weak modes did not record `LOCK TABLE`. A lock that was already held skipped the stamps.
Dropping trees did not look at the table's writers. Every release, even by an abort, stamped with the newest commit of any table. A
rewrite demanded an advance whether or not the table had changed.

**Fix.** Every mode is stamped with its holder's own commit. A holder that has written nothing stamps only `LOCK TABLE`, with the commit
point. `LOCK TABLE` on a held lock checks the stamps. Everything that drops a table's trees needs its writers to be visible. Stamps of
weak modes are hashed, so that alone would have given needless 40001 errors: if the advance is refused, a scan of the tree decides.

**Cost.** A second array of 61 stamps in each shard. That scan, only where the statement would otherwise fail. Not measured.

**Tests.** `tests/isolation/scripts/unseen_commits.txt`, `test_failed_exclusive_lock_leaves_its_table_readable`.
