# Gaps in the rewriting of stored definitions

Found by the independent test of that rewriting.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A stored `'2027-03-01 10:00' BETWEEN a_date AND a_timestamp` lost the time. | The literal is read as two types, and got a cast to the first. | Such a `BETWEEN` or `IN` is stored as separate comparisons. | `stored_expressions.sql` |
| A call of a standard body that waited for a rename used the table that then had the old name. | The call kept its text, and bound it after the wait. | A call first locks what the body uses, and loads the body again if the catalog has changed. | `tests/isolation/scripts/stored_definitions.txt` |
| A table's rename skipped a view while another session renamed an enum label in it. | Literals are read with the newest catalog, so the text looked invalid and was left alone. | The rewrite starts again if the catalog has changed. So does the binding of a query that fails. | `tests/isolation/test_concurrent_renames.py` |
| A body missed a rename while its target column was `GENERATED ALWAYS`. | The rewrite made the checks that belong to execution. | It skips them. | `standard_bodies.sql` |
| `upper('é'::name)` differed between a query and its view (found by wrapping the scripts' queries in views). | Converting a constant dropped the collation of `name`. | It keeps it. | `stored_views.sql` |

Cost: a transaction that has called a standard body holds `ACCESS SHARE` on the enums and routines in it, so renaming one waits for that
transaction, unlike in PostgreSQL. Not measured.
