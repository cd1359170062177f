# A `%ROWTYPE` variable got shifted columns after a wait for `DROP COLUMN`

Found by the independent test of clients and SQL. ce991b7 has it too. Reading the interpreter found the other instances.

- **Symptom.** A routine whose `SELECT * INTO seat` waited for a migration read the next column's value as `seat.price`. A `%TYPE` variable rounded a column that had become `numeric`.
  After one column was dropped and another added, `INSERT ... SELECT seat.*`, arguments and results were shifted. A block that altered the table itself needed no wait.
- **Cause.** The program copies the table's fields when it is compiled, without a lock. Its queries are planned for the new schema, and rows are assigned by position.
- **Fix.** A variable remembers its table, and takes the current type when it is assigned. A field remembers its column, so an earlier row is rearranged where it is used whole. A query that
  uses a whole row compares the columns again once it has its locks. The caller's plan cannot change, so a result that has lost a column fails with 42804.
- **Rejected, without building them.** Locking the table at the start of the call: a procedure loses the lock at `COMMIT`, a block's own `ALTER TABLE` is not stopped, and two calls that
  go on to `LOCK` or `TRUNCATE` the table would deadlock. Converting all variables when the catalog changes: an old value may have no cast, and a loop that commits still has old rows.
- **Cost.** No locks. A comparison of catalog versions for each assignment to such a variable, and a table lookup for each returned row of a table's type. Not timed.
- **Remains.** A variable follows a renamed table, not another that takes its name. After `DROP TABLE` it follows the name.
- **Test.** `tests/integration/test_row_type_beside_migration.py`.
