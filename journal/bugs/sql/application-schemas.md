# Wrong errors and results in applications' schemas

Found by installing the schemas of 30 applications.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `MERGE` or `ROLLUP` with a parameter gave 08P01 | Parse accepted an unsupported statement as one without parameters. | Parse fails with 0A000. |
| `ROLLUP` in an SQL function gave 42P13 | Its last statement counted as one without rows. | The result's check reports the feature. |
| A parameter of type `daterange` gave 42704 | Unsupported types were known only by name. | The list has their OIDs, and those of their arrays. |
| `(node).id` in a recursive CTE gave 42703 | A whole row has type `record`, and only a plain column passed its fields on. | So do set operations, recursion, `VALUES`, `CASE`, `COALESCE`, `GREATEST` and `LEAST`, if all rows are of one table. Behind an array or a built-in function the error is 0A000, since that needs composite types. |
| An index on an SQL function without `IMMUTABLE` gave 42P17 | PostgreSQL inlines a simple function before it judges the volatility. | The check binds such a body. The call stays a call, because inlining would also have to keep privileges, strictness and stored text right. So a query does not use the index if the function is volatile. |
| `DEFAULT '0'` printed as `'0'::integer` | Only unquoted numbers followed PostgreSQL's rule for printing constants. | Quoted numbers and Booleans do too, also in a parameter's default. |
| `SQL_ASCII` was reported as `UTF8` | It was accepted as a synonym. | It is kept. Drivers choose their decoding by it. |

**Tests.** `tests/sql/test_missing_features.py`, and `combined_rows.sql`, `inlined_functions.sql` and `constant_defaults.sql` in `tests/differential/scripts/`.
