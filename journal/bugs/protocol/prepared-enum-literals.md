# A prepared statement read its enum literals again after `RENAME VALUE`

Found by comparing with PostgreSQL, after a lead from the independent test of the SQL fixes.

- **Symptom.** After a label was renamed, the statement failed with 22P02. If another label took the name, it read and stored that one.
- **Cause.** Each catalog version binds the text again.
- **Fix.** The statement keeps the values, also in a move, until a table that it uses changes its columns, indexes or constraints, or is analyzed. PostgreSQL reads them again then too.
  Sessions share the statement while their values are equal. One that is prepared by a transaction that has changed an enum keeps none, since a rollback could give a value to another label.
- **Rejected.** Making it private, as for time literals: 20,000 sessions would each have a plan. The hash that those use covers defaults and checks, which the renaming rewrites.
- **Not changed.** A routine's statements read their literals again, as in a new session of PostgreSQL.
- **Cost.** The session image has one more field for each statement. Not measured.
- **Tests.** `tests/differential/scripts/prepared_enum_literals.sql`, and `test_prepared_statement_keeps_its_literals_in_a_move`.
