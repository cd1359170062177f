# An SQL function that returns text gave a row's field instead of the row

Found by the independent test of the routine fixes.

- **Symptoms.** `RETURNS text AS 'SELECT t FROM t'` gave `1` for `(1)`, or 42804 with several fields. So did `SETOF`, `RETURNING`, a procedure's only output, and a result of another
  table's row type with one column. `RETURNS int` with a row was accepted.
- **Cause.** A single record always stood for its fields.
- **Fix.** It does so only for a composite result that is not another table's row type. Otherwise it is cast, or the routine gets 42P13. PL/pgSQL was right.
- **Cost.** A function that relied on the expansion has to select the field.
- **Test.** `tests/differential/scripts/rows_as_scalar_results.sql`.
