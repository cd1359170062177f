# `SET (a, b) = (SELECT ...)` mixed the values of two rows

Found by the independent test of clients.

**Symptom.** With `LIMIT 1 FOR UPDATE SKIP LOCKED` in the subquery, 1,202 of 2,953 concurrent updates stored one seat's id and another's label.

**Cause.** The binder made a copy of the subquery for each column. It refused a volatile one, but skipping locked rows is not repeatable either.

**Fix.** The subquery returns a record into a slot of its own, once for each row, and the assignments read its fields. A volatile one now works too.
Sharing one scalar subquery among the assignments would not do: a correlated one runs again if it is volatile, or if a function changes the session.

`IN`, `NULLIF`, `CASE`, `BETWEEN`, row comparisons, views, routines, defaults and sort keys already evaluate such an operand once.

**Cost.** Not measured. The subquery runs less often.

**Tests.** `tests/integration/sql/test_statement_consistency.py` and `tests/differential/scripts/single_evaluation.sql`.
