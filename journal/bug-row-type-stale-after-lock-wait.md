# A `%ROWTYPE` variable gets shifted columns after a wait for `DROP COLUMN` (open)

Found by the independent test of clients and SQL. ce991b7 has it too.

- **Symptom.** A routine whose `SELECT * INTO seat` waited for a migration read the next column's value as `seat.price`.
- **Cause.** The program copies the table's fields when it is compiled, without a lock. Its query is planned for the new schema, and `INTO` assigns by position.
- **Failed attempt.** In 1c21616 a variable took its table's current type when it was assigned, and earlier rows were rearranged by column. Its independent test found new wrong values beside
  more common migrations: NULL for a renamed column, NULL instead of an added column's default, and a `%TYPE` constant that changed its type within a call. It was withdrawn.
- **Not tried.** Adding the table to the program's `dependency_oids`, so that a call locks it and compiles again. A procedure would lose that lock at `COMMIT`.
- **Test.** `tests/known_issues/test_row_type_beside_migration.py`, expected to fail.
