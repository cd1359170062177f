# At `READ COMMITTED`, a changed row found new partners

Found by the review of the manual against its promises.

- **Symptom.** A locking query with an outer, anti or lateral join gave other rows than PostgreSQL after a lock wait, but only if it had sent none yet.
- **Cause.** It [ran again](cursor-meets-changed-key.md) whenever a join column had changed and it could.
- **Fix.** It rechecks the old partners, as a cursor already did. The rerun stays for a subquery that is a join here but not in PostgreSQL, such as a correlated `IN`: PostgreSQL evaluates that again.
- **Cost.** None.
- **Test.** `tests/isolation/scripts/changed_rows.txt`, which also runs on PostgreSQL.
