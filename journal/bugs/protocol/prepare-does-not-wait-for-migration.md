# A statement that was prepared during a migration stored values of the old type

Found by the independent test of clients and SQL, and left open by [the fix for the unnamed statement](parse-infers-types-before-lock.md). ce991b7 has it too.

- **Symptom.** Beside an uncommitted `ALTER COLUMN ... TYPE text`, a named `INSERT`, a `PREPARE` or an `EXPLAIN ANALYZE` read `00123` as an integer and stored `123`.
- **Cause.** Parse and `PREPARE` took no lock, so they inferred the parameters' types from the old schema. PostgreSQL waits for the table.
- **Fix.** After describing the statement, or failing to bind it, they check whether one of its tables has a strong lock, a request for one, or a holder's commit that is not durable.
  If so, they take the locks that the execution would take, and describe the statement again if the catalog has changed. A utility statement with inferred parameters always takes them.
  It is an ordinary lock wait, with its timeouts, cancellation and deadlock detection, and fixes no snapshot. For a wait without a stack, Parse stays in the connection's input and runs
  again, and the engine's statement is that of the idle unnamed portal. If that portal can still run, Parse keeps its stack, as the Bind of a named portal does.
- **Rejected without trying.** Locking in every Parse: one more engine statement for each request of most drivers. A portal and a copy of the message for each waiter: 20,000 waiters
  leave no room for them at 2 units.
- **Remains.** A migration that begins after Parse does not wait for its transaction. The statement is then one that was prepared before the migration, and the unnamed one keeps its 40001. [Fixed since](migration-passes-prepared-transaction.md).
- **Cost.** Parse reads two atomic variables for each table, the commit point and the catalog's version. The time was not measured. Of 20,000 sessions that sent an unnamed `UPDATE`
  behind a migration at 2 units, 18,461 waited for the lock and the rest for admission, against 18,864 before (one run each). Both stayed below the cap and completed every update.
- **Test.** `tests/isolation/test_parameter_types_beside_migration.py`.
