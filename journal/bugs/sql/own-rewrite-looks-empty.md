# A table looked empty after its own transaction rewrote it

Found by the independent test of the core.

**Symptom.** After `ALTER TABLE ... ADD PRIMARY KEY`, a stable function in an earlier cursor, in the enclosing statement, or in a check that the same
`ALTER TABLE` added, counted no rows.

**Cause.** The copies are writes of the rewriting command, which these do not see. Only another transaction's rewrite was checked.

**Fix.** The rewrite advances its own statement's command past the copies. A query for an earlier statement or cursor fails with 40001.

Showing it the copies would be wrong too: they include the transaction's later changes and, at `READ COMMITTED`, later commits. The old tree has the right
rows, but no plan can read it once the catalog has the new one.

**Cost.** PostgreSQL answers such a query after `ADD PRIMARY KEY`, and gives no rows after its own rewrites. Close the cursor before the change.

**Test.** `tests/integration/sql/test_statement_consistency.py`.
