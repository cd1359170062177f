# Row variables, `%TYPE` variables and results kept outdated columns

Found by the independent test of clients and SQL. ce991b7 and c96bea4 have it.

**Symptoms.** A routine that waited for a migration, ran beside one after `COMMIT`, or altered the table itself stored wrong values. Beside `ADD COLUMN` an archived row lost the
new value. Beside `RENAME COLUMN`, `DROP COLUMN` or a table swap it read another column. A retyped column was rounded. Results of a table's row type shifted too.

**Cause.** A program copies a table's fields when it is compiled, and a calling statement copies those of the result, both without a lock. The queries inside are planned for the
new schema, and rows are assigned by position.

| Option | Outcome |
| --- | --- |
| Take the current type at each assignment, and rearrange earlier rows by column (1c21616) | Withdrawn. It gave NULL for a renamed column, NULL instead of an added column's default, and a `%TYPE` constant that changed its type within a call. |
| Rerun or fail only if a `DROP COLUMN` shifts an assigned row (c96bea4) | It left every other migration and every read. Its first version failed with 40001, which made a retrying client repeat a procedure's committed part. |
| Lock the tables when the call starts, and the result's table in the calling statement | Rejected without building it. Two calls that declare `t%ROWTYPE` and begin with `LOCK TABLE t` would deadlock on the upgrade. A function that returns `SETOF t` could no longer truncate `t`, because its caller would count as using it. `COMMIT` and the call's own DDL need a comparison anyway. |
| Fail at each assignment of a row after a change | Rejected. A batch procedure would fail beside `ADD COLUMN`, which PostgreSQL 18 runs correctly. |
| Compare at each new catalog version, and lock late | Chosen. |

**Fix.** `TableTypes` compares the copied types after each SQL statement and before each assignment, if the catalog version is new. Another transaction's change reruns the outermost
statement. The comparison is with the compiled fields, so a change that the call made and rolled back cannot rerun it forever.

Without a rerun, a variable takes the new columns only when its whole value is replaced or is NULL. Nothing is rearranged and `%TYPE` never changes, which avoids the three faults of
the withdrawn attempt. An earlier row can be read by field, and fails with 0A000 when it is used whole, except after `ADD COLUMN` (below). A statement that uses a whole row locks the table before that check, because the
statement itself might wait for a migration. By then the routine has usually read the table, so the lock is rarely new.

**Compared with PostgreSQL 18.** It gives the same rows for an assignment after adding, dropping, renaming or retyping a column. It does not follow a table swap, and it rounds a `%TYPE` variable.
A rerun gives exactly the result of a call after the migration. So `seat := ROW(0, 100, 5)` fills the new columns, as in every later call of both systems, whereas
PostgreSQL's one waiting call fills the old ones. Locking at the start would do the same as a rerun. The test of that case therefore assigns the fields by name.

**Missed at first.** An independent comparison with PostgreSQL 18 and c96bea4 found three faults of this fix:

| Case | Fault | Now |
| --- | --- | --- |
| The replacing table is in another schema of the search path | Only the declared schema was searched, so values still shifted. | An unqualified name that has left its schema is looked up in the path. Always searching the path would make a routine fail that shadows the table with a temporary one. |
| The transaction has created any schema, or its first temporary table | That counted as its own change, so the call failed instead of running again. | A schema counts only if another table has the name. |
| `varchar(2)` becomes `varchar(9)` beside a procedure that commits | Its next whole row failed. | That check ignores type modifiers. |

**An earlier row after `ADD COLUMN`.** The fix made a batch procedure fail with 0A000 if it read a row, committed, and used the row whole after another session had added a column.
For a row `(100,5)`, `seat::text` gives:

| Added column | PostgreSQL 15 and 18 | Now |
| --- | --- | --- |
| `tax int` | `(100,5,)` | The same |
| `tax int DEFAULT 19` | `(100,5,19)` | The same. c96bea4 gave `(100,5)`, which loses the value. |
| `tax float8 DEFAULT random()` | `(100,5,)`, although the stored row has a value | 0A000, because archiving that row would lose the value |

A statement now gets a copy of the row that is extended with each added column's `missing_value`, which is what a scan of the stored row returns. That needs the same table and tree,
no further dropped column, and the row's names and types as a prefix of the columns. Names alone would not do: `DROP fee, ADD fee int` keeps the prefix, and a rewrite clears `missing_value`.
Extending the variable itself was rejected, because a rolled-back `ADD COLUMN` would leave it too long.

A short row that is assigned after the change may be from another table, and PostgreSQL pads it with NULL. It may also be from an earlier cursor, where NULL loses the default.
So it still fails if the two differ. A `FOR` loop's rows count as assigned with its first.

**Cost.** Routines with such types compare one catalog version for each statement and assignment. Each whole row in a statement, and each call with a table's result type, adds
one table lock. `NEW` and `OLD` add nothing.
A function that reads one row by key into a `%ROWTYPE` variable and returns it takes 3.75 to 3.94 µs, against 3.18 to 3.26 µs in c96bea4. One that returns a field through a `%TYPE`
variable takes 2.87 to 3.41 µs, against 2.43 to 2.97 µs. Each figure is the best of 15 statements of 10,000 calls, in three alternating runs on an overloaded machine.

**Tests.** `test_table_types_during_call.py` and `test_row_type_beside_migration.py` in `tests/integration/sql`.

**An earlier row after `DROP COLUMN` or `RENAME COLUMN`.** Using it whole failed with 0A000. A program now records the column index of each field, and a statement gets the remaining columns under their current names.
That needs a row from before the first change, and no added or recomputed column: `DROP fee, ADD fee int` is invisible in the names, so an added column could hide which one a field came from.
A column that has taken another field's name still fails, because an assignment to that name could mean either. `test_earlier_row_loses_a_dropped_column` covers it.
