# Calls resolved to the wrong routine, or to none

Found by the independent test of SQL results.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SET search_path = mock, pg_catalog` did not replace `now()`. | Built-in functions always came first. | A routine in a schema before `pg_catalog` hides the built-in function with its types. |
| A user's `date(bigint)` hid `date(timestamp)`; likewise `unnest` and `make_interval`. | Any routine of the name turned the special forms off. | They apply unless a routine matches better. |
| `f(numeric)` beside `f(VARIADIC numeric[])` was ambiguous. | No rule preferred the plain one. | It hides the variadic one. |
| Overloads for two tables' row types were ambiguous, and one accepted another table's row. | Both types are `record`. | The binder knows the table of a row, and compares it. |
| `GROUP BY n / width` did not match `n / $1`. | Each name of a variable was a parameter of its own. | They are one parameter. |
| Rails could not validate uniqueness without case (found by the test of clients). | It casts an array to `oidvector`, and looks for `lower` in `pg_proc` and `pg_cast`. | The cast and those rows exist. |

Cost: none known. Test: `tests/differential/scripts/routine_resolution.sql`.
