# Unchecked domain values, and hstore of a NULL row

**Found by** a comparison with PostgreSQL 15, before the release of these types.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SELECT INTO`, `FETCH` or `FOR` without a row put NULL in a variable of a `NOT NULL` domain, from which it reached a table. | The NULLs had the column's domain, which means "already checked". | A missing row has the base types. |
| `EXECUTE` accepted any value for a parameter that `PREPARE` had declared with a domain. | Only the base type was kept. | The arguments are converted to the declared type. |
| `hstore(NULL::price)` was NULL, and so was `hstore(NEW) - hstore(OLD)` in an `INSERT` trigger. | A NULL has no field names. | The binder supplies them from the argument's type. |

**Tests.** `domains.sql` and `composite_types.sql` in `tests/differential/scripts`.
