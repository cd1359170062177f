# Generated and identity columns

Found by the independent comparison of single sessions with PostgreSQL. `tests/differential/scripts/generated_columns.sql` shows each.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An unrelated `ALTER TABLE` replaced stored values, past their constraints, after their function had changed | A rewrite evaluated every generation expression | It evaluates only that of a new column. |
| A `BEFORE` trigger with a condition on a generated column of `NEW` never fired | The column is NULL then, and the trigger was accepted | 42P17, as in PostgreSQL. An existing trigger stays as it is. |
| A trigger on `UPDATE OF` a generated column never fired | Only the statement's own columns counted | So does a generated column with an assigned input, and each one if the table has a `BEFORE UPDATE` row trigger, as in PostgreSQL. |
| `LIKE ... INCLUDING IDENTITY` issued 1, 2, ... | The new sequence got default options | It gets those of the original. |

**Cost.** None.
