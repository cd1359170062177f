# At `READ COMMITTED`, a changed row found new partners

Found by the review of the manual against its promises.

- **Symptom.** A locking query with an outer, anti or lateral join gave other rows than PostgreSQL after a lock wait, but only if it had sent none yet.
- **Cause.** It [ran again](cursor-meets-changed-key.md) whenever a join column had changed and it could.
- **Fix.** It rechecks the old partners, as a cursor already did. That needs every item to be one that PostgreSQL is known to join: a table, a plain `EXISTS`, an uncorrelated `IN`, a lateral aggregate, limit or function. Otherwise the statement still runs again.
- **Failed.** The first version listed the forms that need the rerun instead. The independent test of the fix found eight more that PostgreSQL evaluates again, such as a lateral `VALUES`, which lost an update. A second test found that an `EXISTS` inside a merged lateral subquery still counted as a join.
- **What remains.** Of that test's 152 statements, 20 still differ from PostgreSQL. Each gives the answer for the row's newest version where PostgreSQL keeps an old partner.
- **Cost.** None.
- **Test.** `tests/isolation/scripts/changed_rows.txt`, which also runs on PostgreSQL.
