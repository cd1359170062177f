# `nullif(date, timestamp)` returned a timestamp

Found by the independent test of clients and SQL.

- **Symptom.** The result had the wider of the two types, also for `timestamp` and `timestamptz`. PostgreSQL keeps the first argument's.
- **Cause.** There are no comparisons between these types, so the first argument is cast.
- **Fix.** Where PostgreSQL has an operator for both types, a `CASE` returns the uncast argument. Text that earlier releases stored [keeps the wider type](../upgrades/earlier-definitions-keep-wrong-meaning.md),
  which views and index keys have recorded, and on which an expression such as `nullif(day, starts) - day < interval '1 day'` depends.
- **Failed attempt.** Keeping the wider type inside all stored definitions made a new view record `date` and return timestamps, because its creation binds it like a query.
- **Tests.** `tests/differential/scripts/nullif_types.sql`, `tests/formats/test_earlier_semantics.py`.
