# A table's definitions disagreed with the routines that they call

Found by the independent tests of SQL results and of transactions.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Checks, generated columns and trigger conditions kept a replaced function's old parameter default, if the table had been written before. | `WriteProgram` was cached with the table's descriptor alone. | It records the signatures that it has copied, and a catalog with other signatures gets another program. |
| A table could not be read after its index's function lost `IMMUTABLE`. | The check for creation also ran when stored text was bound. | Stored text accepts any routine. |
| An index that calls a routine never matched a query or `ON CONFLICT`. | The planner compared `Function` pointers, of which each call has its own. | It compares the routines. |

Replacing the descriptors of the dependent tables was rejected: it misses a table that a concurrent transaction is creating.

Cost: a statement that writes to a table whose definitions call routines compares their signatures. Not measured.

Test: `tests/differential/scripts/replaced_routines.sql`.
