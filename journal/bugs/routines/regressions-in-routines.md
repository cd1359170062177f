# Regressions of fixes around routines

**Found by** the independent test of the SQL fixes. None was released.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A row outside a partial index could not be deleted or updated. | Its key is computed in case the predicate has changed, and only three kinds of error were ignored. | Every error is, except conflicts, shortages, interruptions and faults. |
| A row that was assigned to an anonymous record field was cast to the previous row's types. | The field's known shape was treated as its type. | Only a table's row type is fixed. Otherwise the shape is replaced. |
| A `regclass` literal in a standard body needed the caller's `USAGE` on its schema, and `to_regclass` failed on an unusable schema of the search path. | Standard bodies were not exempt like other definitions, and the path was not filtered. | They are, and it is. |
| `DROP TABLE ... CASCADE` gave 55006 under a cursor on a child. | Every changed table counted. | For `DROP`, only dropped ones do. |

A key function that does not terminate outside its predicate still holds up such a delete until it is canceled.

**Cost.** Not measured.

**Tests.** `changed_index_functions.sql`, `plpgsql_variables.sql`, `tables_in_use.sql` and `sequence_privileges.sql` in `tests/differential/scripts`.
