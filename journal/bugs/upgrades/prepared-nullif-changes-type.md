# A prepared NULLIF failed after an upgrade from 0.1.0

Found by the independent test of backups and upgrades.

- **Symptom.** A statement with `nullif(timestamp, timestamptz)` got 0A000 at each execution after its session had moved to the new release.
- **Cause.** 0.1.0 widened the first argument. The next compute prepared the text under the current rule, and its result type differed from the one that the client knew.
- **Fix.** If a restored statement has another description than its image, it is prepared again with the marker that stored definitions use, and that is kept if it matches.
  The independent test of this fix found that an ordinary move did so too, after a migration. Images now have their version, so only those of 0.1.0 and 0.2.0, which look alike, are tried.
- **Cost.** `pg_prepared_statements` shows the marker in that statement's text.
- **Tests.** `test_prepared_nullif_keeps_its_type_through_an_upgrade`, `test_outdated_nullif_stays_outdated_in_a_move`.
