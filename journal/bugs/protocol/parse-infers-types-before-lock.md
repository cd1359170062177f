# A statement that waited for a migration stored values of the old type

Found by the independent test of clients and SQL. ce991b7 has it too.

- **Symptom.** An `INSERT` with untyped parameters that queued behind `ALTER COLUMN ... TYPE` lost a time's offset, a date's time, a number's digits or a text's leading zeros.
- **Cause.** Parse takes no lock, so it infers the types from the old schema, and Bind reads the values as those. Execute waits, plans again, and adds a cast. PostgreSQL waits in Parse.
- **Fix.** If the unnamed statement's plan is for another catalog version than its description, the types are inferred again. A value that the new type may read differently gives 40001.
  Nulls, wider integers and changes between `text` and `varchar` go on.
- **Rejected without trying.** Waiting in Parse: only Execute can wait without a stack, and 20,000 waiting sessions must fit at 2 units. The same error for a named statement: its retry
  would use the old types again.
- **Open.** A named statement that is prepared during the migration behaves like one prepared before it, and so does a query inside a utility statement. The 40001 is needless, as are the
  0A000, 42804 and 42703 of the same cause. [Since fixed](prepare-does-not-wait-for-migration.md).
- **Utility statements.** `EXPLAIN ANALYZE`, `DECLARE`, `CREATE TABLE AS` and `CALL` relied on locks that their Parse always takes. A Sync between Parse and Bind releases those, so an
  `INSERT` inside one still stored `007` as `7`. They now lock their tables and make the same check when they start.
- **Cost.** Three comparisons for each execution, and one more description after a schema change. Not measured.
- **Test.** `tests/isolation/test_parameter_types_beside_migration.py`.
