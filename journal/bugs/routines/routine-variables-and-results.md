# Routines lost what they knew about their values

Found by the independent test of SQL results; the collations and the casts of results were known.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `upper()` of a `COLLATE "C"` parameter, variable or record field used Unicode. | Variables had only a type. | A variable and a field carry their collation, and a program is compiled for the collation of its call. |
| `(item.ticket).price` failed with 42703. | A record's fields were known for one level. | `RowField` has the fields of a nested record, up to 8 levels. A value that is stored in such a field is converted to them. |
| `$0` did not exist. | Not declared. | Declared for a polymorphic result. |
| `RETURN QUERY SELECT 1.6` returned 2 as an integer. | It used the assignment casts of SQL functions. | 42804, as in PostgreSQL. |
| `plpgsql.extra_errors` was accepted and ignored. | Never read. | Its three checks apply, shadowing when a routine is created. `plpgsql.extra_warnings` has the two that run with a statement. |
| `plpgsql.variable_conflict` was accepted and ignored (found by reading the code). | Never read. | It is the default of the directive. |
| A prepared statement read its `timestamptz` literals in the time zone of a later execution. | Each plan binds the text again. | The statement keeps those values from its preparation. |

Cost: each `SELECT INTO` without `STRICT` looks up two settings, and each call of a routine one. Not measured.

Tests: `plpgsql_variables.sql` and `collations.sql` in `tests/differential/scripts`.
