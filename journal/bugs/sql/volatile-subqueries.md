# Volatile calls were shared between rows and between select items

Found by the independent comparison of single sessions with PostgreSQL.

**Symptoms.** Two orders with the same quantity got the same `nextval` or UUID from a correlated subquery. `SELECT f(), f()` ran a volatile
set-returning function once.

**Cause.** A materialized subquery, a CTE and a hash table were kept while their outer columns had equal values. The binder merged equal
set-returning calls.

**Fix.** Rebuilding a volatile input whenever it is opened would give two readers of one CTE different rows. So each outer column of such
an input has a version, which the nested loop or subquery that supplies the column advances, and the input is kept while the versions are
equal. That alone repeated the calls when a `LATERAL` subquery was merged into the outer join and reordered, so a volatile one is no longer
merged. A volatile call that is a whole select item is always a call of its own.

A volatile subquery in the `FROM` of a recursive term still ran once, because it has no outer column. It now also tracks the iteration's number.

**Cost.** Not measured. A plan without volatile calls has no versions.

**Test.** `tests/differential/scripts/volatile_subqueries.sql`.
