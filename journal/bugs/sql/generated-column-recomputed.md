# Any update computed every generated column again

**Found by** a suspicion in the README's known issues, that retyping a generated column computes it again, and a comparison with PostgreSQL 15.

**Symptom.** `ALTER COLUMN ... TYPE` itself is no difference: both convert the stored values, such as 1.7 to 1.700. But the next `UPDATE` of an unrelated column changed that to
the expression's 1.665, where PostgreSQL keeps it. The same happened after the column's function was replaced.

**Cause.** `RowWriter::CompleteRow` computed all generated columns for an update, as for an insert.

**Fix.** It computes those that count as assigned for an `UPDATE OF` trigger: the column or one of its inputs is listed, or the table has a `BEFORE UPDATE` row trigger. The binder
used to drop `SET column = DEFAULT` for such a column, and now keeps it.

**Wrong guesses.** The first version also kept the value in `ON CONFLICT DO UPDATE`. PostgreSQL 15 computes it there, so c96bea4 did too, but without firing `UPDATE OF`:
a total that a trigger kept drifted from the column. An upsert now follows the same rule as an update, as in PostgreSQL 18. Version 15 does not compute it for
`SET column = DEFAULT`, although that fires `UPDATE OF`. Tusker still does, on purpose: it is the direct way to repair a value that `tusker_check` reports.

**Cost.** An unrelated update no longer repairs a wrong generated value. Time was not measured.

**Test.** `tests/differential/scripts/generated_columns.sql`. `test_set_default_computes_a_retyped_generated_column` guards the behavior that stays.
