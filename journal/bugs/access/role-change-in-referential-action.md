# A cascade's trigger could change the session's role

Found by comparing with PostgreSQL, after a lead from the independent test of the SQL fixes.

- **Symptom.** `SET ROLE` or `RESET ROLE` in a `BEFORE` trigger that a foreign key's action fired outlasted the statement, so the session went on with other privileges.
- **Cause.** The action runs as the table's owner, but only `SECURITY DEFINER` routines forbade the change.
- **Fix.** It fails with 42501, as in PostgreSQL.
- **Cost.** None.
- **Test.** `tests/differential/scripts/referential_action_roles.sql`.
