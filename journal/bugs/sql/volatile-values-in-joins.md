# A volatile `VALUES` list was computed for each row of a join

Found by comparing recursive queries with PostgreSQL, after a lead from the independent test of `volatile-subqueries.md`.

- **Symptom.** `FROM buyer, (VALUES (nextval('s')), (nextval('s'))) x` gave each buyer values of its own, also in a recursive term.
- **Cause.** The list was opened again on the inner side of a nested loop. Subqueries and functions were materialized there.
- **Fix.** A volatile list is materialized too. A recursive term computes it once for each iteration. PostgreSQL does so once in all or once for each iteration, as its plan happens to be.
- **Related.** The independent test of clients showed the same for a joined subquery with a volatile join condition or lateral item, which was merged into the outer join. It is now materialized.
- **Cost.** Not measured. Such a subquery is computed whole, even if the join needs few of its rows. The plan of `INSERT ... VALUES` is the same, because nothing opens it twice.
- **Test.** `tests/differential/scripts/volatile_subqueries.sql`.
