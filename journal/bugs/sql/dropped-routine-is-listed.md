# A dropped routine appeared in `information_schema.routines`

Found by the independent test of the fixes to the catalogs.

- **Symptom.** After a concurrent `DROP FUNCTION`, a role without `EXECUTE` saw the routine until its transaction ended.
- **Cause.** The rows come from the snapshot, and the privileges from the latest catalog. There the routine had no stored grants, which means the initial grant to `PUBLIC`.
- **Fix.** Only the owner sees a routine that the latest catalog lacks, as in PostgreSQL.
- **Cost.** None.
- **Test.** `a_dropped_routine_is_hidden_from_other_roles` in `tests/isolation/scripts/system_catalogs.txt`, which also runs on PostgreSQL.
