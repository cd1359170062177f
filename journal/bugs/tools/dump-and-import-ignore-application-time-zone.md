# Dumps and imports ignored the time zone that the application sets

**Found by** the independent test of the fix for the database's default settings.

**Symptoms.** A dump exited with 0 and failed its own `CHECK` when restored. An imported or restored index on a wrapper of `timestamptz::date` had other keys than the application's queries look up.

**Cause.** Both tools assumed that every row had been written under the database's defaults. No catalog records the settings of a row's writer.

**Fix.** They test the assumption on the data, which also covers custom settings and replaced routines.

- The dump evaluates each `CHECK`, and runs `tusker_check` where an index or generated column calls a routine. Any zone that reproduces the stored data restores an equal database, so it tries the default, the roles' and UTC.
  It checks again after `pg_dump`, and otherwise fails with the object's name.
- The import groups the rows by their evaluated keys, and looks each key up in the source's index, which PostgreSQL does not recheck. If the planner will not use that index, it fails only if the keys differ between time zones and the URL names none.

**Rejected.** Trying every zone of tzdata: `tusker_check` has no early exit, so that is over 300 scans. Dumping a violated constraint as `NOT VALID`: the copy is not equal. An ordered scan of the source's index: a uniform shift of the keys keeps their order.
`amcheck` would have to be installed in the source.

**What failed.** The independent test of this fix found three needless refusals. PostgreSQL evaluated a partial index's key before its predicate, so the key's conditions moved into the `CASE`.
A user without `EXECUTE` could not evaluate the routine, so the comparison of zones moved to the copy, and any error of a lookup leads there.
The dump evaluated constraints as its bypassing role, with row-level security in force; a restore does neither. That role now only opens the cursor, and 42501 is no longer taken for a violation.

Constraints that call a routine are now [not evaluated again](dump-evaluates-routines-again.md).

**Cost.** The extra scans that the manual lists; not measured. A database whose rows were written under several zones now needs `--skip-verification`.

**Tests.** `test_a_dump_names_an_object_of_another_time_zone`, `test_a_dump_restores_rows_that_were_written_before_the_default_time_zone_changed` and `test_an_index_of_another_time_zone_is_named`.
