# EXISTS evaluated its select list

**Found by** a suspicion in the README's known issues, and confirmed by a comparison with PostgreSQL 15.

**Symptom.** `SELECT EXISTS (SELECT nextval('s'))` consumed a value, which PostgreSQL does not.

**Cause.** Only an `EXISTS` that became a semi join lost its select list. One that is uncorrelated, volatile or not a conjunct of a condition was planned as a whole query.

**Fix.** The planner drops the select list, `DISTINCT`, `GROUP BY` and `ORDER BY` from a copy of the subquery. As PostgreSQL does, it keeps them with an aggregate, `HAVING`, a
window, a set-returning function, `OFFSET`, a locking clause, or a `LIMIT` that is not a constant. (The first version accepted a parameter there, which its independent test found.) The binder is unchanged, so privileges, dependencies and
stored texts are too.

**Cost.** A query that relied on the call needs `OFFSET 0`. Time was not measured.

**Test.** `tests/differential/scripts/exists_subqueries.sql`.
