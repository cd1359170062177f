# `pg_relation_size` kept its table's lock

Found by a stress run of concurrent schema changes.

- **Symptom.** A query of table sizes deadlocked with `DROP SCHEMA`, and held up schema changes until its transaction ended.
- **Cause.** The size functions lock each table so that its trees are not freed, and a table lock lasted until the end of the transaction. PostgreSQL releases it at once.
- **Fix.** They release a lock that the transaction did not have before. It leaves no stamp, because no row was read.
- **Cost.** None.
- **Test.** `measuring_a_table_keeps_no_lock` in `tests/isolation/scripts/system_catalogs.txt`, which also runs on PostgreSQL.
