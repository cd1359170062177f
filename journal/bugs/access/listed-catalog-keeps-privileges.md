# A block that had listed the catalogs ignored a later `REVOKE`

Found by the independent test of clients and connectors.

- **Symptom.** In a `READ ONLY` block, `has_table_privilege` and `pg_has_role` kept their answers, so a policy that calls them did too.
- **Cause.** They, and the checks of sequences and of monitoring, used the version that the catalogs show. [Listing the snapshot](../sql/catalogs-outside-snapshot.md) had just
  extended that to the system views of every transaction.
- **Fix.** Privileges and memberships always come from the latest version, as in PostgreSQL.
- **Cost.** None.
- **Test.** `test_revocation_applies_to_a_block_that_has_listed_the_catalogs`.
