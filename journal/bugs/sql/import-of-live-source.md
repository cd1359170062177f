# An import of a source that was still written reported success

**Symptom.** "Copied and verified" and status 0, with 6 of a table's 314 rows. The copy was compared only with the snapshot.

**Fix.** Before the copy gets its name, `SourceChangeDetector` compares a new snapshot with the old one: the dumped schema, revocations, defaults, sequences, and each table's set of tuple identifiers.
The old snapshot is still open, so no identifier can have been reused. An open transaction with a write lock on a table fails the import too.

| Option | Outcome |
| --- | --- |
| Compare the WAL position or the transaction ids | Other databases, temporary tables and autovacuum advance them, and `nextval` mostly does not. Kept only to skip the scans on a quiet server. |
| Compare the statistics' write counts | They lag by seconds, count rollbacks, and can be off. Kept only to choose the tables to scan again after a long scan. |
| Hold `SHARE` locks throughout | Exact, but a mistaken import then stops the application for hours. It needs write privileges, fails on a standby, and misses sequences and new tables. |
| Read all rows again | Sends the database over the network twice. |

**What remains.** No check can see a write after its own end. A write during the last scan is missed if the statistics have not counted it by then.

**Tests.** `test_a_write_after_the_snapshot_fails_the_import` and the two after it.
