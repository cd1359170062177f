# A cascade from a function of a schema change was lost

Found by the independent test of the fix in `rewrite-reads-own-table-as-empty.md`. The index builds were found by looking for the same cause.

- **Symptoms.** `ALTER TABLE child ALTER v TYPE bigint USING f(v)`, where `f` deletes a parent, committed orphans. A function in an index could likewise change rows that the build had passed,
  and its queries and cascades read indexes that were still empty.
- **Cause.** Only statements checked that the table was being converted, and a referential action wrote to the old tree. Index builds had no such check.
- **Fix.** A referential action that finds a child in such a table fails with 55006. Indexes without routines are built first. While the others are built, functions see them as invalid,
  and cannot write to the table. `CREATE INDEX CONCURRENTLY`, whose index writers maintain, fails only if the routine changes the row that it is called for.
- **Rejected.** Applying the action to the copies, which are in a sorter by then.
- **Cost.** PostgreSQL accepts these statements, and leaves the orphans. Not measured.
- **Test.** `tests/integration/sql/test_schema_change_functions.py`.
