# A migration committed between a transaction's Parse and its Execute

Left open by [an earlier fix](prepare-does-not-wait-for-migration.md), and found again by the review of the manual.

- **Symptom.** A statement that a transaction had prepared for an `int` column stored `00123` as `123` in what had become `text`. Describe gave the OID of a table that had been dropped.
- **Cause.** Parse took its table locks only if a migration was already running. Describe used the columns of the preparation.
- **Fix.** Parse always takes the locks. If the catalog or the search path has changed, Describe takes the columns' origins from a current plan, or describes the text again.
- **Cost.** One more engine statement for each Parse that names a table. Its locks are those that the execution would take anyway.
- **Tests.** `test_migration_waits_for_a_transaction_that_has_prepared_a_statement`, `test_describe_reports_the_current_table`.
