# A stored view or check on a `name[]` changed its meaning in an upgrade

Found by the independent test of [the collation of names](../sql/cast-to-name-loses-collation.md), which had caused it.

- **Symptom.** `CHECK (lower(logins::text) <> logins::text)` of 0.2.0 refused its own row `{É}`. Views changed their rows, also with a routine's set or `OUT` parameter, `ROWS FROM`, or a subquery's column with `COLLATE "default"`.
- **Cause.** The upgrade rewrote stored text by its syntax, which shows a cast but not the type of a column.
- **Fix.** When a database opens, `binder/earlier_collations.cc` binds each earlier definition by the rules of 0.2.0 and by the current ones. A call whose collation differs gets the earlier one as a `COLLATE` on its arguments.
  That repeats until no call differs, and until no view does, because a `COLLATE` passes on to the result. The text is ordinary SQL, so renames and dumps keep it. A flag in the descriptor marks the objects that this release has stored.
  `BindingRules::kAsciiNames` also gave no `name[]` the collation "C", where 0.2.0 did for a column with `COLLATE "C"` or an array of a `name` column. It now does.
- **Rejected.** A marker in the text that selects the earlier rules: a dump would lose it, or need this same rewrite. Earlier rules for an earlier string body: a `CREATE OR REPLACE` with the same text would leave indexes stale.
- **Failed.** At first routines' bodies got the clauses too. The independent test of that fix found that an explicit `COLLATE` overrides the "C" of a call's arguments: a check refused its own row, and a unique index every write.
  A repeated `CREATE OR REPLACE` also removed the clause under an index, which then accepted duplicates. Bodies are left alone again, and a replacement that repeats the original text keeps the adapted body, also for a cast to `name` or a `nullif`.
  That test also found that a cast to `name[]` got a `COLLATE "C"` which 0.2.0 had not applied, and that a `COMMENT` made an earlier routine count as new. Both are fixed.
  Of its 1,820 generated queries, 585 differed from 0.2.0 before the fix, and 157 do now.
- **Failed again.** The next test found that an index on a routine with a `name[]` in a parameter's default was no longer rebuilt, and that a repeated definition lost a default's clause. Both accepted duplicates, and are fixed.
  It also found two cases that remain. A cast to `name[]` in a body gets a "C" that 0.2.0 gave only to its elements, so a unique index on it needs `REINDEX`. And a view's column that is such an element has lost "C" for new queries and for routines, whose indexes are then stale.
  And in a restored dump a routine counts as new, so repeating its original text changes its meaning under its indexes. Of the 157 queries, 131 were right with the first version of this fix.
  The last test found a cast to `name[]` in a default to behave like one in a body. And for ce991b7 a repeated definition still changes its meaning under an index: that release stored a default's literals without casts, so the texts differ,
  and it stored a `RETURN` body as a string, whose `name` parameter has another collation.
- **What remains.** A routine's body follows the current rules, except for its casts. A view's column that contains an added `COLLATE` has that collation in new queries, and in an earlier view on it once the inner view has been changed: on a replica at once, and on the writer after its next start. That was 2 of those queries.
  `pg_views` in a snapshot from before such a change omits the added clause.
  PostgreSQL refuses a dumped view that has got both `COLLATE "default"` and `COLLATE "C"`. SQL has no implicit clause that would avoid these. `test_sql.py` has the expected failures.
- **Cost.** Each start binds the earlier definitions that have such a call. With 1,000 such checks, and 1,000 views that need a `COLLATE`, a compute's start took 89 to 100 ms of CPU instead of 28 to 32 (three alternating runs).
- **Test.** `test_views_on_names_keep_their_rows_through_a_schema_change_and_a_new_definition` and `test_table_expressions_on_an_array_of_names_keep_their_meaning`, which compare with the real 0.2.0.
