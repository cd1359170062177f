# At `READ COMMITTED`, a changed row found new partners

Found by the review of the manual against its promises.

- **Symptom.** A locking query with an outer, anti or lateral join gave other rows than PostgreSQL after a lock wait, but only if it had sent none yet.
- **Cause.** It [ran again](cursor-meets-changed-key.md) whenever a join column had changed and it could.
- **Fix.** It rechecks the old partners, as a cursor already did. That needs every item to be one that PostgreSQL is known to join: a table, a plain `EXISTS`, an uncorrelated `IN`, a lateral aggregate, limit or function. Otherwise the statement still runs again.
- **Failed.** The first version listed the forms that need the rerun instead. The independent test of the fix found eight more that PostgreSQL evaluates again, such as a lateral `VALUES`, which lost an update. A second test found that an `EXISTS` inside a merged lateral subquery still counted as a join.
- **Second fix.** `planner/postgresql_pull_up.cc` now states PostgreSQL 15's rules for the subqueries that it joins and the lateral items that it scans. A statement that locks rows does not merge such an item, joins a nested `EXISTS` where PostgreSQL does,
  and runs again only for the columns of the items that need it. We compared 1,079 statements, 500 of them generated, with PostgreSQL 15 and 18 after a lock wait. Before, 218 differed from 15, and now 37 do, none of them new.
  The independent test of that fix found that a `UNION ALL` of constants kept its row, although PostgreSQL has no scan there that could. A changed column that is compared with one now causes a rerun.
- **Third fix.** The next test found that this rerun went too far. PostgreSQL scans a `UNION ALL` that converts a column or has another set operation in it, and a subquery that has its own `WITH`. Those keep their row again.
  So does a set-returning SQL function whose body PostgreSQL cannot merge, as with `LIMIT` or an aggregate. The planner judges that from the body's syntax. We compared 275 such statements with PostgreSQL 15.
  A body that it does merge would have to be bound into the calling query, with its privileges, policies and dependencies, which we did not attempt.
- **What remains.** Four of those get 0A000 for `TABLESAMPLE`. The others give the answer for the row's newest version, which PostgreSQL gives if the statement starts after the commit:
  a kept partner beside an item that needs a rerun. For a `UNION ALL` without a join condition, PostgreSQL returns one arm's row twice, which we do not copy.
  An `UPDATE ... FROM` a `UNION ALL` of constants returns, in PostgreSQL, the new row beside the old constant, which fails the join condition. We do not copy that either.
  PostgreSQL 15 and 18 differ from each other for a correlated `IN` and for `IN (VALUES ...)`.
- **Cost.** In a statement that locks rows, some lateral subqueries are no longer merged. Not measured.
- **Test.** `tests/isolation/scripts/changed_rows.txt`, which also runs on PostgreSQL.

The independent test of the last fix compared 385 statements with PostgreSQL 15: 143 differed before it, and 40 do now, none of them new. They include six bodies of a set-returning function that PostgreSQL does not merge:
`generate_series` as an output, `VALUES`, a volatile output, a `UNION ALL` that converts a column, a subquery with `LIMIT`, and `IN` on an aggregate.

**Fourth fix.** A statement that locks or changes rows now binds the body of a set-returning SQL function in place of its call, under PostgreSQL's conditions (`binder/set_function_inliner.cc`). The planner's rules for lateral subqueries then apply to it.
That happens after the statement is bound, so locking clauses and whole-row references still see a function. The parameters are the columns of a relation in a scope around the body, which gives PostgreSQL's precedence of names without a second lookup.
A body that does not bind, as for a missing privilege, stays a call, which reports the error if it is reached. So do the calls after the 16th. An `IN` whose subquery is volatile becomes a semi-join of its materialized rows, and the `LIMIT` of an `EXISTS` is folded first.
Under an outer join, a lateral subquery was merged only if its outputs were plain columns, so a conversion of the function's result still caused a rerun. It is now merged if they are strict.
One with another output, such as `coalesce`, still gives the answer for the row's newest version: keeping its row would need placeholders, which the planner lacks.
A function with a domain in its result stays a call, which checks that domain, and also gives the answer for the newest version. The first version skipped the domains of a result's columns.
Its test missed that, because the script had reset `search_path`, so that its last statements failed with 42P01 on both servers.
