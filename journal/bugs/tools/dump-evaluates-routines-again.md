# A dump's script ran the routines of constraints on partly loaded tables

**Found by** the independent test of [the dump's verification](dump-and-import-ignore-application-time-zone.md). It was a known issue.

**Symptoms.** `db dump` exited with 0, at most with a warning, and then:

- the script failed on a `CHECK` whose routine reads a table with `FORCE ROW LEVEL SECURITY`, or any table that is loaded later;
- a `CHECK` whose routine writes added rows to the restored database;
- a generated column whose routine reads a later table was restored as null;
- an index whose routine reads a table with `FORCE` was not verified.

A healthy database whose `CHECK` refuses duplicates by reading its own table was refused.

**Cause.** A routine's result at the time of a write cannot be derived later. The script evaluated it again on other data, and the verification on yet other data.

| Option | Verdict |
| --- | --- |
| Verify in a transaction that lifts `FORCE` and is rolled back | It locks the table, and says nothing about the order of the load. A routine that writes could never be dumped. |
| Restore each dump into a scratch database | It only detects the problem, at the price of a second copy. |
| Replace the routines by stubs that return null during the load | Portable, but `f(x) IS NOT NULL` then fails. |
| Add these constraints after the rows, and do not evaluate them | Chosen. |

**Fix.** The script drops each such constraint before the rows and adds it afterwards, under `tusker.restore_mode`, which skips the scan. A table's owner could already get that effect by replacing the routine.
A server without the mode evaluates it read-only first, and leaves it `NOT VALID` with a warning if that fails. Tables with such a generated column are loaded last, through a spool file, since its routine may raise an error for a missing row. The columns are computed again once all rows are there.
In that mode `tusker_check` ignores `FORCE`, as an index build in a restore does, so any error of the verification now fails the dump.
A definition that contains `pg_dump`'s data comment no longer disables the insertions: the filter skips as many of those lines as the definitions have.

**What failed.** An independent test of the first version found that one pass for each column restores wrong paths in a tree, so the passes now end only when nothing changes. A plain `CHECK` of a generated column failed during the load, so it is deferred too.
The comparison ran the expression's text under the database's search path, where an overload replaced a built-in function; a temporary view now binds it beforehand.
A second test found that PostgreSQL refused the comparison if the column and its input had different collations, a regression. Both sides now have `COLLATE "C"`.

**Wrong guess.** The owner cannot lack `EXECUTE` in Tusker, so a temporary `GRANT` for the verification was removed again.

**Cost.** The dump no longer scans a table for such a constraint. A restore scans a table once more for each generated column if one calls a routine, and in PostgreSQL twice for each such constraint. Not measured.

**Tests.** `test_constraints_that_call_routines_are_restored_without_running_them`, `test_a_constraint_that_pg_dump_creates_after_the_rows_is_restored`, `test_a_generated_column_that_reads_a_later_table_is_restored` and `test_an_index_that_reads_a_protected_table_is_verified`.

**What remained** of generated columns was a script that failed for a missing row, and cubic time for a running total (1.9 s for 200 rows and 13.6 s for 400).
[The dump now has their values](dump-restores-other-generated-value.md), which replaced the spool file.
