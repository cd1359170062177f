# Parse and `PREPARE` needed privileges on tables

Found by the independent test of clients and connectors.

- **Symptom.** A `NOINHERIT` login could not prepare a statement before its `SET ROLE`.
- **Cause.** The description was bound like a plan.
- **Fix.** It needs only `USAGE` on schemas, as in PostgreSQL. Every plan is bound again, for its role.
- **Cost.** None.
- **Test.** `test_statement_needs_privileges_only_when_it_runs`.
