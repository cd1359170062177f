# A polymorphic function's row had no fields

Found by the independent comparison of routines with PostgreSQL.

- **Symptom.** `(f(t)).a` gave 42703, and `FROM f(t)` asked for a column definition list.
- **Cause.** A whole row has the type `record`, and the result took only that from its argument.
- **Fix.** If the arguments that decide a polymorphic result or output parameter are rows of one table, it has that table's fields.
- **Not changed.** An array of rows has the type `record[]`, whose elements have no known fields.
- **Cost.** None.
- **Test.** `tests/differential/scripts/polymorphic_rows.sql`.
