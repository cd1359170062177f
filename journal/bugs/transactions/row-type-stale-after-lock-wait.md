# A `%ROWTYPE` variable gets shifted columns after a wait for `DROP COLUMN` (partly fixed)

Found by the independent test of clients and SQL. ce991b7 has it too.

- **Symptom.** A routine whose `SELECT * INTO seat` waited for a migration read the next column's value as `seat.price`.
- **Cause.** The program copies the table's fields when it is compiled, without a lock. Its query is planned for the new schema, and `INTO` assigns by position.
- **Failed attempt.** In 1c21616 a variable took its table's current type when it was assigned, and earlier rows were rearranged by column. Its independent test found new wrong values beside
  more common migrations: NULL for a renamed column, NULL instead of an added column's default, and a `%TYPE` constant that changed its type within a call. It was withdrawn.
- **Not tried.** Adding the table to the program's `dependency_oids`, so that a call locks it and compiles again. A procedure would lose that lock at `COMMIT`.
- **Fix.** A variable keeps its type, and records its fields' column indexes. An assignment that a dropped column would shift reruns the outermost statement, or fails with 0A000.
  After the transaction's own change a rerun would repeat forever, so that fails too. A row with the variable's field names, or with only its old field count, is assigned as before.
- **Cost.** A comparison of catalog versions for each assignment of a whole row to such a variable. Not timed.
- **Its independent test** found that the first version's 40001 made a retrying client repeat a procedure's committed part, hence 0A000. It also found that the error meets routines that read
  only fields before the dropped column. Assigning by column instead would silently shift a later `seat.*`, so the error stays.
- **Remains.** A table swap, `RETURN QUERY`, an earlier row that is expanded after the change (`USING seat`), and `%TYPE` beside a change of type.
- **Tests.** `tests/integration/sql/test_row_type_beside_dropped_column.py`. What remains is in `tests/known_issues/test_row_type_beside_migration.py`, expected to fail.
