# `nullif(date, timestamp)` returns a timestamp (open)

Found by the independent test of clients and SQL.

- **Symptom.** The result has the wider of the two types, also for `timestamp` and `timestamptz`. PostgreSQL keeps the first argument's.
- **Cause.** There are no comparisons between these types, so the first argument is cast.
- **Failed attempt.** A `CASE` that returns the uncast argument gave PostgreSQL's results. But stored views and index keys have recorded the wider type, whose stored form differs.
  Keeping that type inside stored definitions made a new view record `date` and return timestamps, because its creation binds it like a query. The change was withdrawn.
- **Test.** `tests/known_issues/test_nullif_types.py`, expected to fail.
