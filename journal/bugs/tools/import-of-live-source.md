# An import of a source that was still written reported success

**Symptom.** "Copied and verified" and status 0, with 6 of a table's 314 rows. The copy was compared only with the snapshot.

**Fix.** Before the copy gets its name, `SourceChangeDetector` compares a new snapshot with the old one: the dumped schema, revocations, defaults, sequences, and each table's set of tuple identifiers.
The old snapshot is still open, so no identifier can have been reused. An open transaction with a write lock on a table fails the import too.

| Option | Outcome |
| --- | --- |
| Compare the WAL position or the transaction ids | Other databases, temporary tables and autovacuum advance them, and `nextval` mostly does not. Kept as a proof that nothing has committed since a snapshot. On a standby that holds only if xmin equals xmax. |
| Compare the statistics' write counts | They lag by seconds, count rollbacks, and can be off. A standby has none. The first fix chose the tables to scan again by them, and missed writes during its last scan. |
| Hold `SHARE` locks throughout | Exact, but a mistaken import then stops the application for hours. It needs write privileges, fails on a standby, and misses sequences and new tables. |
| Read all rows again | Sends the database over the network twice. |

**Writes during the comparison.** Success needs one of two proofs, taken after the scans: no transaction has ended since the compared snapshot, or `SHARE` locks have been held since before it and the
catalog's tuple identifiers are unchanged. The locks come only after a comparison without them has found nothing, so a running application is not blocked. With neither proof, the import fails.
Demanding the first proof alone would have refused every server with another busy database.

**What remains.** No check can see a write after its own end, or one that a standby has not replayed.

**Tests.** `test_a_write_after_the_snapshot_fails_the_import` and those after it.
