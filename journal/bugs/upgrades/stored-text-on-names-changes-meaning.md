# A stored view or check on a `name[]` changed its meaning in an upgrade

Found by the independent test of [the collation of names](../sql/cast-to-name-loses-collation.md), which had caused it.

- **Symptom.** `CHECK (lower(logins::text) <> logins::text)` of 0.2.0 refused its own row `{É}`. Views changed their rows, also with a routine's set or `OUT` parameter, `ROWS FROM`, or a subquery's column with `COLLATE "default"`.
- **Cause.** The upgrade rewrote stored text by its syntax, which shows a cast but not the type of a column.
- **Fix.** When a database opens, `binder/earlier_collations.cc` binds each earlier definition by the rules of 0.2.0 and by the current ones. A call whose collation differs gets the earlier one as a `COLLATE` on its arguments.
  That repeats until no call differs, and until no view does, because a `COLLATE` passes on to the result. The text is ordinary SQL, so renames and dumps keep it. A flag in the descriptor marks the objects that this release has stored.
  `BindingRules::kAsciiNames` also gave no `name[]` the collation "C", where 0.2.0 did for a column with `COLLATE "C"` or an array of a `name` column. It now does.
- **Rejected.** A marker in the text that selects the earlier rules: a dump would lose it, or need this same rewrite. Earlier rules for an earlier string body: a `CREATE OR REPLACE` with the same text would leave indexes stale.
- **What remains.** A routine's string body follows the current rules. A view's column that contains an added `COLLATE` has that collation in new queries.
- **Cost.** Each start binds the earlier definitions that have such a call. With 1,000 such checks, and 1,000 views that need a `COLLATE`, a compute's start took 89 to 100 ms of CPU instead of 28 to 32 (three alternating runs).
- **Test.** `test_views_on_names_keep_their_rows_through_a_schema_change_and_a_new_definition` and `test_table_expressions_on_an_array_of_names_keep_their_meaning`, which compare with the real 0.2.0.
